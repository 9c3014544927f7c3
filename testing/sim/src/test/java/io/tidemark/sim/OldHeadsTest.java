package io.tidemark.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.history.Head;
import io.tidemark.consensus.history.HeadVerdict;
import io.tidemark.log.LogOptions;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Clients' requests wait while their heads are judged, which may have left the node's memory. */
class OldHeadsTest {
  private final Scenario s =
      new Scenario(Profile.reference(3).withLog(new LogOptions(1 << 16, 500, 1 << 30)), 1);
  private final Machine node = s.allBut(s.leader()).getFirst();
  private final Head unseen = s.commitAndSign(node);
  private final List<Head> seen = Stream.generate(this::commitAndShow).limit(30).toList();

  @BeforeEach
  void pushThemOutOfMemory() {
    s.run(ofSeconds(1));
    for (int i = 0; i < 20; i++) {
      s.commit(node);
    }
    s.run(ofSeconds(1));
  }

  @Test
  void headsThatAreShownAgainDoNotWaitForTheDisk() {
    var verdicts = seen.stream().map(this::judge).toList();

    s.run(ofMillis(10));

    assertThat(verdicts).allMatch(verdict -> verdict.getNow(null) == HeadVerdict.CONTAINED);
  }

  @Test
  void aHeadThatManyClientsShowIsReadOnce() {
    var verdicts = Collections.nCopies(30, unseen).stream().map(this::judge).toList();

    s.run(ofMillis(50));

    assertThat(verdicts).allMatch(verdict -> verdict.getNow(null) == HeadVerdict.CONTAINED);
  }

  @Test
  void anotherHashAtAKnownIdIsContradicted() {
    assertThat(s.verdict(judge(otherThan(seen.getFirst())))).isEqualTo(HeadVerdict.CONTRADICTED);
  }

  @Test
  void aHeadWhoseLogCannotBeReadIsNotPassed() {
    node.folder().disk().failReads(1);
    assertThatThrownBy(() -> s.verdict(judge(otherThan(unseen))))
        .hasMessageContaining("a read failed");

    node.folder().disk().failReads(0);
    assertThat(s.verdict(judge(otherThan(unseen)))).isEqualTo(HeadVerdict.CONTRADICTED);
  }

  @Test
  void aHeadThatGetsNoTurnAtTheDiskIsNotPassed() {
    var verdicts = Stream.generate(() -> judge(otherThan(unseen))).limit(4000).toList();
    s.run(ofSeconds(3));

    assertThat(verdicts)
        .noneMatch(each -> !each.isCompletedExceptionally() && each.join().isHeld());
    assertThat(verdicts).anyMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void aTrueHeadIsNotComparedWithALogThatACheckpointIsAboutToReplace() {
    var story = new Scenario(Profile.reference(3).withLog(new LogOptions(500, 0, 0)), 1);
    Machine deposed = story.leader();
    story.isolate(deposed);
    for (int i = 0; i < 5; i++) {
      story.write(deposed);
    }
    Machine leader = story.leaderAmong(story.allBut(deposed));
    Head head = story.commitAndSign(leader);
    while (leader.running().storage().log().base().seqno() <= head.id().seqno() + 10) {
      story.commit(leader);
    }
    story.cluster.heal(story.cluster.machines());
    story.await(
        "a checkpoint", () -> deposed.running().storage().log().base().seqno() > head.id().seqno());
    deposed.stallDisk(true);

    assertThat(story.verdict(story.show(deposed, head, leader)).isHeld()).isTrue();
  }

  private static Head otherThan(Head known) {
    return new Head(
        known.epoch(), known.id(), known.logHash() + 1, known.termStart(), known.termHash());
  }

  private Head commitAndShow() {
    Head head = s.commitAndSign(node);
    s.commit(node);
    assertThat(s.verdict(judge(head))).isEqualTo(HeadVerdict.CONTAINED);
    return head;
  }

  private CompletableFuture<HeadVerdict> judge(Head head) {
    return node.running().service().judge(head);
  }
}
