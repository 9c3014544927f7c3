package io.tidemark.wire;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The rule that a current read includes its client's writes or fails, for nodes and the Java client
 * alike. A write is forgotten only once it is Committed, or a caller has been told of its loss.
 *
 * <p>It holds an ID for each unsettled write, and one entry for each term with losses that nobody
 * has been told of. Not thread-safe.
 */
public final class OwnWrites {
  /** A term loses all of its writes from some point on, so the first speaks for the rest. */
  private record Loss(TxId first, TxId last, @Nullable TidemarkException cause) {
    Loss and(Loss other) {
      Loss earlier = first.compareTo(other.first) <= 0 ? this : other;
      return new Loss(
          earlier.first, last.compareTo(other.last) < 0 ? other.last : last, earlier.cause);
    }
  }

  private final NavigableSet<TxId> unsettled = new TreeSet<>();
  private final NavigableMap<Long, Loss> untoldByTerm = new TreeMap<>();
  private TxId committed = TxId.ZERO;

  /** The client has been told that its write is Pending. */
  public void pending(TxId id) {
    unsettled.add(id);
  }

  /** The ID is Committed, and with it all before it in its term. */
  public void committed(TxId id) {
    if (!unsettled.isEmpty()) {
      unsettled.subSet(startOf(id.term()), true, id, true).clear();
    }
    if (id.compareTo(committed) > 0) {
      committed = id;
    }
  }

  /** The ID is Invalid. It need not be one of the client's. */
  public void invalid(TxId id) {
    lose(new Loss(id, id, null));
  }

  /** The ID will never have a status, as after a restore. A read reports this error for it. */
  public void unanswerable(TxId id, TidemarkException error) {
    lose(new Loss(id, id, error));
  }

  public @Nullable TxId oldestUnsettled() {
    return unsettled.isEmpty() ? null : unsettled.first();
  }

  /** The IDs that, given to {@link #pending} and settled anew, are owed the same notices. */
  public NavigableSet<TxId> open() {
    NavigableSet<TxId> ids = new TreeSet<>(unsettled);
    for (Loss loss : untoldByTerm.values()) {
      ids.add(loss.first);
      ids.add(loss.last);
    }
    return ids;
  }

  /** What a committed read must include. */
  public TxId newestCommitted() {
    return committed;
  }

  /** What a current read must include. */
  public TxId newest() {
    return unsettled.isEmpty() || unsettled.last().compareTo(committed) < 0
        ? committed
        : unsettled.last();
  }

  /** The error that a current read owes, if any. It is owed until {@link #noticeGiven}. */
  public @Nullable TidemarkException notice() {
    if (untoldByTerm.isEmpty()) {
      return null;
    }
    Loss loss = untoldByTerm.firstEntry().getValue();
    return loss.cause != null
        ? loss.cause
        : TidemarkException.about(
            ErrorCode.ROLLED_BACK,
            loss.first,
            ("your write %s is Invalid, and so are all later ones of term %d;"
                    + " to go on without them, read again. With a client token, name that ID in the header Tidemark-Noticed")
                .formatted(loss.first, loss.first.term()));
  }

  /** Whether the {@link #notice} must wait, as an earlier write of its term may be lost too. */
  public boolean isNoticeEarly() {
    if (untoldByTerm.isEmpty()) {
      return false;
    }
    Loss loss = untoldByTerm.firstEntry().getValue();
    return loss.cause == null
        && !unsettled.subSet(startOf(loss.first.term()), loss.first).isEmpty();
  }

  /**
   * Throws, with {@code UNAVAILABLE}, if a version may lack a write of an earlier term whose status
   * is not known yet.
   *
   * @param after what the version is known to include
   */
  public void requireSettledBefore(TxId version, TxId after) {
    var earlier = unsettled.headSet(startOf(version.term()), false);
    if (!earlier.isEmpty()
        && (earlier.first().term() != after.term() || earlier.last().compareTo(after) > 0)) {
      throw TidemarkException.unavailable(
          "the status of your write " + earlier.first() + " is not known yet; try again");
    }
  }

  /** A caller has the notice that names this ID, which also covers the later ones of its term. */
  public void noticeGiven(TxId id) {
    if (id.equals(committed)) {
      committed = TxId.ZERO; // A restore has lost it.
    }
    unsettled.subSet(id, true, new TxId(id.term(), Long.MAX_VALUE), true).clear();
    untoldByTerm.computeIfPresent(
        id.term(), (term, loss) -> loss.first.compareTo(id) < 0 ? loss : null);
  }

  /** A caller has been told that this one ID is Invalid, which says nothing of others. */
  public void toldInvalid(TxId id) {
    unsettled.remove(id);
    untoldByTerm.remove(id.term(), new Loss(id, id, null));
  }

  private void lose(Loss loss) {
    if (unsettled.remove(loss.first)) {
      untoldByTerm.merge(loss.first.term(), loss, Loss::and);
    }
  }

  private static TxId startOf(long term) {
    return new TxId(term, 0);
  }
}
