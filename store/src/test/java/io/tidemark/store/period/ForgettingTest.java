package io.tidemark.store.period;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.store.Snapshot;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.embedded.EmbeddedStore;
import io.tidemark.store.txn.Mutation;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ForgettingTest {
  private static final Principal ANN = new Principal("ann", Role.MEMBER);
  private static final Principal ANNA = new Principal("anna", Role.MEMBER);

  private final EmbeddedStore store = EmbeddedStore.inMemory(new Forgetting());
  private final PeriodKeeper keeper = new PeriodKeeper(Duration.ofDays(1), Duration.ofDays(1));
  private long nowMillis = System.currentTimeMillis() - Duration.ofMinutes(61).toMillis();

  @Test
  void fromTheNextSealOnlyThatIdentityIsRefusedUndatedIds() {
    var kept = send(ANNA, "paid");
    forget(false);
    store.execute(Request.of(EmbeddedStore.OWNER, dueSeal()));
    store.commit();

    assertThatThrownBy(() -> send(ANN, "new")).hasMessageContaining("forgotten");
    assertThat(send(ANN, "2200-01-01/new").duplicate()).isFalse();
    assertThat(send(ANNA, "paid").id()).isEqualTo(kept.id());
    assertThatThrownBy(() -> forget(true)).hasMessageContaining("already");
  }

  @Test
  void anUndoHoldsEvenIfTheSealWasPreparedBeforeIt() {
    forget(false);
    Operation seal = dueSeal();
    forget(true);
    store.execute(Request.of(EmbeddedStore.OWNER, seal));

    assertThat(Horizon.decode(store.get(Horizon.TABLE, Horizon.KEY)).forgotten()).isEmpty();
  }

  @CanIgnoreReturnValue
  private Outcome.Applied send(Principal caller, String id) {
    var put = new Mutation.Put("plain", Bytes.utf8(caller.name() + "/key"), Bytes.EMPTY);
    var commit = new Operation.Commit(List.of(), List.of(), List.of(put));
    return store.execute(new Request(caller, Bytes.utf8(id), 0, commit));
  }

  private void forget(boolean undo) {
    Bytes arguments = Json.write(new Forgetting.Arguments(ANN.name(), undo));
    store.execute(
        Request.of(EmbeddedStore.OWNER, new Operation.Call(Forgetting.PROCEDURE, arguments)));
  }

  private Operation dueSeal() {
    try (Snapshot head = store.snapshot()) {
      assertThat(keeper.seal(head, new PeriodKeeper.Facts(nowMillis, 0, false))).isNull();
      nowMillis += Duration.ofMinutes(61).toMillis();
      return keeper.seal(head, new PeriodKeeper.Facts(nowMillis, 0, false));
    }
  }
}
