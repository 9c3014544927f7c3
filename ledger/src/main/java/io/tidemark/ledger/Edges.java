package io.tidemark.ledger;

import io.tidemark.api.Json;
import io.tidemark.api.Row;
import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.api.procedure.Reader;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Says where a time cuts a bank's entries. The <em>edge</em> is the first entry that is dated at or
 * after the time, not counting entries before a certain transaction. Adjacent spans share an edge,
 * so they hold each entry once.
 *
 * <p>Dates never fall from the {@link LedgerTime.Start} on, so a later time counts from there.
 * Releases up to 0.2.0 dated entries out of order, and one that is dated a year ahead must not end
 * every span of that year. So an earlier time counts from the start of the period that was open
 * then. Those periods' rows never change or retire, so the edge stays where it is.
 */
final class Edges {
  private static final long PERIOD_LIMIT = 1L << 32;

  private Edges() {}

  /** Whether the time counts from the {@link LedgerTime.Start}, after which dates are in order. */
  static boolean isInOrder(LedgerTime.@Nullable Start start, long atMs) {
    return start != null && atMs > start.millis() + LedgerTime.OLD_DISORDER_MILLIS;
  }

  /** The sequence number from which entries count for a time. It is zero for an open end. */
  static long countsFrom(Reader reader, @Nullable Instant time) {
    if (time == null) {
      return 0;
    }
    long atMs = Statements.millis(time);
    LedgerTime.Start start = LedgerTime.start(reader);
    long startSeqno = start == null ? Long.MAX_VALUE : start.seqno();
    return isInOrder(start, atMs)
        ? startSeqno
        : new OldPeriods(reader, Seal.count(reader), startSeqno)
            .firstSeqnoAt(atMs - LedgerTime.OLD_DISORDER_MILLIS);
  }

  /** The periods that were sealed before the transaction {@code startSeqno}. */
  private record OldPeriods(Reader reader, long count, long startSeqno) {
    /** The search covers a fixed range, so that later periods do not change its steps. */
    long firstSeqnoAt(long atMs) {
      long low = 0;
      for (long high = PERIOD_LIMIT; low < high; ) {
        long middle = (low + high) >>> 1;
        if (middle < count && hadEnded(middle, atMs)) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      Seal.Period before = period(low - 1);
      return before == null ? 0 : before.last().seqno() + 1;
    }

    /**
     * A jump of the clocks seals a period at the wrong time, and their repair seals the next at the
     * right one. So a seal that does not lie between its neighbours counts as the later of those.
     */
    private boolean hadEnded(long number, long atMs) {
      long previous = number == 0 ? 0 : sealedMs(number - 1);
      long own = sealedMs(number);
      long next = sealedMs(number + 1);
      boolean isWrong = previous <= next && (own < previous || own > next);
      return (isWrong ? next : own) < atMs;
    }

    private long sealedMs(long number) {
      Seal.Period period = period(number);
      return period == null ? Long.MAX_VALUE : period.sealedMs();
    }

    private Seal.@Nullable Period period(long number) {
      Row row = Seal.rowOf(reader, number);
      return row == null || row.version().seqno() >= startSeqno
          ? null
          : Json.read(row.value(), Seal.Period.class);
    }
  }
}
