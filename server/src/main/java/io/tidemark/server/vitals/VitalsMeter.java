package io.tidemark.server.vitals;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.primitives.Longs;
import io.micrometer.core.instrument.Timer;
import io.tidemark.consensus.Overview;
import io.tidemark.log.NodeId;
import io.tidemark.replica.flow.Gate;
import io.tidemark.replica.flow.WriteFlow;
import io.tidemark.replica.status.Report;
import io.tidemark.server.metrics.IdentityCounts;
import io.tidemark.server.metrics.ProcessUsage;
import io.tidemark.server.metrics.Waits;
import io.tidemark.wire.v1.Vitals;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Reads the counts that a node keeps anyway, and turns their growth into one second's vitals. */
public final class VitalsMeter {
  /** A link's usual round trip is remembered for one or two such spans. */
  private static final long USUAL_NANOS = Duration.ofHours(1).toNanos();

  /** A sender with fewer writes waiting floods nothing. */
  private static final int MANY_WAITING = 50;

  private final WriteFlow flow;
  private final IdentityCounts identities;
  private final Timer syncs;
  private final LongSupplier lostRaces;
  private final LongSupplier pausedNanos;
  private final BooleanSupplier isEngineBehind;
  private final int cores = Runtime.getRuntime().availableProcessors();
  private final CoreWaits coreWaits = new CoreWaits();

  /** Each count as it was at the last reading. */
  private final Map<String, Double> counts = new HashMap<>();

  private final Map<String, IdentityCounts.Totals> senders = new HashMap<>();
  private Map<NodeId, Long> usualMicros = new HashMap<>();
  private Map<NodeId, Long> usualBeforeMicros = Map.of();
  private long usualSinceNanos = System.nanoTime();
  private long readNanos = System.nanoTime();

  public VitalsMeter(
      WriteFlow flow,
      IdentityCounts identities,
      Timer syncs,
      LongSupplier lostRaces,
      LongSupplier pausedNanos,
      BooleanSupplier isEngineBehind) {
    this.flow = flow;
    this.identities = identities;
    this.syncs = syncs;
    this.lostRaces = lostRaces;
    this.pausedNanos = pausedNanos;
    this.isEngineBehind = isEngineBehind;
  }

  /** The vitals since the last call. */
  Vitals read(String self, Report report) {
    long nowNanos = System.nanoTime();
    double seconds = (nowNanos - readNanos) / 1e9;
    readNanos = nowNanos;
    double synced = growth("syncs", (double) syncs.count());
    double syncNanos = growth("sync time", syncs.totalTime(NANOSECONDS));
    int busy = percent(growth("cpu", (double) ProcessUsage.cpuNanos()) / cores, seconds);
    Vitals.Builder vitals =
        Vitals.newBuilder()
            .setAtMs(System.currentTimeMillis())
            .setSpanMs((int) (seconds * 1000))
            .setLeads(report.replicaStatus().leading())
            .setBusyPercent(Math.max(busy, flow.sequencerPercent()))
            .setPausedPercent(percent(growth("pauses", (double) pausedNanos.getAsLong()), seconds))
            .setCrowdedPercent(percent((double) coreWaits.takeLongestNanos(), seconds))
            .setSyncMicros(synced == 0 ? 0 : (long) (syncNanos / synced / 1000))
            .setEngineBehind(isEngineBehind.getAsBoolean())
            .setLostRacesPerS(growth("lost races", (double) lostRaces.getAsLong()) / seconds);
    for (Gate gate : Gate.values()) {
      vitals
          .addGatesBuilder()
          .setGate(gate.label())
          .setHeld(growth("held at " + gate, flow.gates().heldSeconds(gate)) / seconds)
          .setRefusalsPerS(
              growth("refused at " + gate, (double) flow.gates().refusals(gate)) / seconds);
    }
    addWrites(vitals, seconds);
    addLinks(vitals, self, report, nowNanos);
    return vitals.build();
  }

  private void addWrites(Vitals.Builder vitals, double seconds) {
    long[] waits = new long[Waits.BOUNDS_MS.size() + 1];
    for (IdentityCounts.Totals now : identities.totals()) {
      IdentityCounts.Totals grown = now.since(senders.put(now.name(), now));
      Arrays.setAll(waits, i -> waits[i] + grown.waits().get(i));
      double commits = grown.waits().stream().mapToLong(n -> n).sum() / seconds;
      double waiting = grown.waitMicros() / 1e6 / seconds;
      vitals.setCommitsPerS(vitals.getCommitsPerS() + commits);
      vitals.setWaiting(vitals.getWaiting() + waiting);
      if (grown.refusals() > 0 || waiting >= MANY_WAITING) {
        vitals
            .addSendersBuilder()
            .setName(now.name())
            .setCommitsPerS(commits)
            .setWaiting(waiting)
            .setRefusalsPerS(grown.refusals() / seconds);
      }
    }
    vitals.addAllWaits(Longs.asList(waits)).addAllWaitBoundsMs(Waits.BOUNDS_MS);
  }

  private void addLinks(Vitals.Builder vitals, String self, Report report, long nowNanos) {
    if (nowNanos - usualSinceNanos > USUAL_NANOS) {
      usualSinceNanos = nowNanos;
      usualBeforeMicros = usualMicros;
      usualMicros = new HashMap<>();
    }
    for (Overview.Member member : report.members()) {
      Duration shortest = member.roundTrip();
      if (member.name().equals(self)) {
        vitals.setDiskStalled(member.stalled());
      } else if (shortest != null) {
        long usual = usualMicros.merge(member.node(), shortest.toNanos() / 1000, Math::min);
        vitals
            .addLinksBuilder()
            .setPeer(member.name())
            .setRoundTripMicros(member.lastRoundTrip().toNanos() / 1000)
            .setUsualMicros(Math.min(usual, usualBeforeMicros.getOrDefault(member.node(), usual)));
      }
    }
  }

  /** By how much a count has grown since it was last given. Zero at first. */
  private double growth(String name, double count) {
    Double before = counts.put(name, count);
    return before == null ? 0 : Math.max(0, count - before);
  }

  private static int percent(double nanos, double seconds) {
    return (int) Math.min(100, nanos / 1e7 / seconds);
  }
}
