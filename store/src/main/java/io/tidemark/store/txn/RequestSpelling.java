package io.tidemark.store.txn;

import com.google.common.base.Utf8;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Principal;
import io.tidemark.api.RequestId;
import io.tidemark.api.TidemarkException;
import io.tidemark.store.Snapshot;
import io.tidemark.store.data.RequestKeys;
import io.tidemark.store.window.StoredKey;

/**
 * Refuses request IDs that mean one thing in an HTTP header and another elsewhere. Ask it only
 * about an ID that was not found, so that those which an earlier release stored can still be
 * resent, looked up and cancelled.
 */
final class RequestSpelling {
  private static final Bytes QUOTE = Bytes.utf8("\"");

  private RequestSpelling() {}

  /**
   * HTTP/1.1 strips the blanks around a header, and libraries that follow the IETF's draft put an
   * Idempotency-Key in quotes. A binary ID cannot be a header, so it may have any bytes.
   */
  static void requireSingle(Bytes id) {
    byte first = id.byteAt(0);
    byte last = id.byteAt(id.length() - 1);
    if ((isBlank(first) || isBlank(last)) && isText(id)) {
      throw TidemarkException.badRequest(
          "a request ID cannot start or end with a blank. If it was sent as a header, it may have taken effect without its blanks");
    }
    if (first == '"' && last == '"' && isText(id)) {
      throw TidemarkException.badRequest(
          "a request ID cannot be in double quotes, in an Idempotency-Key either; give it without them");
    }
  }

  /** Keeps {@code pay-1} from being called absent or cancelled if it ran as {@code "pay-1"}. */
  static void requireNoQuotedTwin(Principal caller, Bytes id, Snapshot snapshot) {
    Bytes quoted = QUOTE.concat(id).concat(QUOTE);
    var key = new StoredKey(RequestKeys.of(caller.name(), RequestId.pack(quoted)));
    EarlierAttempt twin = EarlierAttempt.find(snapshot::read, key, caller, quoted);
    if (twin != null && twin.row().isFrom(caller.role())) {
      throw TidemarkException.about(
          ErrorCode.BAD_REQUEST,
          twin.id(),
          "a request with this ID in double quotes ran as %s; look it up with its quotes, which are %%22 in a URL"
              .formatted(twin.id()));
    }
  }

  private static boolean isText(Bytes id) {
    return Utf8.isWellFormed(id.array())
        && id.asUtf8().chars().noneMatch(c -> c != '\t' && Character.isISOControl(c));
  }

  private static boolean isBlank(int character) {
    return character == ' ' || character == '\t';
  }
}
