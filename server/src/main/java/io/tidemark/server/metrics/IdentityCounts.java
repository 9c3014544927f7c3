package io.tidemark.server.metrics;

import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.wire.v1.Traffic;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What became of each identity's writes on this node. These are no metrics, since the operations
 * port asks for no certificate and so may name no member. Thread-safe.
 */
public final class IdentityCounts {
  private record Counts(Waits waits, LongAdder declines, LongAdder refusals) {
    Totals totals(String name) {
      return new Totals(name, waits.counts(), waits.totalMicros(), refusals.sum());
    }
  }

  /** One identity's counts at a moment. The waits are as in {@link Waits#counts}. */
  public record Totals(String name, List<Long> waits, long waitMicros, long refusals) {
    /** What has been added since then, or since the start. */
    public Totals since(@Nullable Totals then) {
      return then == null
          ? this
          : new Totals(
              name,
              IntStream.range(0, waits.size())
                  .mapToObj(i -> waits.get(i) - then.waits.get(i))
                  .toList(),
              waitMicros - then.waitMicros,
              refusals - then.refusals);
    }
  }

  /** Bounded by the identities that the cluster's authority has issued. */
  private final Map<String, Counts> byName = new ConcurrentHashMap<>();

  public void committed(Principal caller, boolean declined, long waitNanos) {
    Counts counts = of(caller);
    counts.waits.add(waitNanos);
    if (declined) {
      counts.declines.increment();
    }
  }

  public void refused(Principal caller) {
    of(caller).refusals.increment();
  }

  public List<Totals> totals() {
    return byName.entrySet().stream().map(each -> each.getValue().totals(each.getKey())).toList();
  }

  /** A member is shown only its own. */
  public List<Traffic.OfIdentity> shownTo(Principal caller) {
    return byName.entrySet().stream()
        .filter(each -> caller.role() != Role.MEMBER || each.getKey().equals(caller.name()))
        .map(
            each ->
                Traffic.OfIdentity.newBuilder()
                    .setName(each.getKey())
                    .addAllWaits(each.getValue().waits.counts())
                    .setDeclines(each.getValue().declines.sum())
                    .setRefusals(each.getValue().refusals.sum())
                    .build())
        .toList();
  }

  private Counts of(Principal caller) {
    Counts known = byName.get(caller.name());
    return known != null
        ? known
        : byName.computeIfAbsent(
            caller.name(), _ -> new Counts(new Waits(), new LongAdder(), new LongAdder()));
  }
}
