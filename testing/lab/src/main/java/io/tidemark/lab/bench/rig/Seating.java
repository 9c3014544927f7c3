package io.tidemark.lab.bench.rig;

import io.tidemark.lab.load.drive.Schedule;
import io.tidemark.lab.load.drive.Source;
import io.tidemark.lab.load.traffic.Generator;
import io.tidemark.lab.load.traffic.Population;
import io.tidemark.lab.load.traffic.Traffic;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The node that serves each bank. The measured follower gets half as many writes as the leader's
 * region sends, like each of the two followers beside the leader of seven nodes. The stand-ins
 * share the others evenly.
 *
 * @param nodes by bank
 */
public record Seating(List<String> nodes) {
  private static final int STAND_IN_CLUMP = 60;
  private static final int MOST_UNANSWERED = 2_000_000;

  /** Deals the banks to the follower and to the stand-ins among {@code voters}. */
  public static Seating of(Population population, List<String> voters) {
    Map<String, Double> standIns = new LinkedHashMap<>();
    voters.forEach(node -> standIns.put(node, 0.0));
    standIns.keySet().removeAll(List.of(Layout.LEADER, Layout.FOLLOWER));
    double home =
        population.share(population.allBanks().stream().filter(population::isAtHome).toList());
    // The follower takes banks of every size, but the largest could be more than its whole share.
    double fraction = home / 2 / (1 - population.share(0));
    double owed = 0;
    var nodes = new ArrayList<String>();
    for (int bank : population.allBanks()) {
      double share = population.share(bank);
      owed += bank == 0 ? 0 : fraction * share;
      if (owed >= share / 2) {
        owed -= share;
        nodes.add(Layout.FOLLOWER);
      } else {
        String emptiest =
            Collections.min(standIns.entrySet(), Map.Entry.comparingByValue()).getKey();
        standIns.merge(emptiest, share, Double::sum);
        nodes.add(emptiest);
      }
    }
    return new Seating(List.copyOf(nodes));
  }

  public boolean isMeasured(int bank) {
    return nodes.get(bank).equals(Layout.FOLLOWER);
  }

  public List<Integer> measuredBanks() {
    return banks(true);
  }

  /**
   * The stand-ins' banks send large clumps and read nothing, which the measured nodes miss little.
   */
  public List<Source> sources(Generator.Shared shared, Schedule schedule) {
    Traffic cheap = shared.traffic().clone();
    cheap.clump = Math.max(cheap.clump, STAND_IN_CLUMP);
    cheap.readPercent = 0;
    // The first source sends the wide nettings, if it has the largest bank.
    return Stream.concat(
            sources(shared.with(cheap), banks(false), schedule),
            sources(shared, banks(true), schedule))
        .toList();
  }

  private static Stream<Source> sources(
      Generator.Shared shared, List<Integer> banks, Schedule schedule) {
    double share = shared.population().share(banks);
    return Source.openLoop(shared, banks, schedule, share, (int) (MOST_UNANSWERED * share))
        .stream();
  }

  private List<Integer> banks(boolean measured) {
    return IntStream.range(0, nodes.size()).filter(b -> isMeasured(b) == measured).boxed().toList();
  }
}
