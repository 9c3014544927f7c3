package io.tidemark.store.history;

import com.google.common.collect.Range;
import io.tidemark.api.Bytes;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.data.Stamp;
import io.tidemark.store.engine.StateSection;
import io.tidemark.store.engine.View;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The order in which digests and backups have a state's rows: by family, and then by key.
 *
 * <p>Appended rows go by fixed stretches of sequence numbers, and by key within each. Key order
 * alone would merge every segment with every other, at a cost that grows with their number, and a
 * restore would lose their order in time.
 */
final class StateOrder {
  /** About ten flushes at a peak. It is part of what a digest means. */
  static final long STRETCH = 1 << 22;

  private StateOrder() {}

  /** The sections with the rows after a stored key, or with all rows if that is empty. */
  static Deque<StateSection> sectionsAfter(View view, Bytes last, Omissions omitted) {
    byte[] next = last.isEmpty() ? new byte[1] : last.successor().array();
    Deque<StateSection> sections = new ArrayDeque<>();
    for (Family family : Family.values()) {
      boolean isBegun = family.code() == next[0];
      if (family.code() < (next[0] & 0xFF)) {
        continue;
      }
      if (family == Family.RECORD) {
        addStretches(view, isBegun ? last : Bytes.EMPTY, omitted, sections);
      } else {
        byte[] from = isBegun ? next : new byte[] {family.code()};
        sections.add(new StateSection(from, new byte[] {family.code(), (byte) 0xFF}, 0, 0));
      }
    }
    if (sections.isEmpty() || (next.length > 1 && next[1] == (byte) 0xFF)) {
      throw notAPlace();
    }
    return sections;
  }

  private static void addStretches(
      View view, Bytes last, Omissions omitted, Deque<StateSection> sections) {
    if (!last.isEmpty() && !RecordKey.isStamped(last)) {
      throw notAPlace();
    }
    long seqno =
        last.isEmpty()
            ? Horizon.read(view::get).retiredThrough().seqno() + 1
            : Stamp.seqno(last.array(), last.length());
    byte[] start = {Family.RECORD.code()};
    byte[] end = {Family.RECORD.code(), RecordKey.MARK};
    byte[] from = last.isEmpty() ? start : last.successor().array();
    long after = Math.max(0, (seqno - 1) / STRETCH * STRETCH);
    for (; after < view.position().seqno(); after += STRETCH) {
      for (Range<Long> kept : omitted.keptOf(after, after + STRETCH)) {
        if (kept.upperEndpoint() >= seqno) {
          byte[] first = kept.lowerEndpoint() < Math.max(1, seqno) ? from : start;
          sections.add(new StateSection(first, end, kept.lowerEndpoint(), kept.upperEndpoint()));
        }
      }
    }
  }

  private static TidemarkException notAPlace() {
    return TidemarkException.badRequest("that is not a key from which to go on");
  }
}
