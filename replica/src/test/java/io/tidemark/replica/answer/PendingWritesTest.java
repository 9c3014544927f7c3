package io.tidemark.replica.answer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.log.TermHistory;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.wire.OwnWrites;
import io.tidemark.wire.v1.ReadOptions;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.Wait;
import io.tidemark.wire.v1.WriteRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Term 1 has ended at 1.10, and the caller has no token. */
class PendingWritesTest implements PendingWrites.Keeper {
  private static final TxId APPLIED = new TxId(2, 20);
  private static final ReplicaStatus STATUS =
      new ReplicaStatus(
          2,
          "a",
          false,
          true,
          APPLIED,
          new TxId(2, 11),
          TermHistory.EMPTY.with(1, 1).with(2, 11),
          APPLIED,
          0);

  private final OwnWrites scope = new OwnWrites();
  private final PendingWrites writes =
      new PendingWrites(() -> STATUS, this::scopes, TxId.ZERO, this);

  /** A writer takes the pool's lock and then the scope's, so the other order is a deadlock. */
  private List<OwnWrites> scopes() {
    assertThat(Thread.holdsLock(scope)).as("the pool is asked under a scope's lock").isFalse();
    return List.of(scope);
  }

  @Test
  void aNoticeIsGivenWithoutWaitingForThePool() {
    writes.add(new TxId(1, 12));

    assertThatThrownBy(() -> writes.requireIn(APPLIED, ReadOptions.getDefaultInstance(), true))
        .isInstanceOfSatisfying(
            TidemarkException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.ROLLED_BACK));
  }

  @Test
  void aWriteThatCannotBeAnsweredAsPendingWaitsUntilThisNodesReadsShowIt() {
    var asked = WriteRequest.newBuilder().setWait(Wait.WAIT_PENDING).setAheadOfReads(true);

    assertThat(writes.withSafeWait(Request.newBuilder().setWrite(asked).build()).getWrite())
        .isEqualTo(WriteRequest.newBuilder().setWait(Wait.WAIT_COMMITTED).build());
  }

  @Override
  public boolean canKeep() {
    return false;
  }

  @Override
  public PendingWrites.Hold hold(TxId id) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void changed() {}

  @Override
  public void requireRemembered(boolean heard) {}
}
