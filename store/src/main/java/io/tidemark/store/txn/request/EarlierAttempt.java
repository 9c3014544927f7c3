package io.tidemark.store.txn.request;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Principal;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.store.data.RequestKeys;
import io.tidemark.store.data.RequestRow;
import io.tidemark.store.data.Verdict;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Result;
import io.tidemark.store.window.StoredKey;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The transaction that a request ID already belongs to.
 *
 * @param state reads the state that its row was found in
 */
public record EarlierAttempt(Versioned stored, Function<StoredKey, @Nullable Versioned> state) {
  /**
   * Looks under the request's key, and where release 0.1.0 would have put it if that may have run.
   */
  public static @Nullable EarlierAttempt find(
      Function<StoredKey, @Nullable Versioned> state,
      StoredKey key,
      Principal caller,
      Bytes id,
      OldSpellings stored) {
    Versioned row = state.apply(key);
    if (row == null && stored == OldSpellings.ANY) {
      row = state.apply(new StoredKey(RequestKeys.frozen(caller.name(), id)));
    }
    return row == null ? null : new EarlierAttempt(row, state);
  }

  TxId id() {
    return stored.version();
  }

  public RequestRow row() {
    return new RequestRow(stored.bytes());
  }

  /** Its outcome as a duplicate's, or a refusal with this code if the state lacks its result. */
  public Outcome outcome(ErrorCode ifNoResult) {
    RequestRow row = row();
    if (row.equals(RequestRow.FORGOTTEN)) {
      String message =
          "a payment or netting with this request ID took effect as %s, under release 0.1.0. If this is its resend, do not send it again. Only a new request needs a new ID"
              .formatted(id());
      return new Outcome.Refused(TidemarkException.about(ifNoResult, id(), message));
    }
    if (row.verdict() == Verdict.READ) {
      String message =
          "this request ran as %s and changed nothing. Its result was too long to keep; resend it to read again"
              .formatted(id());
      return new Outcome.Refused(TidemarkException.about(ifNoResult, id(), message));
    }
    Bytes body = row.body();
    byte[] bodyKey = row.bodyKey();
    if (bodyKey != null) {
      Versioned apart = state.apply(new StoredKey(bodyKey));
      if (apart == null) {
        String message =
            "this request ran as %s, and its result is only in the archive now; follow the feed from just before that ID"
                .formatted(id());
        return new Outcome.Refused(TidemarkException.about(ifNoResult, id(), message));
      }
      body = apart.bytes();
    }
    return new Outcome.Applied(id(), Result.of(row.verdict(), body), true);
  }
}
