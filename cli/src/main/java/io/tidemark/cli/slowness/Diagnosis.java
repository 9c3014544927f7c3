package io.tidemark.cli.slowness;

import static io.tidemark.cli.slowness.Cause.millis;

import io.tidemark.cli.slowness.Cause.Kind;
import io.tidemark.replica.flow.Gate;
import io.tidemark.wire.v1.Vitals;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Names causes, and not their effects. A node that stands still also syncs and answers late, and
 * behind any fault the largest bank has the longest queue. So the search goes from the machines to
 * the traffic, and each step leaves out what an earlier one accounts for.
 */
public final class Diagnosis {
  private static final int PAUSED_PERCENT = 25;
  private static final int CROWDED_PERCENT = 40;
  private static final int FULL_PERCENT = 90;

  /** A sync this long is slow anywhere, and a fifth of it is beside much quicker disks. */
  private static final long SLOW_SYNC_MICROS = 50_000;

  private static final int SLOWER_THAN_OTHERS = 5;

  /** Fewer lost races or refusals a second than this delay nobody. */
  private static final double MANY_PER_SECOND = 20;

  /** So many transactions that wait their turn at a key make it hot, though they lose no races. */
  private static final double MANY_IN_TURN = 5;

  /** A mean wait at a gate that is worth naming. */
  private static final double HELD_MILLIS = 30;

  /** A queue is long with this many writes, if it also takes so long to pass. */
  private static final double LONG_QUEUE = 100;

  private static final double QUEUE_SECONDS = 0.01;

  /** By what factor a flood's writes wait longer than the others. */
  private static final double LONGER_WAIT = 1.5;

  private static final List<Gate> GATES_OF_RACES = List.of(Gate.RACES, Gate.RERUNS, Gate.CONFLICTS);

  /** What these count are connections, whose writes wait in their client. */
  private static final List<Gate> GATES_OF_CLIENTS =
      List.of(Gate.CONNECTIONS, Gate.PACING, Gate.SESSION_CREDIT);

  /** The key most fought over in the last seconds. It is null for one who may not read it. */
  public record HotKey(String table, @Nullable String key, List<String> procedures) {}

  private final SortedMap<String, Vitals> vitals;
  private final List<Cause> causes = new ArrayList<>();

  /** The nodes whose queues have been accounted for. */
  private final Set<String> explained = new HashSet<>();

  private Diagnosis(Map<String, Vitals> vitals) {
    this.vitals = new TreeMap<>(vitals);
  }

  /**
   * Judges one moment. The causes come in the order in which to mend them.
   *
   * @param vitals of the nodes that gave any, by name
   * @param regions of all nodes
   * @param hottest null if that is not known
   */
  public static List<Cause> of(
      Map<String, Vitals> vitals, Map<String, String> regions, @Nullable HotKey hottest) {
    var diagnosis = new Diagnosis(vitals);
    diagnosis.judgeMachines(regions);
    diagnosis.judgeRaces(hottest);
    diagnosis.judgeSenders();
    diagnosis.vitals.forEach(diagnosis::judgeGates);
    return List.copyOf(diagnosis.causes);
  }

  /** Whether so many writes fight that it is worth asking over which key. */
  public static boolean isContended(Collection<Vitals> nodes) {
    return losesManyRaces(nodes) || waitingTheirTurn(nodes) >= MANY_IN_TURN;
  }

  /** Whether transactions wait their turn on this node, which alone knows at which key. */
  public static boolean holdsTurns(Vitals node) {
    return held(node, List.of(Gate.CONFLICTS)) > 0;
  }

  private static double waitingTheirTurn(Collection<Vitals> nodes) {
    return nodes.stream().mapToDouble(node -> held(node, List.of(Gate.CONFLICTS))).sum();
  }

  private static boolean losesManyRaces(Collection<Vitals> nodes) {
    double lost = nodes.stream().mapToDouble(Vitals::getLostRacesPerS).sum();
    double commits = nodes.stream().mapToDouble(Vitals::getCommitsPerS).sum();
    double held = nodes.stream().mapToDouble(node -> held(node, GATES_OF_RACES)).sum();
    return lost >= MANY_PER_SECOND && (lost >= commits / 10 || held / lost * 1000 >= HELD_MILLIS);
  }

