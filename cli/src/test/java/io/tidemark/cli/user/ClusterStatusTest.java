package io.tidemark.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.server.keys.Keyring;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ArchiveStatus;
import io.tidemark.wire.v1.NodeStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClusterStatusTest {
  private static final Keyring RING = Keyring.generate();
  private static final String RIGHT = RING.newest().fingerprint();
  private static final FolderKey KEY = new FolderKey(RING, false);
  private static final TxId OLD = new TxId(2, 5);
  private static final TxId NEW = new TxId(2, 35);

  @Test
  void beforeARecoveryItSaysThatTheArchiveHasMoreThanTheDisks() {
    NodeStatus empty = node("b", TxId.ZERO, NEW, RIGHT);

    assertThat(text(node("a", OLD, OLD, RIGHT), empty))
        .contains("it holds 2.35", "restore from the archive");
    assertThat(text(node("a", NEW, OLD, RIGHT), empty)).doesNotContain("FAILING");
  }

  @Test
  void aNodeThatHasCopiedAStateDoesNotMakeTheArchiveLookLonger() {
    NodeStatus.Builder holder = node("a", NEW, OLD, RIGHT).toBuilder();
    holder.getArchiveBuilder().setThrough(Wire.version(OLD)).setRestorable(true);
    NodeStatus.Builder copier = node("b", NEW, OLD, RIGHT).toBuilder();
    copier.getArchiveBuilder().setThrough(Wire.version(NEW));

    assertThat(text(holder.build(), copier.build())).contains("through " + OLD);
  }

  @Test
  void anyNodeThatFindsTheArchiveAheadMakesWritesImpossible() {
    NodeStatus.Builder leader = node("a", NEW, TxId.ZERO, RIGHT).toBuilder();
    leader.setRole("leader").setWritable(true).setCommitted(Wire.version(NEW));
    leader.addReplicasBuilder().setName("b").setReachable(true);
    NodeStatus.Builder aware = node("b", NEW, OLD, RIGHT).toBuilder();
    aware.setCommitted(Wire.version(NEW)).getArchiveBuilder().setAhead(true);

    assertThat(text(leader.build(), aware.build()))
        .contains(
            "NOT POSSIBLE",
            "the archive is ahead of this cluster, says b",
            "Keep every data folder");

    aware.setCommitted(Wire.version(new TxId(1, 3)));
    assertThat(text(leader.build(), aware.build()))
        .as("if it is left with a history that was given up")
        .doesNotContain("NOT POSSIBLE");
  }

  @Test
  void statusAndTopSayWhyALeaderRefusesToDatePayments() {
    NodeStatus.Builder leader =
        node("a", NEW, OLD, RIGHT).toBuilder().setRole("leader").setWritable(true);
    NodeStatus.Builder other = node("b", NEW, OLD, RIGHT).toBuilder().setWritable(true);
    other.getClocksBuilder().setRefusal("the clocks are apart");
    assertThat(text(leader.build(), other.build()))
        .as("only a leader dates")
        .doesNotContain("NOT POSSIBLE");

    leader.setClocks(other.getClocks());
    Map<String, NodeStatus> answers = Map.of("a", leader.build());

    assertThat(ClusterStatus.of(answers, KEY, null).takesPayments()).isFalse();
    assertThat(
            List.of(
                text(leader.build(), other.build()), Top.between(answers, answers, null).text(1)))
        .allSatisfy(
            text -> assertThat(text).contains("NOT POSSIBLE for payments", "the clocks are apart"));
  }

  @Test
  void aStopListsEachMissingCommitWithItsHoldersAndTheNodesThatMayHoldIt() {
    assertThat(text(stopped("a", "MISSING", "c"), stopped("b", "MISSING", "the archive")))
        .contains("NOT POSSIBLE", "2.35, held by c, the archive", "c. Keep each disk");
  }

  @Test
  void besideALeaderThatCommitsAForkStopsWritesAndANodeThatIsBehindOrGivenUpDoesNot() {
    NodeStatus leader =
        node("a", NEW, OLD, RIGHT).toBuilder().setRole("leader").setWritable(true).build();

    assertThat(text(leader, stopped("b", "FORKED", "b"))).contains("NOT POSSIBLE", "held by b");
    assertThat(text(leader, stopped("b", "MISSING", "a"))).doesNotContain("NOT POSSIBLE");
    assertThat(text(leader, stopped("b", "GIVEN_UP", "b"))).doesNotContain("NOT POSSIBLE");
  }

  @Test
  void statusListsEachCheckThatKeepsANodeFromVotingOrReading() {
    NodeStatus.Builder leader = node("a", NEW, OLD, RIGHT).toBuilder().setRole("leader");
    leader.addReplicasBuilder().setName("b");
    NodeStatus.Builder other = node("b", NEW, OLD, RIGHT).toBuilder();
    other.addUnmetBuilder().setCheck("lease").setBlocks("writes").setReason("cut off");
    assertThat(text(leader.build(), other.build())).doesNotContain("FAILS");

    other.addUnmetBuilder().setCheck("rejoined").setBlocks("voting").setReason("it is a copy");
    other.addUnmetBuilder().setCheck("applications").setBlocks("reads").setReason("no jar");
    assertThat(text(leader.build(), other.build()))
        .containsPattern("b +rejoined +voting +it is a copy")
        .containsPattern("b +applications +reads +no jar");
  }

  @Test
  void aNonVoterIsCalledOneWhateverElseAilsIt() {
    NodeStatus.Builder leader = node("a", NEW, OLD, RIGHT).toBuilder().setRole("leader");
    leader.addReplicasBuilder().setName("b").setNonVoter(true).setReachable(false);
    NodeStatus other = node("b", NEW, OLD, RIGHT).toBuilder().setRole("follower").build();

    assertThat(text(leader.build(), other))
        .containsPattern("b .* non-voter; the leader cannot reach it");
  }

  @Test
  void itNamesTheNodeWhoseKeyIsNotTheFolders() {
    assertThat(text(node("a", NEW, OLD, RIGHT), node("b", NEW, OLD, "wrong")))
        .contains("the key of b is not certs/archive.key");
  }

  private static NodeStatus stopped(String name, String kind, String holder) {
    NodeStatus.Builder node = node(name, OLD, OLD, RIGHT).toBuilder();
    node.addReplicasBuilder().setName("c");
    node.getStopBuilder()
        .setKind(kind)
        .addMissingBuilder()
        .setTxid(Wire.version(NEW))
        .addHolders(holder);
    return node.build();
  }

  @Test
  void aRingWhoseEarlierKeysAreNotTheNodesIsNamed() {
    NodeStatus.Builder a = node("a", NEW, NEW, RIGHT).toBuilder();
    a.getArchiveBuilder().addAllKeyIds(RING.ids());
    NodeStatus.Builder b = node("b", NEW, NEW, RIGHT).toBuilder();
    b.getArchiveBuilder().addKeyIds("0123456789abcdef").addAllKeyIds(RING.ids());

    assertThat(text(a.build(), b.build())).contains("the key of b is not certs/archive.key");
  }

  private static String text(NodeStatus a, NodeStatus b) {
    return ClusterStatus.of(Map.of("a", a, "b", b), KEY, null).text();
  }

  @Test
  void aNodeTooStarvedToAnswerIsKnownByWhatItToldItsPeers() {
    NodeStatus.Builder a = NodeStatus.newBuilder().setNode("a");
    a.addPeersVitalsBuilder().setNode("c").getVitalsBuilder().setPausedPercent(97);

    assertThat(text(a.build(), NodeStatus.getDefaultInstance()))
        .containsPattern("Slow +c's processor.* 97%")
        .doesNotContainPattern("Limited by +nothing");
  }

  private static NodeStatus node(String name, TxId durable, TxId end, String key) {
    return NodeStatus.newBuilder()
        .setNode(name)
        .setDurable(Wire.version(durable))
        .setArchive(ArchiveStatus.newBuilder().setEnd(Wire.version(end)).setKeyFingerprint(key))
        .build();
  }
}
