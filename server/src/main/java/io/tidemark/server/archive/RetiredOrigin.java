package io.tidemark.server.archive;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.log.DamagedLogException;
import io.tidemark.log.LogEntry;
import io.tidemark.log.TermHistory;
import io.tidemark.log.TrimmedException;
import io.tidemark.replica.Batches;
import io.tidemark.server.app.MemoryAllowance;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.posting.RetiredReader;
import io.tidemark.store.posting.RunSource;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The archive as one query reads its retired rows.
 *
 * @param whole this node's log, continued backwards by the archive's appended rows
 */
record RetiredOrigin(
    TermHistory terms,
    WholeLog whole,
    ArchivedLog.Slices slices,
    ArchivedIndex index,
    LackingRows lacking,
    MemoryAllowance allowance)
    implements RetiredReader.Origin {
  /** For more transactions than this, a whole chunk takes fewer requests. */
  private static final int MOST_IN_A_SLICE = 4096;

  private static final int READ_BYTES = 4 << 20;

  @Override
  public List<TxBatch> batches(long after, long through) {
    try {
      return read(after, through);
    } catch (TidemarkException e) {
      if (e.code() == ErrorCode.TOO_OLD && whole.ask(() -> lacking.meet(after))) {
        throw TidemarkException.unavailable("the archive has given up more rows than was known");
      }
      throw e;
    }
  }

  private List<TxBatch> read(long after, long through) {
    boolean isShort = through - after <= MOST_IN_A_SLICE;
    List<LogEntry> entries =
        isShort && after < whole.base().seqno()
            ? whole.ask(() -> slices.between(after, through))
            : List.of();
    try {
      if (entries.isEmpty()) {
        entries =
            whole.read(
                after,
                isShort ? (int) (through - after) * (READ_BYTES / MOST_IN_A_SLICE) : READ_BYTES);
      }
    } catch (TrimmedException _) {
      throw new TidemarkException(
          ErrorCode.TOO_OLD, "these rows are retired, and the archive's log starts later");
    } catch (DamagedLogException | UncheckedIOException e) {
      // Any other exception would count as the query's own, which no client tries again.
      throw TidemarkException.unavailable("this node could not read its log").withCause(e);
    }
    // The disk may still hold a deposed leader's entry where a committed one now belongs.
    List<TxBatch> batches =
        entries.stream()
            .takeWhile(entry -> terms.termAt(entry.lastSeqno()) == entry.term())
            .map(Batches::of)
            .toList();
    if (batches.isEmpty()) {
      throw TidemarkException.unavailable("this node's disk has not taken what is committed");
    }
    return batches;
  }

  @Override
  public @Nullable RunSource runAfter(String application, int indexerVersion, long seqno) {
    return whole
        .ask(() -> Optional.ofNullable(index.runAfter(terms, application, indexerVersion, seqno)))
        .orElse(null);
  }

  @Override
  public long givenUpBefore(long millis) {
    return whole.ask(() -> lacking.givenUpBefore(millis));
  }

  @Override
  public boolean hasGivenEnough() {
    return allowance.isSpent();
  }
}
