package io.tidemark.lab.bench;

import static io.tidemark.lab.bench.rig.Layout.FOLLOWER;
import static io.tidemark.lab.bench.rig.Layout.LEADER;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.tidemark.admin.Await;
import io.tidemark.lab.bench.rig.Backlogs;
import io.tidemark.lab.bench.rig.Layout;
import io.tidemark.lab.bench.rig.Seating;
import io.tidemark.lab.cluster.Cores;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.lab.load.drive.Drive;
import io.tidemark.lab.load.drive.Schedule;
import io.tidemark.lab.load.drive.Settled;
import io.tidemark.lab.load.measure.PhaseTally;
import io.tidemark.lab.load.measure.Waits;
import io.tidemark.lab.load.report.Figures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Plays single rates on the rig, and says of each whether it held and whose limit it met. */
final class RigSteps {
  /** Each step starts from an idle cluster, whose batching must first adapt. */
  private static final Duration LEAD_IN = Duration.ofSeconds(1);

  private static final Duration LOOK = Duration.ofMillis(20);
  private static final int LONGEST_SETTLING_SECONDS = 60;
  private static final double QUIET_CORES = 0.3;

  /** Beyond these, the stand-ins or the driver may be what delays the writes. */
  private static final double MOST_REST_BUSY = 0.9;

  private static final double MOST_LATE_MILLIS = 25;

  private final Session session;
  private final LocalCluster cluster;
  private final Layout layout;
  private final Seating seating;
  private final boolean noisy;

  /** A played rate. Its figures are those of the round's last phase. */
  record Step(Round round, ObjectNode figures) {
    int rate() {
      return figures.path("rate").asInt();
    }

    boolean held() {
      return figures.path("held").asBoolean();
    }

    boolean wasLimitedByRig() {
      return figures.has("rig_limit");
    }
  }

  RigSteps(Session session, LocalCluster cluster, Layout layout, Seating seating, boolean noisy) {
    this.session = session;
    this.cluster = cluster;
    this.layout = layout;
    this.seating = seating;
    this.noisy = noisy;
  }

  /** Climbs to a rate, and says whether the nodes kept up. */
  boolean warmUp(Schedule schedule) {
    var attendant = new Attendant(schedule, true);
    var _ = play(schedule, attendant);
    return !attendant.gaveUp;
  }

  /** Plays a rate, but gives up once the cluster is a second behind. */
  Step attempt(int rate, Duration length) {
    return step(rate, length, true);
  }

  /** Plays a rate to the end, however far behind the cluster falls. */
  Step force(int rate, Duration length) {
    return step(rate, length, false);
  }

  /** Like {@link #attempt}, but the rate holds only if neither measured node's backlogs grew. */
  Step confirm(int rate, Duration length) {
    Map<String, ThreadTimes> nodes =
        Maps.toMap(
            List.of(LEADER, FOLLOWER),
            node -> new ThreadTimes(cluster.process(node).pid().orElseThrow()));
    var _ = settle(nodes);
    Step step = attempt(rate, length);
    Map<String, Map<String, Long>> during = sinceLastRead(nodes);
    Map<String, Map<String, Long>> after = settle(nodes);
    ArrayNode growing = step.figures().putArray("growing_backlogs");
    long origin = step.round().originNanos();
    during.forEach(
        (node, used) -> {
          Map<String, Long> putOff = after.getOrDefault(node, Map.of());
          List<Long> files =
              session
                  .meter()
                  .level0Files(node, origin, origin + step.round().schedule().endNanos());
          Backlogs.growing(used, putOff, files).forEach(what -> growing.add(node + ": " + what));
          ArrayNode shown = step.figures().withObjectProperty("level0_files").putArray(node);
          Lists.partition(files, Math.max(1, Math.ceilDiv(files.size(), 8)))
              .forEach(eighth -> shown.add(eighth.getLast()));
          ObjectNode seconds = step.figures().withObjectProperty("put_off_cpu_s").putObject(node);
          Maps.filterValues(putOff, nanos -> nanos >= 100_000_000)
              .forEach((group, nanos) -> seconds.put(group, Figures.rounded(nanos / 1e9)));
        });
    if (!growing.isEmpty()) {
      step.figures().put("held", false);
      session.say("  but backlogs grew: " + growing);
    }
    return step;
  }

