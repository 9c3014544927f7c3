package io.tidemark.sim;

import static java.time.Duration.ofMinutes;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every host withholds a tenth to a half of the time, and another share in the next minute. */
class NoisyHostsTest {
  /** Withholds time from one process in spells, each of which is a run of pauses. */
  private static final class NoisyHost {
    private final World world;
    private final Node node;
    private double share;
    private boolean stopped;

    NoisyHost(World world, Node node) {
      this.world = world;
      this.node = node;
      drawShare();
      world.after(world.millis(5, 3000), this::beginSpell);
    }

    private void drawShare() {
      share = world.random().nextDouble(0.1, 0.5);
      world.after(world.millis(30_000, 90_000), this::drawShare);
    }

    private void beginSpell() {
      long nanos = world.millis(5, 3000);
      double depth = world.random().nextDouble(0.5, 0.9);
      pauseUntil(world.now() + nanos, depth, world.now());
    }

    private void pauseUntil(long end, double depth, long begin) {
      if (stopped) {
        return;
      }
      if (world.now() >= end) {
        double calm = (world.now() - begin) * (depth / share - 1);
        world.after((long) (calm * world.random().nextDouble(0.5, 1.5)), this::beginSpell);
        return;
      }
      long pause = world.millis(2, 150);
      node.pause();
      world.after(pause, node::resume);
      world.after((long) (pause / depth), () -> pauseUntil(end, depth, begin));
    }
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theLeadStaysForTenMinutesAndLeavesAStarvedLeaderOnce(long seed) {
    var s = new Scenario(Profile.reference(7), seed);
    var _ = new Traffic(s, 200);
    var hosts = new HashMap<Machine, NoisyHost>();
    s.allBut().forEach(machine -> hosts.put(machine, new NoisyHost(s.world, machine.running())));
    long calmTerms = s.count("leads");
    s.run(ofMinutes(1));
    long terms = s.count("leads");
    // The first long spell after calm looks just like a starvation.
    assertThat(terms - calmTerms).as("moves as the noise begins").isLessThanOrEqualTo(1);
    Machine leader = s.leader();

    s.run(ofMinutes(10));
    assertThat(s.count("leads")).isEqualTo(terms);

    requireNonNull(hosts.get(leader)).stopped = true;
    s.ration(leader);
    s.await("a successor", () -> s.allBut(leader).stream().anyMatch(Scenario::inOffice));
    s.run(ofMinutes(1));
    assertThat(s.count("leads")).isEqualTo(terms + 1);
  }
}
