package io.tidemark.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.consensus.message.Message;
import io.tidemark.log.LogEntry;
import io.tidemark.log.LogOptions;
import io.tidemark.replica.read.ReadView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What commits, what is undone, and what it costs in messages. All times are simulated. */
class ReplicationTest {
  @Test
  void acknowledgementsDelayedAcrossElectionsCommitNothing() {
    var s = new Scenario(5);
    Machine old = s.leader();
    List<Machine> others = s.allBut(old);
    var stale = new ArrayList<Message>();
    s.cluster.setTap((_, _, message) -> !(message instanceof Message.Ack && stale.add(message)));
    s.write(old);
    s.await("it steps down", () -> !old.running().replicaStatus().leading());
    s.cluster.setTap((_, _, _) -> true);
    Machine next = s.leader();
    s.isolate(next);
    Attempt alone = s.write(next);

    for (int copy = 0; copy < 3; copy++) {
      stale.forEach(ack -> next.deliver(replica -> replica.receive(ack)));
    }
    s.run(ofSeconds(2));

    assertThat(stale).hasSizeGreaterThan(others.size());
    assertThat(alone.status()).isEqualTo(TxStatus.PENDING);
  }

  @Test
  void aLongForkedTailIsNeverCommitted() {
    var s = new Scenario(5);
    Machine old = s.leader();
    Machine follower = s.allBut(old).getFirst();
    s.isolate(old, follower);
    List<Attempt> fork = Stream.generate(() -> s.write(old)).limit(50).toList();
    Machine next = s.leaderAmong(s.allBut(old, follower));
    for (int i = 0; i < 60; i++) {
      s.commit(next);
    }

    s.healAndSettle();

    assertThat(fork.getFirst().status()).isEqualTo(TxStatus.INVALID);
    assertThat(fork).allMatch(attempt -> attempt.refused() || attempt.status() == TxStatus.INVALID);
    s.assertEverywhere(fork.getFirst().id(), TxStatus.INVALID);
  }

  @Test
  void aWriteSurvivesItsLeaderDyingBeforeAnyFollowerHearsOfTheCommit() {
    var s = new Scenario(7);
    Machine leader = s.leader();
    TxId id = s.commit(leader);
    s.isolate(leader);
    leader.wipe();
    assertThat(s.cluster.nodes()).allMatch(node -> node.replicaStatus().finalStatus(id) == null);

    s.leaderAmong(s.allBut(leader));
    s.healAndSettle();

    s.assertEverywhere(id, TxStatus.COMMITTED);
  }

  @Test
  void aHandOverWaitsForALaggingSuccessorWithoutPausingWrites() {
    var s = new Scenario(3);
    Machine leader = s.leader();
    Machine successor = s.allBut(leader).getFirst();
    s.cluster.setTap(
        (_, to, message) -> !(to.equals(successor) && message instanceof Message.Bulk));
    s.commit(leader);
    s.run(Duration.ofSeconds(1));

    var handedOver = leader.running().service().transferLeadership(successor.name());
    s.run(Duration.ofMillis(100));
    s.commit(leader);
    s.run(Duration.ofSeconds(2));
    assertThat(s.count("hands over to " + successor.name())).isZero();

    s.cluster.setTap((_, _, _) -> true);
    s.await("the hand-over ends", handedOver::isDone);
    assertThat(handedOver).isCompletedWithValue(successor.name());
  }

  @Test
  void aFollowerThatIsFarBehindSendsClientsElsewhereUntilItHasCaughtUp() {
    var s = new Scenario(3);
    Machine leader = s.leader();
    Machine laggard = s.allBut(leader).getFirst();
    var service = laggard.running().service();
    s.cluster.setTap((_, to, message) -> !(to.equals(laggard) && message instanceof Message.Bulk));
    s.commit(leader);
    s.run(Duration.ofMillis(200));
    service.requireKeepingUp();
    assertThat(service.writeFlow().invitesWrites()).isTrue();

    for (int round = 0; round < 101; round++) {
      for (int i = 0; i < 1000; i++) {
        s.write(leader);
      }
      s.commit(leader);
    }
    s.run(Duration.ofMillis(200));
    assertThatThrownBy(service::requireKeepingUp).hasMessageContaining("far behind");
    assertThat(service.writeFlow().invitesWrites()).isFalse();

    s.cluster.setTap((_, _, _) -> true);
    TxId last = s.commit(leader);
    s.await("it catches up", () -> service.replicaStatus().committed().compareTo(last) >= 0);
    service.requireKeepingUp();
  }

