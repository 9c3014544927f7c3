package io.tidemark.store.watch;

import io.tidemark.store.window.StoredKey;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.LongSupplier;

/**
 * The keys on which most races were lost of late, in bounded memory. Each slice of time has a
 * Misra-Gries summary, so a count is short by at most one in {@value #KEYS} of all losses.
 */
public final class HotKeys {
  private static final int KEYS = 512;
  private static final int PROCEDURES = 16;

  /** A key, or the start of a range, and who lost on it. */
  public static final class Fight {
    private final StoredKey key;
    private final SortedSet<String> losers = new TreeSet<>();
    private long losses;

    private Fight(StoredKey key) {
      this.key = key;
    }

    public StoredKey key() {
      return key;
    }

    public List<String> losers() {
      return List.copyOf(losers);
    }

    public long losses() {
      return losses;
    }
  }

  private record Slice(long number, Map<StoredKey, Fight> fights) {}

  /** The present slice of time, and so many before it. */
  private static final class Span {
    private final int earlierSlices;
    private final long sliceNanos;
    private final Deque<Slice> slices = new ArrayDeque<>();

    Span(int earlierSlices, Duration slice) {
      this.earlierSlices = earlierSlices;
      sliceNanos = slice.toNanos();
    }

    void count(StoredKey key, String loser, long nowNanos) {
      Map<StoredKey, Fight> fights = sliceAt(nowNanos).fights();
      if (fights.size() >= KEYS && !fights.containsKey(key)) {
        fights.values().removeIf(fight -> --fight.losses == 0);
        return;
      }
      Fight fight = fights.computeIfAbsent(key, Fight::new);
      fight.losses++;
      if (fight.losers.size() < PROCEDURES) {
        fight.losers.add(loser);
      }
    }

    Collection<Fight> merged(long nowNanos) {
      var _ = sliceAt(nowNanos);
      Map<StoredKey, Fight> all = new HashMap<>();
      for (Slice slice : slices) {
        for (Fight part : slice.fights().values()) {
          Fight sum = all.computeIfAbsent(part.key, Fight::new);
          sum.losses += part.losses;
          sum.losers.addAll(part.losers);
        }
      }
      return all.values();
    }

    private Slice sliceAt(long nowNanos) {
      long number = Math.floorDiv(nowNanos, sliceNanos);
      if (slices.isEmpty() || slices.getLast().number() != number) {
        slices.removeIf(slice -> number - slice.number() > earlierSlices);
        slices.add(new Slice(number, new HashMap<>()));
      }
      return slices.getLast();
    }
  }

  private final LongSupplier nanoClock;
  private final Span minute = new Span(6, Duration.ofSeconds(10));
  private final Span seconds = new Span(2, Duration.ofSeconds(2));

  HotKeys(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  public synchronized void lost(StoredKey key, String loser) {
    long nowNanos = nanoClock.getAsLong();
    minute.count(key, loser, nowNanos);
    seconds.count(key, loser, nowNanos);
  }

  /** Worst first. */
  public List<Fight> lastMinute() {
    return worstFirst(minute);
  }

  /** The same of the last four to six seconds. */
  public List<Fight> lastSeconds() {
    return worstFirst(seconds);
  }

  private List<Fight> worstFirst(Span span) {
    Collection<Fight> fights;
    synchronized (this) {
      fights = span.merged(nanoClock.getAsLong());
    }
    return fights.stream().sorted(Comparator.comparingLong(Fight::losses).reversed()).toList();
  }
}