  private void judgeMachines(Map<String, String> regions) {
    Set<String> late = new HashSet<>();
    vitals.forEach(
        (node, own) -> {
          processor(node, own).ifPresent(causes::add);
          if (isPaused(own) || own.getBusyPercent() >= FULL_PERCENT) {
            late.add(node);
          }
          disk(node, own).ifPresent(causes::add);
        });
    causes.addAll(SlowLinks.find(vitals, regions, late));
    for (Cause cause : causes) {
      // A flood crowds a machine's threads too, so that accounts for no queue.
      Stream<String> slowed =
          vitals.keySet().stream()
              .filter(
                  node ->
                      cause.subjects().contains(node)
                          || cause.subjects().contains(regions.getOrDefault(node, node)))
              .filter(node -> cause.kind() != Kind.PROCESSOR || isPaused(of(node)));
      slowed.forEach(explained::add);
    }
    // Every write waits for the leader and for a majority.
    if (explained.stream().anyMatch(node -> of(node).getLeads())
        || 2 * explained.size() > vitals.size()) {
      explained.addAll(vitals.keySet());
    }
  }

  private static boolean isPaused(Vitals own) {
    return own.getPausedPercent() >= PAUSED_PERCENT;
  }

  static boolean isCrowded(Vitals own) {
    return own.getCrowdedPercent() >= CROWDED_PERCENT;
  }

  private static Optional<Cause> processor(String node, Vitals own) {
    if (isPaused(own)) {
      return Optional.of(
          Cause.of(
              Kind.PROCESSOR,
              node,
              "%s's processor: the process stands still for %d%% of the time",
              node,
              own.getPausedPercent()));
    }
    return isCrowded(own) && own.getBusyPercent() < FULL_PERCENT
        ? Optional.of(
            Cause.of(
                Kind.PROCESSOR,
                node,
                "%s's processor: its threads wait for a core for %d%% of the time, and it uses %d%% of its cores",
                node,
                own.getCrowdedPercent(),
                own.getBusyPercent()))
        : Optional.empty();
  }

  private Optional<Cause> disk(String node, Vitals own) {
    long[] others =
        vitals.entrySet().stream()
            .filter(other -> !other.getKey().equals(node))
            .mapToLong(other -> other.getValue().getSyncMicros())
            .filter(micros -> micros > 0)
            .sorted()
            .toArray();
    long usual = others.length == 0 ? SLOW_SYNC_MICROS : others[(others.length - 1) / 2];
    long slow =
        Math.clamp(
            usual * SLOWER_THAN_OTHERS, SLOW_SYNC_MICROS / SLOWER_THAN_OTHERS, SLOW_SYNC_MICROS);
    String finding;
    if (own.getDiskStalled()) {
      finding = "it has stopped taking writes";
    } else if (isPaused(own)) {
      return Optional.empty();
    } else if (own.getSyncMicros() >= slow) {
      finding = "a sync takes " + millis(own.getSyncMicros() / 1e3);
    } else if (own.getEngineBehind()) {
      finding = "the storage engine is behind with compaction";
    } else {
      return Optional.empty();
    }
    return Optional.of(Cause.of(Kind.DISK, node, "%s's disk: %s", node, finding));
  }

  private void judgeRaces(@Nullable HotKey hottest) {
    if (!isContended(vitals.values())) {
      return;
    }
    long lost = Math.round(vitals.values().stream().mapToDouble(Vitals::getLostRacesPerS).sum());
    List<String> subjects = new ArrayList<>();
    String where = "";
    if (hottest != null) {
      subjects.add(hottest.table());
      Optional.ofNullable(hottest.key()).ifPresent(subjects::add);
      where =
          ", most on %s in %s, by %s"
              .formatted(
                  hottest.key() == null ? "a key" : hottest.key(),
                  hottest.table(),
                  String.join(", ", hottest.procedures()));
    }
    String sign =
        losesManyRaces(vitals.values())
            ? "%,d races are lost a second".formatted(lost)
            : "%,.0f transactions wait their turn".formatted(waitingTheirTurn(vitals.values()));
    causes.add(new Cause(Kind.HOT_KEY, subjects, "a hot key: " + sign + where));
    vitals.forEach(
        (node, own) -> {
          if (queuesForRaces(own, lost)) {
            explained.add(node);
          }
        });
  }

  /**
   * Losers that are run again also make a queue at the gates before theirs, but only if they are
   * many among the node's writes. Those that wait their turn delay nobody else.
   */
  private static boolean queuesForRaces(Vitals node, long lostPerSecond) {
    return fullestGate(node).filter(GATES_OF_RACES::contains).isPresent()
        || (held(node, List.of(Gate.RACES, Gate.RERUNS)) > 0
            && lostPerSecond >= node.getCommitsPerS() / 10);
  }