  @Test
  void invalidWritesStayGoneWhenTheirLeaderIsElectedAgain() {
    var s = new Scenario(3);
    Machine first = s.leader();
    s.isolate(first);
    Attempt lost = s.write(first);
    s.commit(s.leaderAmong(s.allBut(first)));
    s.healAndSettle();

    var _ = s.leader().running().service().transferLeadership(first.name());
    s.leaderAmong(List.of(first));
    Attempt again = s.write(first, lost.move());
    s.healAndSettle();

    s.assertEverywhere(lost.id(), TxStatus.INVALID);
    s.assertEverywhere(again.id(), TxStatus.COMMITTED);
  }

  @Test
  void aRetryOfAPendingWriteNamesTheSameIdAndIsNotCommittedEarly() {
    var s = new Scenario(3);
    Machine leader = s.leader();
    s.cluster.setTap((_, _, message) -> !(message instanceof Message.Bulk));
    Attempt original = s.write(leader);

    Attempt retry = s.clients.write(leader.running(), List.of(original.move())).getFirst();
    s.run(ofMillis(500));

    assertThat(retry.status()).isNull();
    assertThat(s.status(leader, original.id()).answer()).isEqualTo(TxStatus.PENDING);
    s.healAndSettle();
    assertThat(retry.id()).isEqualTo(original.id());
    assertThat(retry.status()).isEqualTo(TxStatus.COMMITTED);
  }

  @Test
  void aLeaderBehindThrottledLinksGets60000AheadAndAllOfItIsUndone() {
    var s = new Scenario(7);
    Machine old = s.leader();
    long term = s.term();
    List<Machine> east = s.region("east");
    s.network.between(east, s.cluster.allBut(east), link -> link.throttle(100_000));
    Node node = old.running();
    while (node.replicaStatus().applied().seqno() - node.replicaStatus().committed().seqno()
        < 62_000) {
      s.clients.write(node, Stream.generate(s.clients::newMove).limit(100).toList());
      s.run(ofMillis(5));
      assertThat(node.replicaStatus().term()).isEqualTo(term);
    }

    s.cluster.isolate(east);
    s.commit(s.leaderAmong(s.cluster.allBut(east)));
    s.cluster.heal(s.cluster.machines());
    s.await("the last write is final", s.clients.attempts().get(61_000)::over);

    assertThat(node.replica().report().counters().lastRollbackVersions()).isGreaterThan(60_000);
    assertThat(s.read(old, ReadView.LINEARIZABLE, null).version().term()).isGreaterThan(term);
  }

  @Test
  void commitsFollowTheFastestMajorityWhateverTheRestDo() {
    var s = new Scenario(7);
    Machine leader = s.leader();
    s.machine("west-1").running().pause();
    s.machine("west-2").stallDisk(true);
    s.network.link(leader, s.machine("central-2")).throttle(100);

    var waits = new ArrayList<Duration>();
    for (int i = 0; i < 101; i++) {
      waits.add(s.await("a commit", s.write(leader)::over));
    }

    assertThat(waits.stream().sorted().toList().get(50)).isLessThan(ofMillis(30));
  }

  @Test
  void reorderedEntriesAreSentOnlyOnceButForAFewThatNeighboursLend() {
    var s = new Scenario(5);
    var sent = new ArrayList<String>();
    var lent = new ArrayList<String>();
    // Both get their copies from the leader's region, so all that passes between them is lent.
    List<Machine> far = s.region(s.leader().name().startsWith("east") ? "central" : "east");
    s.cluster.setTap(
        (from, to, message) -> {
          if (message instanceof Message.Append append) {
            boolean lends = far.contains(from) && far.contains(to);
            append.entries().forEach(e -> (lends ? lent : sent).add(to + " " + e.firstSeqno()));
          }
          return true;
        });
    s.network.setWeather(new Network.Weather(0, 0, 0, 15 * World.MS));

    s.clients.start(2 * World.MS);
    s.run(ofSeconds(3));

    assertThat(sent).hasSizeGreaterThan(1000).doesNotHaveDuplicates();
    assertThat(lent).doesNotHaveDuplicates().hasSizeLessThan(sent.size() / 8);
  }

  @Test
  void aLinkThatTakesSecondsForEachEntryIsNotChokedBySecondCopies() {
    var s = new Scenario(Profile.reference(3).withInFlightBytes(1500), 1);
    Machine leader = s.leader();
    Machine slow = s.allBut(leader).getLast();
    s.network.between(s.allBut(slow), List.of(slow), link -> link.throttle(150));
    var sent = new ArrayList<Long>();
    s.cluster.setTap(
        (_, to, message) -> {
          if (to.equals(slow) && message instanceof Message.Append append) {
            append.entries().forEach(entry -> sent.add(entry.firstSeqno()));
          }
          return true;
        });

    for (int second = 0; second < 120; second++) {
      s.clients.write(leader.running(), Stream.generate(s.clients::newMove).limit(6).toList());
      s.run(ofSeconds(1));
    }

    assertThat(sent.size() / (double) sent.stream().distinct().count()).isLessThan(3);
  }

