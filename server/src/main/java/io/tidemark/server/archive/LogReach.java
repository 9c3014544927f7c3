package io.tidemark.server.archive;

import com.google.common.collect.Comparators;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.TxId;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Comparator;

/**
 * How far an incarnation's log once went, going by its heads, its announcements and its copies of
 * the state.
 *
 * @param vouched the last ID that a whole head, or the name of a copy, has
 * @param perhapsSeqno how far a damaged head may have gone
 * @param announcedAfter the sequence number before the last chunk that was announced. That chunk
 *     itself may never have been stored
 */
record LogReach(TxId vouched, long perhapsSeqno, long announcedAfter) {
  private static final Comparator<TxId> BY_SEQNO = Comparator.comparingLong(TxId::seqno);

  /** Release 0.2.0 kept one head, which each reader overwrote. */
  record SingleHead(int format, long after, TxId end, long hash, long millis) {}

  static LogReach of(Archive archive) throws IOException {
    TxId vouched = TxId.ZERO;
    long perhaps = 0;
    for (ChunkHead.Listed head : ChunkHead.recent(archive)) {
      perhaps = Math.max(perhaps, head.end().seqno());
      if (head.readIfWhole(archive).isPresent()) {
        vouched = head.end();
        break;
      }
    }
    try {
      byte[] single = archive.get(archive.folder("checked") + "last");
      vouched =
          Comparators.max(vouched, Json.read(Bytes.wrap(single), SingleHead.class).end(), BY_SEQNO);
    } catch (DamagedObjectException _) {
      perhaps = perhaps > 0 ? perhaps : Long.MAX_VALUE;
    } catch (NoSuchFileException _) {
      // No node of 0.2.0 has read this incarnation's log.
    }
    for (StateCopy.Listed copy : StateCopy.list(archive)) {
      vouched = Comparators.max(vouched, copy.position(), BY_SEQNO);
    }
    long announcedAfter =
        archive.announcements().lastSpan().map(last -> last.first() - 1).orElse(0L);
    return new LogReach(vouched, perhaps, announcedAfter);
  }

  /** Throws unless the log, which now ends at this ID, never went further. */
  void requireEndAt(TxId end, String advice) throws IOException {
    if (end.seqno() < vouched.seqno()) {
      throw lostEnd(advice);
    }
    if (end.seqno() < announcedAfter) {
      throw new IOException(
          "the archive was told of commits beyond sequence number %d, so its last chunks are missing. %s"
              .formatted(announcedAfter, advice));
    }
    if (end.seqno() < perhapsSeqno) {
      throw new IOException(
          "the archive's note of how far its log reached is damaged, so its last chunks may be missing. "
              + advice);
    }
  }

  IOException lostEnd(String advice) {
    return new IOException(
        "the archive's log once reached %s, and its last chunks are missing. %s"
            .formatted(vouched, advice));
  }
}
