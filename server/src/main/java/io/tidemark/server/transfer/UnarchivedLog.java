package io.tidemark.server.transfer;

import io.tidemark.log.LogPosition;
import java.io.IOException;

/** The log that the archive lacks, which travels with each copy of the state. */
public interface UnarchivedLog {
  /** That of a node without an archive. */
  UnarchivedLog NONE =
      new UnarchivedLog() {
        @Override
        public byte[] piece(long after, long through) {
          return new byte[0];
        }

        @Override
        public void take(Source source, LogPosition position) {}
      };

  /** The node that gives the copy. */
  interface Source {
    /** Its next piece of that log between two sequence numbers, or nothing if there is none. */
    byte[] piece(long after, long through) throws IOException;
  }

  /** What this node answers as a {@link Source}. */
  byte[] piece(long after, long through) throws IOException;

  /**
   * Stores that log before a position. Call it before a copy of the state at that position is
   * installed. After a failure, the next call goes on with what has arrived.
   */
  void take(Source source, LogPosition position) throws IOException;
}