  @Test
  void aLostLastEntryIsSentAgainWellBeforeAnyTimeout() {
    var s = new Scenario(3);
    s.cluster.setTap((_, _, message) -> !(message instanceof Message.Bulk));
    Attempt attempt = s.write(s.leader());
    s.cluster.setTap((_, _, _) -> true);

    assertThat(s.await("a commit", attempt::over)).isLessThan(ofMillis(250));
  }

  @Test
  void aGapThatHasLeftTheLeadersMemoryIsMendedFromDiskBeforeAnyTimeout() {
    var noCache = new LogOptions(1 << 16, 0, 1 << 30);
    var s = new Scenario(Profile.reference(3).withLog(noCache), 1);
    Machine west = s.machine("west-1");
    s.cluster.setTap((_, to, message) -> !(to.equals(west) && message instanceof Message.Bulk));
    s.commit(s.leader());
    s.cluster.setTap((_, _, _) -> true);
    TxId next = s.commit(s.leader());

    Duration took =
        s.await("west has both", () -> west.running().replicaStatus().applied().equals(next));

    assertThat(took).isLessThan(ofMillis(500));
  }

  @Test
  void theRestOfAMessageWhoseStartHasArrivedIsMendedFromDisk() {
    var noCache = new LogOptions(1 << 16, 0, 1 << 30);
    var s = new Scenario(Profile.reference(3).withLog(noCache), 1);
    Machine west = s.machine("west-1");
    west.kill();
    s.commit(s.leader());
    s.commit(s.leader());
    TxId last = s.commit(s.leader());
    s.run(ofSeconds(1));
    s.cluster.setTap(
        (_, to, message) -> {
          if (to.equals(west)
              && message instanceof Message.Append(var from, long term, long committed, var entries)
              && entries.size() > 1) {
            var start = new Message.Append(from, term, committed, entries.subList(0, 1));
            west.deliver(replica -> replica.receive(start));
            s.cluster.setTap((_, _, _) -> true);
            return false;
          }
          return true;
        });
    west.start();

    Duration took =
        s.await("west has all", () -> west.running().replicaStatus().applied().equals(last));

    assertThat(took).isLessThan(ofSeconds(1));
  }

