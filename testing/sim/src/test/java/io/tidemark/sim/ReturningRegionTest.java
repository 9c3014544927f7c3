package io.tidemark.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.consensus.message.Message;
import io.tidemark.log.LogOptions;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A region misses a stretch of steady writes, which go on when it returns. Times are simulated. */
class ReturningRegionTest {
  private static final int IN_FLIGHT_BYTES = 64 << 10;

  private final Scenario s =
      new Scenario(
          Profile.reference(7)
              .withInFlightBytes(IN_FLIGHT_BYTES)
              .withLog(new LogOptions(1 << 20, 1 << 17, 1 << 30)),
          1);
  private final List<Machine> west = s.region("west");
  private final Machine leader = s.machine("east-1");
  private int writesInAStep = 2;
  private long crossedBytes;

  ReturningRegionTest() {
    s.cluster.machines().forEach(Machine::fitQuickDisk);
    s.await("east leads", s.leader().running().service().transferLeadership("east-1")::isDone);
  }

  @Test
  void theMissedLogCrossesTheLongLinkOnceThoughTheNodesLeftAndReturnApart() {
    west.getFirst().kill();
    write(ofSeconds(1));
    long leftAtBytes = writtenBytes();
    west.getLast().kill();
    write(ofSeconds(40));
    countCrossings();

    west.getLast().start();
    write(ofMillis(500));
    west.getFirst().start();
    writeUntilCaughtUp(west);

    assertThat(crossedBytes / (double) (writtenBytes() - leftAtBytes)).isLessThan(1.7);
  }

  @Test
  void aNeighbourOnANarrowLinkHoldsNobodyBackForLong() {
    west.forEach(Machine::kill);
    write(ofSeconds(60));
    west.forEach(Machine::start);
    write(ofSeconds(3));

    Machine slow = west.getFirst();
    s.network.between(s.allBut(slow), List.of(slow), link -> link.throttle(30_000));

    assertThat(writeUntilCaughtUp(List.of(west.getLast()))).isLessThan(ofSeconds(25));
  }

  @Test
  void underHeavyLoadItNeedsAFractionOfTheTimeThatItWasAway() {
    writesInAStep = 10;
    west.forEach(Machine::kill);
    write(ofSeconds(20));

    west.forEach(Machine::start);

    assertThat(writeUntilCaughtUp(west)).isLessThan(ofSeconds(14));
  }

  @Test
  void commitsThatTakeTheLongWayRoundWithoutItStillCountAsOnTime() {
    List<Machine> central = s.region("central");
    s.isolate(central.toArray(Machine[]::new));
    write(ofSeconds(2));
    s.cluster.heal(s.cluster.machines());
    s.network.between(s.cluster.allBut(central), central, link -> link.throttle(20_000));
    writesInAStep = 10;
    write(ofSeconds(20));

    s.cluster.heal(s.cluster.machines());

    assertThat(writeUntilCaughtUp(central)).isLessThan(ofSeconds(10));
    assertThat(s.leader()).isEqualTo(leader);
  }

  private void countCrossings() {
    s.cluster.setTap(
        (from, to, message) -> {
          if (message instanceof Message.Bulk && west.contains(to) && !west.contains(from)) {
            crossedBytes += Network.unpackedBytes(message);
          }
          return true;
        });
  }

  private long writtenBytes() {
    return leader.running().replica().report().counters().logBytes();
  }

  private Duration writeUntilCaughtUp(List<Machine> machines) {
    long startNanos = s.world.now();
    long near = 100L * writesInAStep;
    while (machines.stream().anyMatch(each -> committedOn(each) < committedOn(leader) - near)) {
      write(ofMillis(100));
      assertThat(Duration.ofNanos(s.world.now() - startNanos)).isLessThan(ofSeconds(60));
    }
    return Duration.ofNanos(s.world.now() - startNanos);
  }

  private static long committedOn(Machine machine) {
    return machine.running().replicaStatus().committed().seqno();
  }

  private void write(Duration time) {
    for (long millis = 0; millis < time.toMillis(); millis += 5) {
      s.clients.write(
          leader.running(), Stream.generate(s.clients::newMove).limit(writesInAStep).toList());
      s.run(ofMillis(5));
    }
  }
}
