package io.tidemark.store.watch;

import io.tidemark.store.window.StoredKey;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.LongSupplier;

/**
 * The keys on which most races were lost in the last minute, in bounded memory. Each ten seconds
 * has a Misra-Gries summary, so a count is short by at most one in {@value #KEYS} of all losses.
 */
public final class HotKeys {
  private static final int KEYS = 512;
  private static final int PROCEDURES = 16;
  private static final int SLICES = 6;
  private static final long SLICE_NANOS = Duration.ofSeconds(10).toNanos();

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

  private final LongSupplier nanoClock;
  private final Deque<Slice> slices = new ArrayDeque<>();

  HotKeys(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  public synchronized void lost(StoredKey key, String loser) {
    Map<StoredKey, Fight> fights = current().fights();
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

  /** Worst first. */
  public List<Fight> lastMinute() {
    return merged().values().stream()
        .sorted(Comparator.comparingLong(Fight::losses).reversed())
        .toList();
  }

  private synchronized Map<StoredKey, Fight> merged() {
    var _ = current();
    Map<StoredKey, Fight> all = new HashMap<>();
    for (Slice slice : slices) {
      for (Fight part : slice.fights().values()) {
        Fight sum = all.computeIfAbsent(part.key, Fight::new);
        sum.losses += part.losses;
        sum.losers.addAll(part.losers);
      }
    }
    return all;
  }

  private Slice current() {
    long number = Math.floorDiv(nanoClock.getAsLong(), SLICE_NANOS);
    if (slices.isEmpty() || slices.getLast().number() != number) {
      slices.removeIf(slice -> number - slice.number() > SLICES);
      slices.add(new Slice(number, new HashMap<>()));
    }
    return slices.getLast();
  }
}
