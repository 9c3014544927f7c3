package io.tidemark.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.consensus.message.Message;
import io.tidemark.store.window.WindowLimits;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader that answers but cannot commit is replaced within three seconds, by one move. */
class StuckLeaderTest {
  private static final int SEEDS = Integer.getInteger("seeds", 2);

  enum Fault {
    HUNG_DISK,
    FULL_DISK,
    STUCK_ENGINE,
    LOST_ENTRIES,
    MOSTLY_LOST_ENTRIES,
    ENTRIES_STAY_IN_ITS_REGION,
    TRICKLING_ENTRIES,
    TRICKLING_PROPOSALS,
    LOSSY_LINKS,
    DEAF,
    LATE_ANSWERS;

    void befall(Scenario s, Machine leader) {
      List<Machine> home = s.region(Profile.regionOf(leader.name()));
      Consumer<Consumer<Network.Link>> inward =
          change -> s.network.between(s.allBut(leader), List.of(leader), change);
      switch (this) {
        case HUNG_DISK -> leader.stallDisk(true);
        case FULL_DISK -> leader.fillDisk(true);
        case STUCK_ENGINE -> leader.stallEngine(true);
        case LOST_ENTRIES -> loseEntries(s, List.of(leader), 1);
        case MOSTLY_LOST_ENTRIES -> loseEntries(s, List.of(leader), 0.9);
        case ENTRIES_STAY_IN_ITS_REGION -> loseEntries(s, home, 1);
        case TRICKLING_ENTRIES ->
            s.network.between(List.of(leader), s.allBut(leader), link -> link.throttle(300));
        case TRICKLING_PROPOSALS -> inward.accept(link -> link.throttleProposals(10));
        case LOSSY_LINKS ->
            s.cluster.setTap(
                (from, to, _) ->
                    !((from.equals(leader) || to.equals(leader)) && s.world.chance(0.5)));
        case DEAF -> inward.accept(Network.Link::cut);
        case LATE_ANSWERS -> inward.accept(link -> link.delayBy(450 * World.MS));
      }
    }

    private static void loseEntries(Scenario s, List<Machine> senders, double chance) {
      s.cluster.setTap(
          (from, to, message) ->
              !(message instanceof Message.Bulk
                  && senders.contains(from)
                  && !senders.contains(to)
                  && s.world.chance(chance)));
    }
  }

  static Stream<Arguments> faults() {
    return Arrays.stream(Fault.values())
        .flatMap(fault -> Stream.of(3, 7).map(voters -> Arguments.of(fault, voters)));
  }

  /** Stuck storage stops commits only once the window is full, so it gets one that soon is. */
  private static Profile profileFor(Fault fault, int voters) {
    Profile profile = Profile.reference(voters);
    return fault.compareTo(Fault.STUCK_ENGINE) <= 0
        ? profile.withWindow(new WindowLimits(100, 1 << 30, 64))
        : profile;
  }

  @ParameterizedTest
  @MethodSource("faults")
  void banksAreServedAgainWithinThreeSeconds(Fault fault, int voters) {
    for (long seed = 1; seed <= SEEDS; seed++) {
      var s = new Scenario(profileFor(fault, voters), seed);
      var traffic = new Traffic(s, 5);
      // A leader of under ten seconds is excused a link that is merely slow.
      s.run(ofSeconds(seed % 2 == 0 && fault != Fault.LOSSY_LINKS ? 1 : 7));
      long terms = s.count("leads");

      fault.befall(s, s.leader());
      s.run(ofSeconds(6));

      assertThat(traffic.longestGap()).as("the gap, seed %d", seed).isLessThan(ofSeconds(3));
      assertThat(s.count("leads") - terms).as("moves, seed %d", seed).isLessThanOrEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 7})
  void aLeaderStaysWhileItsFollowersDisksHang(int voters) {
    var s = new Scenario(voters);
    long term = s.term();
    List<Machine> followers = s.allBut(s.leader());
    var _ = new Traffic(s, 5);

    followers.forEach(machine -> machine.stallDisk(true));
    s.run(ofSeconds(5));
    followers.forEach(machine -> machine.stallDisk(false));
    s.run(ofSeconds(3));

    assertThat(s.term()).isEqualTo(term);
  }
}