  /** Waits until the nodes are quiet, and returns what their threads used meanwhile. */
  private static Map<String, Map<String, Long>> settle(Map<String, ThreadTimes> nodes) {
    var _ = sinceLastRead(nodes);
    Map<String, Map<String, Long>> used = Maps.toMap(nodes.keySet(), _ -> Maps.newHashMap());
    for (int second = 0; second < LONGEST_SETTLING_SECONDS; second++) {
      Await.sleep(Duration.ofSeconds(1));
      boolean quiet = true;
      for (var node : sinceLastRead(nodes).entrySet()) {
        if (node.getValue().values().stream().mapToLong(n -> n).sum() > QUIET_CORES * 1e9) {
          quiet = false;
          Map<String, Long> sum = used.getOrDefault(node.getKey(), Map.of());
          node.getValue().forEach((group, nanos) -> sum.merge(group, nanos, Long::sum));
        }
      }
      if (quiet) {
        break;
      }
    }
    return used;
  }

  private static Map<String, Map<String, Long>> sinceLastRead(Map<String, ThreadTimes> nodes) {
    return Map.copyOf(Maps.transformValues(nodes, ThreadTimes::readGrowth));
  }

  private Step step(int rate, Duration length, boolean mayGiveUp) {
    Schedule schedule = Schedule.EMPTY.then(rate, LEAD_IN).then(rate, length);
    var attendant = new Attendant(schedule, mayGiveUp);
    Round round = play(schedule, attendant);
    if (attendant.gaveUp) {
      Duration played = Duration.ofNanos(attendant.endNanos).minus(LEAD_IN);
      Schedule cut = Schedule.EMPTY.then(rate, LEAD_IN).then(rate, played);
      round = new Round(cut, round.tally(), round.originNanos(), round.meter());
    }
    ObjectNode figures = describe(round);
    figures.setAll(attendant.busy);
    figures.put("follower_pace_per_s", attendant.followerPace());
    boolean ownHeld = Figures.held(figures);
    boolean othersHeld =
        figures.path("stand_in_excess_p99_ms").asDouble() < Figures.HELD_EXCESS_MILLIS;
    boolean held = ownHeld && othersHeld && !attendant.gaveUp && round.leaderChanges() == 0;
    figures.put("held", held);
    if (!held) {
      if (figures.path("rest_busy").asDouble() > MOST_REST_BUSY) {
        figures.put("rig_limit", "the stand-ins and the driver had no cores to spare");
      } else if (figures.path("driver_late_p99_ms").asDouble() > MOST_LATE_MILLIS) {
        figures.put("rig_limit", "the driver was late");
      } else if (ownHeld && !othersHeld) {
        figures.put("rig_limit", "only the stand-ins' banks waited too long");
      }
    }
    session.say(line(figures));
    return new Step(round, figures);
  }

  private Round play(Schedule schedule, Attendant attendant) {
    if (!cluster.nodes().awaitLeader().equals(LEADER)) {
      session.say("Moving the lead to " + LEADER);
      var _ = session.load().admin().admin().transferLeader(LEADER);
      Await.until(
          LEADER + " to lead",
          Duration.ofMinutes(1),
          () -> session.load().watch().leader().equals(LEADER));
    }
    return session.attend(
        schedule,
        seating.sources(session.load().shared(), schedule),
        attendant::attend,
        attendant::count);
  }

