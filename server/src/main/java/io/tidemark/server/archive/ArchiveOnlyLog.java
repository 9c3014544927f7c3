package io.tidemark.server.archive;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.log.LogEntry;
import io.tidemark.log.LogPosition;
import io.tidemark.log.LogReader;
import java.util.List;

/** The log for a reader that checks the archive, and so must get nothing from the node's disk. */
record ArchiveOnlyLog(WholeLog whole, Archiver archiver) implements LogReader {
  @Override
  public TxId base() {
    return TxId.ZERO;
  }

  /** What is still on its way to the archive is hurried, and the reader asks again. */
  @Override
  public List<LogEntry> read(long seqno, int maxBytes) {
    boolean isDue = seqno < archiver.progress().through().seqno();
    List<LogEntry> entries = whole.readArchived(seqno, maxBytes);
    if (entries.isEmpty()) {
      if (isDue) {
        throw new TidemarkException(ErrorCode.TOO_OLD, "the archive lacks the log after " + seqno);
      }
      archiver.hurry(seqno + 1);
    }
    return entries;
  }

  @Override
  public LogPosition positionAt(long seqno) {
    return whole.positionAt(seqno);
  }
}
