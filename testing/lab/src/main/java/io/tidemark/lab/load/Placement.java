package io.tidemark.lab.load;

import io.tidemark.lab.cluster.ClusterFile;
import io.tidemark.lab.load.traffic.Population;
import io.tidemark.lab.load.traffic.Traffic;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Where the drivers of a run are, and so which banks this one speaks for.
 *
 * @param drivers each driver's region; empty for a single driver whose region is not stated
 * @param index this driver's place among them
 * @param seats for each bank, the only node that it talks to; empty if its clients choose
 */
public record Placement(List<String> drivers, int index, List<String> seats) {
  public static final Placement ALONE = new Placement(List.of(), 0);

  public Placement {
    drivers = List.copyOf(drivers);
    if (index < 0 || index >= Math.max(1, drivers.size())) {
      throw new IllegalArgumentException("--driver must be a place in --drivers, counted from 0");
    }
  }

  public Placement(List<String> drivers, int index) {
    this(drivers, index, List.of());
  }

  /** A single driver, each of whose banks is beside one node and talks to no other. */
  public static Placement seated(List<String> seats) {
    return new Placement(List.of(), 0, seats);
  }

  public int count() {
    return Math.max(1, drivers.size());
  }

  /** The driver that loads the accounts, runs audits and checks the books. */
  public boolean isFirst() {
    return index == 0;
  }

  /** The banks, each in its region. */
  Population population(Traffic traffic, ClusterFile cluster) {
    return new Population(
        traffic,
        bankRegions(cluster),
        seats.stream().map(node -> cluster.node(node).region()).toList());
  }

  /**
   * The regions that have banks. A bank is where its packets come from: in any region behind the
   * link emulator, but on real links only where a driver is. A driver that does not say is taken to
   * be in the first region.
   */
  List<String> bankRegions(ClusterFile cluster) {
    if (!cluster.regions().containsAll(drivers)) {
      throw new IllegalArgumentException("--drivers must be among " + cluster.regions());
    }
    if (!drivers.isEmpty()) {
      return cluster.regions().stream().filter(drivers::contains).toList();
    }
    boolean emulated = cluster.nodes().stream().anyMatch(node -> !node.urls().isEmpty());
    return emulated ? cluster.regions() : List.of(cluster.regions().getFirst());
  }

  /** This driver's banks: those of its region, dealt in turn if it shares the region. */
  List<Integer> banks(Population population) {
    if (drivers.isEmpty()) {
      return population.allBanks();
    }
    String region = drivers.get(index);
    int sharing = Collections.frequency(drivers, region);
    int turn = Collections.frequency(drivers.subList(0, index), region);
    List<Integer> local =
        population.allBanks().stream()
            .filter(bank -> population.region(bank).equals(region))
            .toList();
    if (local.size() < sharing) {
      throw new IllegalArgumentException(region + " has more drivers than banks");
    }
    return IntStream.range(0, local.size())
        .filter(i -> i % sharing == turn)
        .mapToObj(local::get)
        .toList();
  }
}
