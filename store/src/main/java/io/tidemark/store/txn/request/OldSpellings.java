package io.tidemark.store.txn.request;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.store.data.ByteSlice;
import io.tidemark.store.data.RequestKeys;
import io.tidemark.store.data.Space;
import io.tidemark.store.window.Span;
import io.tidemark.store.window.Spans;
import io.tidemark.store.window.StoredKey;
import io.tidemark.store.window.Window;
import java.util.List;

/**
 * Under which other keys a state may have a request ID of printable ASCII. Each kind costs every
 * new ID one more look-up, and only releases before 0.3.0 stored them.
 */
public enum OldSpellings {
  NONE,
  /** In double quotes, as release 0.2.0 took it from a header. */
  QUOTED,
  /** Also unhashed, as release 0.1.0 stored it. */
  ANY;

  /**
   * The row that proves {@link #NONE}. It is written with the {@linkplain LedgerTime#START first
   * date} or never, and no release that stored those spellings can run after that.
   */
  public static final StoredKey PROOF_OF_NONE =
      new StoredKey(Space.of(LedgerTime.TABLE).key(Bytes.utf8("no-old-ids")));

  /** An ID in quotes has no date. */
  private static final Spans THEIR_KEYS =
      Spans.of(List.of(Span.of(RequestKeys.FROZEN), Span.of(RequestKeys.UNDATED)));

  /**
   * Whether the window has the whole history, and that has none of them.
   *
   * @param ownKey the key of the open transaction's request, which this release has checked
   */
  public static boolean areAbsentFrom(Window window, ByteSlice ownKey) {
    boolean[] areAbsent = {window.view().floor() == 0};
    if (areAbsent[0]) {
      window.forEachWritten(
          THEIR_KEYS, 0, (key, _) -> areAbsent[0] = ownKey.matches(ByteSlice.of(key)));
    }
    return areAbsent[0];
  }
}