  /**
   * The excess is that of the measured follower's banks, as the others' clumps are not real. With
   * noise it is that of all banks, since only this follower has a busy host.
   */
  private ObjectNode describe(Round round) {
    PhaseTally phase = round.tally().phases().getLast();
    Waits own = phase.excessOf(seating::isMeasured);
    Waits others = phase.excessOf(bank -> !seating.isMeasured(bank));
    Waits shown = noisy ? phase.excessOf(_ -> true) : own;
    ObjectNode all = round.figures(round.lastPhase());
    ObjectNode figures =
        all.deepCopy()
            .retain(
                "rate",
                "seconds",
                "committed_per_s",
                "driver_late_p99_ms",
                "leader_cpu_us_per_tx",
                "leader_threads",
                "busiest_follower_cpu_us_per_tx",
                "busiest_follower_threads",
                "driver_cpu_us_per_tx",
                "wait_stages",
                "data_disk_mb",
                "limited_by")
            .put("excess_p50_ms", shown.millisAt(50))
            .put("excess_p99_ms", shown.millisAt(99))
            .put("excess_p999_ms", shown.millisAt(99.9))
            .put("follower_excess_p50_ms", own.millisAt(50))
            .put("follower_excess_p99_ms", own.millisAt(99))
            .put("stand_in_excess_p50_ms", others.millisAt(50))
            .put("stand_in_excess_p99_ms", others.millisAt(99))
            .put("leader_changes", round.leaderChanges());
    return figures.setAll(session.eventDelays(round, round.lastPhase()));
  }

  private static String line(ObjectNode step) {
    return "%,7d/s %s: %,d committed, excess %.1f/%.1f ms (stand-ins %.0f), late %.0f; us L %.1f F %.1f; busy L %.2f F %.2f rest %.2f %s"
        .formatted(
            step.path("rate").asLong(),
            step.path("held").asBoolean() ? "held" : "FAILED",
            step.path("committed_per_s").asLong(),
            step.path("excess_p50_ms").asDouble(),
            step.path("excess_p99_ms").asDouble(),
            step.path("stand_in_excess_p99_ms").asDouble(),
            step.path("driver_late_p99_ms").asDouble(),
            step.path("leader_cpu_us_per_tx").asDouble(),
            step.path("busiest_follower_cpu_us_per_tx").asDouble(),
            step.path("leader_busy").asDouble(),
            step.path("follower_busy").asDouble(),
            step.path("rest_busy").asDouble(),
            step.path("rig_limit").asText(""))
        .strip();
  }

  /** Watches one drive: ends it if a node dies or it is hopeless, and notes how busy cores were. */
  private final class Attendant {
    private final Schedule schedule;
    private final boolean mayGiveUp;
    private final ObjectNode busy = session.summary().objectNode();
    private boolean gaveUp;
    private long endNanos;
    private final LongAdder followersCommits = new LongAdder();
    private volatile @Nullable Drive counted;

    Attendant(Schedule schedule, boolean mayGiveUp) {
      this.schedule = schedule;
      this.mayGiveUp = mayGiveUp;
    }

    void count(Settled write) {
      Drive drive = counted;
      if (drive != null
          && seating.isMeasured(write.bank())
          && write.answeredNanos() - drive.originNanos() >= LEAD_IN.toNanos()) {
        followersCommits.increment();
      }
    }

    /** The cluster's rate, if all banks had been served as fast as the measured follower's. */
    long followerPace() {
      double share = session.load().shared().population().share(seating.measuredBanks());
      return Math.round(followersCommits.sum() * 1e9 / (endNanos - LEAD_IN.toNanos()) / share);
    }

    void attend(Drive drive) {
      counted = drive;
      List<Cores> groups = List.of(layout.leader(), layout.follower(), layout.rest());
      List<Cores.Ticks> before = groups.stream().map(Cores::ticks).toList();
      while (!gaveUp && drive.elapsedNanos() < schedule.endNanos()) {
        Await.sleep(LOOK);
        List<String> deaths = cluster.deaths();
        if (!deaths.isEmpty()) {
          drive.stop();
          throw new IllegalStateException(deaths.getFirst());
        }
        gaveUp =
            mayGiveUp
                && drive.elapsedNanos() > 2 * LEAD_IN.toNanos()
                && drive.unanswered() > schedule.peakRate();
      }
      counted = null;
      endNanos = drive.elapsedNanos();
      if (gaveUp) {
        drive.stop();
      }
      List<String> names = List.of("leader_busy", "follower_busy", "rest_busy");
      var stolen = new ArrayList<Double>();
      for (int i = 0; i < groups.size(); i++) {
        Cores.Ticks now = groups.get(i).ticks();
        busy.put(names.get(i), Figures.rounded(now.busySince(before.get(i))));
        stolen.add(now.stolenSince(before.get(i)));
      }
      busy.put("stolen_share", Figures.rounded(stolen.stream().reduce(0.0, Math::max)));
    }
  }
}
