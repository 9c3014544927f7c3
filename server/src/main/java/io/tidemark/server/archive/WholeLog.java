package io.tidemark.server.archive;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.log.DamagedLogException;
import io.tidemark.log.LogEntry;
import io.tidemark.log.LogPosition;
import io.tidemark.log.LogReader;
import io.tidemark.log.TermHistory;
import io.tidemark.log.TrimmedException;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The node's log, and before it the archive's, so that readers need not know where one ends.
 *
 * @param isCarried whether the entry after a sequence number is in the {@link CarriedLog}
 */
record WholeLog(
    LogReader local,
    Supplier<TermHistory> terms,
    @Nullable ArchiveReader archived,
    BooleanSupplier isSilent,
    LongPredicate isCarried)
    implements LogReader {
  WholeLog(
      LogReader local,
      Supplier<TermHistory> terms,
      @Nullable ArchiveReader archived,
      BooleanSupplier isSilent) {
    this(local, terms, archived, isSilent, _ -> false);
  }

  @Override
  public TxId base() {
    return local.base();
  }

  /**
   * Throws {@code UNAVAILABLE} if the entries are on their way to the archive, or reading it fails.
   */
  @Override
  public List<LogEntry> read(long seqno, int maxBytes) {
    try {
      return local.read(seqno, maxBytes);
    } catch (TrimmedException | DamagedLogException lacking) {
      // Asked first, as a carried entry is deleted once the archive has it.
      boolean isOnItsWay = isCarried.test(seqno);
      List<LogEntry> older = readArchived(seqno, maxBytes);
      if (older.isEmpty()) {
        throw isOnItsWay ? outOfReach() : lacking;
      }
      return older;
    }
  }

  /** None if the archive lacks the next entry. */
  List<LogEntry> readArchived(long seqno, int maxBytes) {
    return ask(
        () ->
            archived == null
                ? ArchivedLog.markAfter(terms.get(), seqno)
                : archived.read(terms.get(), seqno, maxBytes));
  }

  /** A request to the archive. */
  interface Question<T> {
    T ask() throws IOException;
  }

  /** The archive's answer, or {@code UNAVAILABLE}. */
  <T> T ask(Question<T> question) {
    // Readers share few threads, which must not all end up waiting for it.
    if (isSilent.getAsBoolean()) {
      throw outOfReach();
    }
    try {
      return question.ask();
    } catch (IOException _) {
      throw outOfReach();
    }
  }

  @Override
  public LogPosition positionAt(long seqno) {
    return local.positionAt(seqno);
  }

  /** The cause names folders and buckets, which are not for members. Status has it. */
  private static TidemarkException outOfReach() {
    return TidemarkException.unavailable(
        "that position must come from the archive, which this node cannot read now");
  }
}