  /** The gate that holds the most writes, if any holds some. */
  private static Optional<Gate> fullestGate(Vitals node) {
    return Stream.of(Gate.values())
        .filter(gate -> !GATES_OF_CLIENTS.contains(gate) && held(node, List.of(gate)) > 0)
        .max(Comparator.comparingDouble(gate -> held(node, List.of(gate))));
  }

  /** A flood is a queue that is nearly all one sender's. If all wait alike, the node is full. */
  private void judgeSenders() {
    Map<String, List<String>> flooded = new TreeMap<>();
    vitals.forEach(
        (node, own) ->
            own.getSendersList().stream()
                .filter(sender -> !explained.contains(node) && floods(sender, own))
                .forEach(
                    s -> flooded.computeIfAbsent(s.getName(), _ -> new ArrayList<>()).add(node)));
    flooded.forEach(
        (bank, nodes) -> {
          List<Vitals.Sender> parts =
              nodes.stream()
                  .flatMap(node -> of(node).getSendersList().stream())
                  .filter(sender -> sender.getName().equals(bank))
                  .toList();
          causes.add(
              Cause.of(
                  Kind.FLOOD,
                  bank,
                  "%s floods %s: %,.0f of its writes commit a second and %,.0f are refused, and the rest is held back",
                  bank,
                  String.join(", ", nodes),
                  parts.stream().mapToDouble(Vitals.Sender::getCommitsPerS).sum(),
                  parts.stream().mapToDouble(Vitals.Sender::getRefusalsPerS).sum()));
          explained.addAll(nodes);
        });
  }

  private boolean floods(Vitals.Sender sender, Vitals node) {
    double shed = node.getGatesList().stream().mapToDouble(Vitals.AtGate::getRefusalsPerS).sum();
    boolean isShed =
        Math.min(shed, sender.getRefusalsPerS()) >= Math.max(MANY_PER_SECOND, shed * 0.8);
    boolean hasTheQueue =
        held(node, List.of(Gate.values()))
                >= Math.max(LONG_QUEUE, node.getCommitsPerS() * QUEUE_SECONDS)
            && sender.getWaiting() >= node.getWaiting() * 0.8;
    return isShed || (hasTheQueue && waitsLongerThanOthers(sender));
  }

  /** When the whole cluster is behind, each node's queue may still be mostly one bank's. */
  private boolean waitsLongerThanOthers(Vitals.Sender sender) {
    double waiting = 0;
    double commits = 0;
    for (Vitals node : vitals.values()) {
      waiting += node.getWaiting();
      commits += node.getCommitsPerS();
      for (Vitals.Sender part : node.getSendersList()) {
        if (part.getName().equals(sender.getName())) {
          waiting -= part.getWaiting();
          commits -= part.getCommitsPerS();
        }
      }
    }
    // Medians do not add up exactly, so a small remainder is nobody's.
    return commits < sender.getCommitsPerS() / 10
        || sender.getWaiting() * commits >= LONGER_WAIT * waiting * sender.getCommitsPerS();
  }

  private void judgeGates(String node, Vitals own) {
    Gate gate = fullestGate(own).orElse(null);
    if (gate == null || explained.contains(node) || processor(node, own).isPresent()) {
      return;
    }
    double held = held(own, List.of(gate));
    if (held < 1 || held / Math.max(1, own.getCommitsPerS()) * 1000 < HELD_MILLIS) {
      return;
    }
    Optional<String> full =
        vitals.keySet().stream()
            .filter(
                each ->
                    (gate == Gate.EXECUTION || gate == Gate.BEHIND)
                        ? each.equals(node)
                        : of(each).getLeads())
            .filter(each -> of(each).getBusyPercent() >= FULL_PERCENT)
            .findFirst();
    Cause cause =
        full.map(
                busy ->
                    Cause.of(
                        Kind.PROCESSOR,
                        busy,
                        "%s's processor: it is %d%% busy, and writes queue for it",
                        busy,
                        of(busy).getBusyPercent()))
            .orElseGet(
                () ->
                    Cause.of(
                        gate == Gate.LINK ? Kind.LINK : Kind.GATE,
                        node,
                        "%s's gate %s: %,.0f writes wait because %s",
                        node,
                        gate.label(),
                        held,
                        gate.cause()));
    if (!causes.contains(cause)) {
      causes.add(cause);
    }
  }

  private static double held(Vitals node, List<Gate> gates) {
    return node.getGatesList().stream()
        .filter(at -> gates.stream().anyMatch(gate -> gate.label().equals(at.getGate())))
        .mapToDouble(Vitals.AtGate::getHeld)
        .sum();
  }

  private Vitals of(String node) {
    return vitals.getOrDefault(node, Vitals.getDefaultInstance());
  }
}
