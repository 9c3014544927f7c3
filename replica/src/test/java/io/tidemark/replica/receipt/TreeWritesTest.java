package io.tidemark.replica.receipt;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.tidemark.api.Bytes;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.HeadNote;
import io.tidemark.api.history.HistoryId;
import io.tidemark.api.history.TreeHead;
import io.tidemark.api.receipt.NoteKey;
import io.tidemark.api.receipt.SignerSet;
import io.tidemark.known.KnownIssue;
import io.tidemark.log.Membership;
import io.tidemark.store.Snapshot;
import io.tidemark.store.embedded.EmbeddedStore;
import io.tidemark.store.tree.GrowingTree;
import io.tidemark.store.tree.StoredTree;
import io.tidemark.store.tree.TreeLimits;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class TreeWritesTest {
  private static final Epoch EPOCH = new Epoch(HistoryId.of(new byte[HistoryId.BYTES]), 0);

  @AutoClose final EmbeddedStore store = EmbeddedStore.inMemory();

  @Test
  void aChangeOfSignersThatTheOldOnesHaveSignedIsStored() {
    assertHandOverIsStored(List.of("a", "b"));
  }

  @Test
  @KnownIssue(
      value = "A change of voters that follows another at once skips its hand-over",
      failsWith = "the stored hand-over")
  void aHandOverIsStoredThoughTheVotersChangeAgainAtOnce() {
    assertHandOverIsStored(List.of("b"));
  }

  /**
   * The signers have changed from {@code a} to {@code a} and {@code b}, and both have signed that.
   */
  private void assertHandOverIsStored(List<String> votersNow) {
    Map<String, Bytes> keys =
        Maps.toMap(List.of("a", "b"), name -> Bytes.utf8(name.repeat(NoteKey.KEY_BYTES)));
    store.update(
        tx ->
            StoredSigners.store(
                tx, new SignerSet(1, EPOCH, Maps.filterKeys(keys, "a"::equals), 1, null)));
    store.update(tx -> StoredSigners.store(tx, new SignerSet(2, EPOCH, keys, 2, null)));
    var head = new Head(EPOCH, store.commit(), 0);
    String line = store.compute(StoredSigners::latest).line() + "\n";
    var signed =
        new SharedHead(head, HeadNote.textOf(head, TreeHead.EMPTY).concat(Bytes.utf8(line)));
    keys.forEach((name, key) -> signed.add(name, key, List.of()));
    var writes = new TreeWrites(hostAmong(votersNow), TreeLimits.DEFAULT);

    try (Snapshot state = store.snapshot()) {
      var beginning = new StoredTree.Beginning(0, Bytes.wrap(new byte[StoredTree.SECRET_BYTES]));
      var tree = new GrowingTree(beginning, state, TreeLimits.DEFAULT);
      var own = new Countersigning.Own(null, head, tree.view(), StoredSigners.latest(state));
      store.update(writes.next(new TreeWrites.Facts(own, state, tree, signed, keys, true, 0)));
    }

    Bytes handOver = store.compute(tx -> StoredSigners.handOver(tx, 2));
    assertThat(handOver).as("the stored hand-over").isNotNull();
  }

  /** Only its members are asked for. */
  private static SigningHost hostAmong(List<String> voters) {
    return (SigningHost)
        Proxy.newProxyInstance(
            SigningHost.class.getClassLoader(),
            new Class<?>[] {SigningHost.class},
            (_, _, _) -> Membership.founders(voters));
  }
}
