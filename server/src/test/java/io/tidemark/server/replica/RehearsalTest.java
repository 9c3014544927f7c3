package io.tidemark.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TxId;
import io.tidemark.store.Catalog;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.txn.Mutation;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Preparer;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.Shipping;
import io.tidemark.store.window.WindowLimits;
import java.util.List;
import org.junit.jupiter.api.Test;

class RehearsalTest {
  private static final TxId HEAD = new TxId(7, 5_000_000_000L);

  private final Store store = new Store(MemoryEngine.emptyAt(HEAD), WindowLimits.defaults());
  private final Preparer preparer = new Preparer(Catalog.of(List.of()));
  private final Rehearsal rehearsal = new Rehearsal(store, preparer);

  @Test
  void itSequencesRunsThatTheHeadHasPassedAndLeavesTheStoreAsItWas() {
    rehearsal.observe(proposal(100));
    store.apply(HEAD.term(), HEAD.seqno() + 1, 5000, new byte[0]);
    TxId head = store.head();
    var _ = rehearsal.rehearse();

    assertThat(rehearsal.rehearsed()).isEqualTo(100);
    assertThat(store.head()).isEqualTo(head);
  }

  @Test
  void itPassesOverRunsOfAnEarlierTerm() {
    rehearsal.observe(proposal(100));
    store.apply(HEAD.term() + 1, HEAD.seqno() + 1, 1, new byte[0]);
    var _ = rehearsal.rehearse();

    assertThat(rehearsal.rehearsed()).isZero();
  }

  @Test
  void itRestsForLongerOnceItIsWarm() {
    long coldNanos = rehearsal.rehearse();
    for (int i = 0; i < Rehearsal.WARM_WRITES / 1000; i++) {
      rehearsal.observe(proposal(1000));
      var _ = rehearsal.rehearse();
    }

    assertThat(rehearsal.rehearse()).isGreaterThan(10 * coldNanos);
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
        assertThat(Shipping.putRun(head, preparer.prepare(head, request, request), flat)).isTrue();
      }
    }
    return new Proposal(HEAD.term(), 1, 1, 1, 0, false, count, flat.toArray(), List.of());
  }
}
