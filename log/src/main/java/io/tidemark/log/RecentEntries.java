package io.tidemark.log;

import io.tidemark.api.TxId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The newest entries with their positions, searchable by sequence number. Not thread-safe. */
final class RecentEntries {
  /** Roughly what an entry costs in memory, and on the wire, beyond its payload. */
  private static final int OVERHEAD_BYTES = 128;

  /** It holds no position, or each election in memory would keep its own copy of all terms. */
  private record Slot(LogEntry entry, long hash) {}

  // Slots before `first` are null; they are removed in bulk, which keeps eviction O(1) on average.
  private final List<@Nullable Slot> slots = new ArrayList<>();
  private int first;
  private TxId base;
  private long baseHash;
  private LogPosition end;
  private long bytes;

  RecentEntries(LogPosition base) {
    this.base = base.id();
    baseHash = base.hash();
    end = base;
  }

  TxId base() {
    return base;
  }

  LogPosition end() {
    return end;
  }

  LogPosition add(LogEntry entry) {
    end = end.after(entry);
    slots.add(new Slot(entry, end.hash()));
    bytes += cost(entry);
    return end;
  }

  List<LogEntry> after(long seqno, int maxBytes) {
    List<LogEntry> entries = new ArrayList<>();
    long taken = 0;
    for (int i = firstEndingAfter(seqno); i < slots.size(); i++) {
      LogEntry entry = slot(i).entry();
      taken += entry.payload().length;
      if (taken > maxBytes && !entries.isEmpty()) {
        break;
      }
      entries.add(entry);
    }
    return entries;
  }

  Optional<LogPosition> positionAt(long seqno) {
    int next = firstEndingAfter(seqno);
    if (next == first) {
      return base.seqno() == seqno ? Optional.of(end.at(seqno, baseHash)) : Optional.empty();
    }
    Slot found = slot(next - 1);
    return found.entry().lastSeqno() == seqno
        ? Optional.of(end.at(seqno, found.hash()))
        : Optional.empty();
  }

  /** Drops the entries after {@code seqno}, which must be an entry's end. */
  void truncateAfter(long seqno) {
    end = positionAt(seqno).orElseThrow();
    for (int kept = firstEndingAfter(seqno); slots.size() > kept; slots.removeLast()) {
      bytes -= cost(slot(slots.size() - 1).entry());
    }
  }

  /** Drops the oldest entries, none beyond {@code seqno}, until the rest fit in the budget. */
  void evictThrough(long seqno, long budgetBytes) {
    while (bytes > budgetBytes && slot(first).entry().lastSeqno() <= seqno) {
      bytes -= cost(slot(first).entry());
      base = slot(first).entry().lastId();
      baseHash = slot(first).hash();
      slots.set(first++, null);
    }
    if (first > slots.size() / 2) {
      slots.subList(0, first).clear();
      first = 0;
    }
  }

  private int firstEndingAfter(long seqno) {
    int low = first;
    int high = slots.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (slot(middle).entry().lastSeqno() > seqno) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private Slot slot(int index) {
    return Objects.requireNonNull(slots.get(index));
  }

  private static long cost(LogEntry entry) {
    return OVERHEAD_BYTES + (long) entry.payload().length;
  }
}