  @Test
  void aLongGapIsReadFromDiskWithoutATimeoutForEachRead() {
    var tinySegments = new LogOptions(300, 0, 1 << 30);
    var s = new Scenario(Profile.reference(3).withLog(tinySegments), 1);
    Machine west = s.machine("west-1");
    Machine leader = s.leader();
    s.cluster.setTap((_, to, message) -> !(to.equals(west) && message instanceof Message.Bulk));
    for (int write = 0; write < 100; write++) {
      s.write(leader);
    }
    s.commit(leader);
    s.cluster.setTap((_, _, _) -> true);
    TxId next = s.commit(leader);

    Duration took =
        s.await("west has all", () -> west.running().replicaStatus().applied().equals(next));

    assertThat(took).isLessThan(ofMillis(1200));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1 << 20})
  void aLongLostTailIsSentAgainThoughNoMoreWritesCome(int bytesInMemory) {
    var log = new LogOptions(300, bytesInMemory, 1 << 30);
    var s = new Scenario(Profile.reference(3).withLog(log), 1);
    Machine west = s.machine("west-1");
    var sentOnce = new HashSet<Long>();
    s.cluster.setTap(
        (_, to, message) ->
            !(to.equals(west)
                && message instanceof Message.Append append
                && sentOnce.addAll(append.entries().stream().map(LogEntry::firstSeqno).toList())));
    writeSteadily(s, 2000);
    long last = s.commit(s.leader()).seqno();
    s.cluster.setTap((_, _, _) -> true);

    Duration took =
        s.await("west has all", () -> west.running().replicaStatus().applied().seqno() >= last);

    assertThat(took).isLessThan(ofSeconds(12));
  }

  @Test
  void followersThatWereCutOffBrieflyCatchUpOnManySmallEntries() {
    assertCatchUpAfter(
        (s, away) -> {
          s.cluster.setTap((_, to, _) -> !away.contains(to));
          writeSteadily(s, 700);
        });
  }

  @Test
  void followersThatLostEntriesWhilePausedCatchUpOnManySmallEntries() {
    assertCatchUpAfter(
        (s, away) -> {
          away.forEach(machine -> machine.running().pause());
          writeSteadily(s, 100);
          s.cluster.setTap((_, to, sent) -> !(away.contains(to) && sent instanceof Message.Bulk));
          writeSteadily(s, 3000);
          away.forEach(machine -> machine.running().resume());
        });
  }

  /** Two followers suffer the fault, and are less than half a second behind two seconds later. */
  private static void assertCatchUpAfter(BiConsumer<Scenario, List<Machine>> fault) {
    var s =
        new Scenario(
            Profile.reference(5)
                .withInFlightBytes(ConsensusSettings.DEFAULT_IN_FLIGHT_BYTES)
                .withLog(new LogOptions(1 << 20, 1 << 26, 1 << 30)),
            1);
    List<Machine> away = s.allBut(s.leader()).subList(2, 4);
    writeSteadily(s, 1000);
    fault.accept(s, away);
    s.cluster.setTap((_, _, _) -> true);

    writeSteadily(s, 1500);
    long written = s.leader().running().replicaStatus().applied().seqno();
    writeSteadily(s, 500);

    for (Machine machine : away) {
      assertThat(machine.running().replicaStatus().applied().seqno()).isGreaterThan(written);
    }
  }

  /** Writes 3,000 versions a second. */
  private static void writeSteadily(Scenario s, int millis) {
    Node leader = s.leader().running();
    for (int elapsed = 0; elapsed < millis; elapsed += 2) {
      s.clients.write(leader, Stream.generate(s.clients::newMove).limit(6).toList());
      s.run(ofMillis(2));
    }
  }

  @Test
  void aFollowerThatCommitsDoNotNeedCatchesUpAtABoundedRate() {
    assertThat(catchUp("west-1")).isGreaterThan(ofSeconds(2));
  }

  @Test
  void aFollowerThatCommitsMissCatchesUpAtOnce() {
    assertThat(catchUp("central-1")).isLessThan(ofSeconds(1));
  }

  @Test
  void aFollowerGetsItsWholeRationFromALeaderWhoseReadsTakeLong() {
    assertThat(catchUp("west-1", 1 << 12)).isBetween(ofSeconds(2), ofSeconds(4));
  }

  /** The whole backlog is in the leader's memory. */
  private static Duration catchUp(String name) {
    return catchUp(name, 1 << 26);
  }

  /** How long a follower takes over three seconds' ration of entries, while commits go on. */
  private static Duration catchUp(String name, int memoryBytes) {
    var log = new LogOptions(1 << 20, memoryBytes, 1 << 30);
    var s = new Scenario(Profile.reference(3).withLog(log), 1);
    var moved = s.leader().running().service().transferLeadership("east-1");
    // A slow sync would pause the commits, which lifts the ration.
    s.cluster.machines().forEach(Machine::fitQuickDisk);
    s.await("east leads", moved::isDone);
    assertThat(s.leader()).isEqualTo(s.machine("east-1"));
    Machine behind = s.machine(name);
    Node leader = s.leader().running();
    long perSecond = 3L * s.cluster.profile().inFlightBytes();
    s.cluster.setTap((_, to, message) -> !(to.equals(behind) && message instanceof Message.Bulk));
    while (leader.replica().report().counters().logBytes() < 3 * perSecond) {
      s.clients.write(leader, Stream.generate(s.clients::newMove).limit(500).toList());
      s.run(ofMillis(20));
    }
    s.cluster.setTap((_, _, _) -> true);
    long backlog = leader.replicaStatus().committed().seqno();
    Runnable trickle =
        () -> {
          s.write(s.leader());
          s.run(ofMillis(20));
        };
    long held = behind.running().replicaStatus().applied().seqno();
    while (behind.running().replicaStatus().applied().seqno() < held + backlog / 10) {
      trickle.run();
    }

    long startNanos = s.world.now();
    for (int steps = 0; behind.running().replicaStatus().applied().seqno() < backlog; steps++) {
      trickle.run();
      assertThat(steps).isLessThan(1000);
    }
    return Duration.ofNanos(s.world.now() - startNanos);
  }

  @Test
  void aFollowerThatIsSilentIsSentABoundedAmount() {
    var s = new Scenario(3);
    Machine silent = s.machine("west-1");
    var bytes = new AtomicLong();
    s.cluster.setTap(
        (_, to, message) -> {
          if (to.equals(silent) && message instanceof Message.Bulk) {
            bytes.addAndGet(Network.unpackedBytes(message));
          }
          return true;
        });
    silent.kill();

    Node leader = s.leader().running();
    long bound = s.cluster.profile().inFlightBytes();
    while (leader.replica().report().counters().logBytes() < 2 * bound) {
      s.clients.write(leader, Stream.generate(s.clients::newMove).limit(100).toList());
      s.run(ofMillis(20));
    }

    assertThat(bytes.get()).isBetween(bound / 2, bound + bound / 8);
  }
}
