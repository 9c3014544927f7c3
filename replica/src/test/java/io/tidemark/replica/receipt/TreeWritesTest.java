package io.tidemark.replica.receipt;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.reflect.Reflection;
import io.tidemark.api.Bytes;
import io.tidemark.api.Limits;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.HeadNote;
import io.tidemark.api.history.HistoryId;
import io.tidemark.api.history.TreeHead;
import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.receipt.NoteKey;
import io.tidemark.api.receipt.SignerSet;
import io.tidemark.log.Membership;
import io.tidemark.store.Snapshot;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.embedded.EmbeddedStore;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.rocks.RocksEngine;
import io.tidemark.store.tree.GrowingTree;
import io.tidemark.store.tree.StoredTree;
import io.tidemark.store.tree.TreeLimits;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TreeWritesTest {
  private static final Epoch EPOCH = new Epoch(HistoryId.of(new byte[HistoryId.BYTES]), 0);

  private static final Map<String, Bytes> KEYS =
      Maps.toMap(List.of("a", "b", "c"), name -> Bytes.utf8(name.repeat(NoteKey.KEY_BYTES)));

  @AutoClose final EmbeddedStore store = EmbeddedStore.inMemory();
  private final List<SharedHead> agreed = new ArrayList<>();
  private @Nullable String leaving;

  /** The signers have changed from {@code a} to {@code a} and {@code b}. */
  @BeforeEach
  void addASigner() {
    store.update(tx -> StoredSigners.store(tx, signers(1, "a")));
    store.update(tx -> StoredSigners.store(tx, signers(2, "a", "b")));
  }

  @Test
  void aChangeOfSignersThatTheOldOnesHaveSignedIsStored() {
    sign("a", "b");

    assertThat(stepAmong("a", "b")).isFalse();

    assertThat(handOver(2)).isNotNull();
    assertThat(stepAmong("a", "b")).isTrue();
  }

  @Test
  void aHandOverIsStoredThoughTheVotersChangeAgainAtOnce() {
    sign("a", "b");

    assertThat(stepAmong("b")).isFalse();

    assertThat(handOver(2)).as("the stored hand-over").isNotNull();
  }

  @Test
  void theNextSignersWaitForAHandOverUntilTheOldOnesHaveFallenSilent() {
    sign("b");
    assertThat(stepAmong("b", "c")).isFalse();
    assertThat(latest()).isEqualTo(signers(2, "a", "b"));

    IntStream.range(0, 10).forEach(_ -> sign("b", "c"));

    assertThat(stepAmong("b", "c")).isFalse();
    assertThat(latest()).isEqualTo(signers(3, "b", "c"));
  }

  @Test
  void aVoterHandsOverBeforeItLeaves() {
    leaving = "a";
    sign("a", "b");
    assertThat(stepAmong("a", "b")).isFalse();
    assertThat(stepAmong("a", "b")).isFalse();
    assertThat(latest()).isEqualTo(signers(3, "b"));
    assertThat(stepAmong("a", "b")).as("before it has signed").isFalse();

    sign("a", "b");

    assertThat(stepAmong("a", "b")).isFalse();
    assertThat(handOver(3)).isNotNull();
    assertThat(stepAmong("a", "b")).isTrue();
  }

  @Test
  void aVoterStaysASignerIfTheOthersCannotSignWithoutIt() {
    leaving = "a";
    sign("a");

    assertThat(stepAmong("a", "b")).isFalse();

    assertThat(stepAmong("a", "b")).isTrue();
    assertThat(latest()).isEqualTo(signers(2, "a", "b"));
  }

  @Test
  void anImportBeginsTheTreeThoughItHasFewTransactions(@TempDir Path folder) {
    SigningHost host =
        Reflection.newProxy(
            SigningHost.class, (_, _, _) -> Bytes.wrap(new byte[StoredTree.SECRET_BYTES]));
    var writes = new TreeWrites(host, TreeLimits.DEFAULT);
    var options = EngineOptions.DEFAULT.withMemoryBytes(EngineOptions.LEAST_MEMORY_BYTES);
    Space rows = Space.of(Table.of("rows", Table.Layout.RECORD));
    byte[] value = new byte[Limits.VALUE_BYTES];
    var random = new Random(1);
    try (var engine = RocksEngine.open(folder, options)) {
      long seqno = 0;
      for (boolean begins = false; !begins && seqno < 50; ) {
        var batch = new BatchWriter();
        batch.beginDated(1, ++seqno, 1000, false);
        if (seqno == 1) {
          byte[] start = new LedgerTime.Start(1, 1000).encode().array();
          batch.insert(Space.of(LedgerTime.TABLE).key(LedgerTime.START), start);
        }
        random.nextBytes(value);
        batch.insert(rows.key(RecordKey.of(Bytes.EMPTY, seqno, 0)), value);
        batch.endTransaction();
        engine.apply(List.of(batch.seal()));
        try (Snapshot state = Snapshot.of(engine.view())) {
          var own = new Countersigning.Own(null, new Head(EPOCH, state.version(), 0), null, null);
          begins =
              writes.next(new TreeWrites.Facts(own, state, null, agreed, null, KEYS, false, 0))
                  != null;
        }
      }

      assertThat(seqno).isEqualTo(TreeWrites.MOST_UNHASHED_BYTES / Limits.VALUE_BYTES);
    }
  }

  private static SignerSet signers(long number, String... names) {
    return new SignerSet(
        number,
        EPOCH,
        Maps.filterKeys(KEYS, List.of(names)::contains),
        Membership.majorityOf(names.length),
        null);
  }

  private SignerSet latest() {
    return store.compute(StoredSigners::latest).signers();
  }

  private @Nullable Bytes handOver(long number) {
    return store.compute(tx -> StoredSigners.handOver(tx, number));
  }

  /** Has these nodes sign a head that names the latest signers. */
  private void sign(String... nodes) {
    var head = new Head(EPOCH, store.commit(), 0);
    String line = store.compute(StoredSigners::latest).line() + "\n";
    var signed =
        new SharedHead(head, HeadNote.textOf(head, TreeHead.EMPTY).concat(Bytes.utf8(line)));
    List.of(nodes).forEach(name -> signed.add(name, KEYS.get(name), List.of()));
    agreed.add(signed);
  }

  /** Commits what is due, and says whether the members could have changed before that. */
  private boolean stepAmong(String... voters) {
    var writes = new TreeWrites(hostAmong(List.of(voters)), TreeLimits.DEFAULT);
    var head = new Head(EPOCH, store.commit(), 0);
    try (Snapshot state = store.snapshot()) {
      var beginning = new StoredTree.Beginning(0, Bytes.wrap(new byte[StoredTree.SECRET_BYTES]));
      var tree = new GrowingTree(beginning, state, TreeLimits.DEFAULT);
      var own = new Countersigning.Own(null, head, tree.view(), StoredSigners.latest(state));
      var facts = new TreeWrites.Facts(own, state, tree, agreed, leaving, KEYS, true, 0);
      Optional.ofNullable(writes.next(facts)).ifPresent(store::update);
      return writes.areSignersSettled(facts);
    }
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
