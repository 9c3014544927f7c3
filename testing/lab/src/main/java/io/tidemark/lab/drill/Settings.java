package io.tidemark.lab.drill;

import io.tidemark.admin.Await;
import io.tidemark.lab.load.Placement;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * How hard and how long a drill runs.
 *
 * @param rate the background load, in writes a second
 * @param warmUp for how long the load rises before the first fault
 * @param length about how long the faults go on
 * @param coresEach how many cores each node of a local cluster has to itself; zero to share them
 *     all
 * @param depth how many versions the rollback drill undoes, at least
 * @param asksForPending whether every transfer of the load takes its Pending ID first
 * @param full whether every bank follows its events, and a local cluster has an archive
 * @param faults the faults that grey or design-size plays, in this order; all of them if empty
 * @param traffic the traffic's options that differ from the drill's own, named without dashes
 * @param placement which of the drivers this is; only the first causes faults and judges
 * @param evidence where the record and the nodes' logs are kept if anything was wrong
 * @param progress takes a line for each step
 */
public record Settings(
    int rate,
    Duration warmUp,
    Duration length,
    int accounts,
    int voters,
    int coresEach,
    int depth,
    boolean asksForPending,
    boolean full,
    List<String> faults,
    Map<String, String> traffic,
    Placement placement,
    boolean comparesReplicas,
    long seed,
    Path evidence,
    Consumer<String> progress) {

  public Settings {
    if (rate < 1 || !length.isPositive() || !warmUp.isPositive() || depth < 1) {
      throw new IllegalArgumentException(
          "the rate, the warm-up, the seconds and the depth must be above zero");
    }
    if (coresEach < 0) {
      throw new IllegalArgumentException("--cores cannot be below zero");
    }
    if (traffic.containsKey("accounts")) {
      throw new IllegalArgumentException("give the accounts with --accounts, not in --traffic");
    }
    if (voters < 3) {
      throw new IllegalArgumentException("a drill needs at least three nodes");
    }
  }

  /** Lets the given share of the drill's length pass. */
  void hold(double share) {
    Await.sleep(Duration.ofMillis(Math.round(length.toMillis() * share)));
  }

  /** Those of a drill's faults that were asked for. Refuses a name that none of them has. */
  <F> List<F> faultsAmong(F[] known) {
    List<F> all = List.of(known);
    return faults.isEmpty() ? all : faults.stream().map(name -> named(name, all)).toList();
  }

  private static <F> F named(String name, List<F> all) {
    return all.stream()
        .filter(fault -> fault.toString().equals(name))
        .findFirst()
        .orElseThrow(
            () -> new IllegalArgumentException("no fault '" + name + "'; there are " + all));
  }
}
