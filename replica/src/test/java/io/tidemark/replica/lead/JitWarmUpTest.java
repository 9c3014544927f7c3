package io.tidemark.replica.lead;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TxId;
import io.tidemark.store.Catalog;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.data.ByteSlice;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.txn.Mutation;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.execute.Preparer;
import io.tidemark.store.window.WindowLimits;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class JitWarmUpTest {
  private static final TxId HEAD = new TxId(7, 5_000_000_000L);

  private final Store store = new Store(MemoryEngine.emptyAt(HEAD), WindowLimits.defaults());
  private final Preparer preparer = new Preparer(Catalog.of(List.of()));
  private final JitWarmUp warmUp = new JitWarmUp(store, preparer);

  @Test
  void itSequencesRunsThatTheHeadHasPassedAndLeavesTheStoreAsItWas() {
    warmUp.observe(proposal(100));
    store.apply(HEAD.term(), HEAD.seqno() + 1, 5000, new byte[0]);
    TxId head = store.head();
    var _ = warmUp.rehearse();

    assertThat(warmUp.rehearsed()).isEqualTo(100);
    assertThat(store.head()).isEqualTo(head);
  }

  @Test
  void itsRoundsTakeRunsAsArrivedAsItsOwnAndAsABacklogWithAResend() {
    List<Long> totals = new ArrayList<>();
    for (int round = 0; round < 3; round++) {
      warmUp.observe(proposal(1));
      warmUp.observe(proposal(99));
      var _ = warmUp.rehearse();
      totals.add(warmUp.rehearsed());
    }

    assertThat(totals).containsExactly(100L, 200L, 301L);
    assertThat(store.head()).isEqualTo(HEAD);
  }

  @Test
  void allRareWritesButTheRefusalGetAnIdOnceTheLosersHaveRunAgain() {
    var leader = new ScratchLeader(preparer, HEAD);
    List<Request> writes = RareWrites.to(Catalog.of(List.of()).table("notes"));

    leader.run(writes);
    leader.endStep();
    assertThat(leader.sequenced()).isEqualTo(3);

    leader.finishReruns();
    assertThat(leader.sequenced()).isEqualTo(writes.size() - 1);
  }

  @Test
  void noKindOfRoundTakesRunsOfAnEarlierTerm() {
    Proposal old = proposal(100);
    store.apply(HEAD.term() + 1, HEAD.seqno() + 1, 1, new byte[0]);
    for (int round = 0; round < 3; round++) {
      warmUp.observe(old);
      var _ = warmUp.rehearse();
    }

    assertThat(warmUp.rehearsed()).isZero();
  }

  @Test
  void itRestsForLongerOnceItIsWarm() {
    long coldNanos = warmUp.rehearse();
    for (int i = 0; i < JitWarmUp.WARM_WRITES / 1000; i++) {
      warmUp.observe(proposal(1000));
      var _ = warmUp.rehearse();
    }

    assertThat(warmUp.rehearse()).isGreaterThan(10 * coldNanos);
  }

  private Proposal proposal(int count) {
    var flat = new ByteWriter(1024);
    try (Snapshot head = store.snapshot()) {
      for (int i = 0; i < count; i++) {
        var put = new Mutation.Put("notes", Bytes.utf8("key" + i), Bytes.utf8("value"));
        Request request =
            Request.of(
                new Principal("admin", Role.ADMIN),
                new Operation.Commit(List.of(), List.of(), List.of(put)));
        assertThat(preparer.propose(head, request, preparer.newReadTimer(), flat).result())
            .isNotNull();
      }
    }
    return new Proposal(
        HEAD.term(), 1, 1, 1, 0, false, count, ByteSlice.of(flat.toArray()), List.of());
  }
}
