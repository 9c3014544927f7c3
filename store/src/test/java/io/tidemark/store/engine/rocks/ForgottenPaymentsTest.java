package io.tidemark.store.engine.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.data.RequestKeys;
import io.tidemark.store.data.RequestRow;
import io.tidemark.store.data.Space;
import io.tidemark.store.embedded.EmbeddedStore;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.View;
import io.tidemark.store.history.History;
import io.tidemark.store.history.StateDigest;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The resend of a payment that release 0.1.0 forgot is refused, with no stated time too. */
class ForgottenPaymentsTest {
  private static final Table PAYMENTS = Table.of("l.pa", Table.Layout.APPEND);
  private static final Table NETTINGS = Table.of("l.ne", Table.Layout.APPEND);
  private static final Operation NOTHING = new Operation.Inline(_ -> {});
  private static final long FLOOR = System.currentTimeMillis() - Duration.ofDays(2).toMillis();

  @TempDir Path folder;

  @Test
  void aFolderOfTheFirstReleaseRefusesThemAndTakesNewIds() {
    TxId paid;
    try (var store = EmbeddedStore.open(folder, PAYMENTS, NETTINGS)) {
      paid =
          store.update(
              tx -> {
                tx.put(PAYMENTS, key("north/south/", 1, "", "rent/1"), Bytes.EMPTY);
                tx.put(PAYMENTS, key("north/south/", 2, "south", "capture"), Bytes.EMPTY);
                tx.put(PAYMENTS, Bytes.utf8("not the ledger's"), Bytes.EMPTY);
                tx.put(NETTINGS, key("house/", 3, "", "net"), Bytes.EMPTY);
                tx.put(NETTINGS, key("north/", 3, "house", "net"), Bytes.EMPTY);
              });
      store.commit();
    }
    try (var engine = RocksEngine.open(folder, EngineOptions.DEFAULT)) {
      engine.raiseRequestFloor(FLOOR);
    }

    for (int start = 0; start < 2; start++) {
      try (var store = EmbeddedStore.open(folder, PAYMENTS, NETTINGS)) {
        for (Request resend :
            List.of(
                request("north", "rent/1", NOTHING),
                request("south", "capture", NOTHING),
                request("house", "net", NOTHING),
                request("north", "rent/1", new Operation.Cancel()))) {
          var refusal = catchThrowableOfType(TidemarkException.class, () -> store.execute(resend));
          assertThat(refusal).isNotNull();
          assertThat(refusal.code()).isEqualTo(ErrorCode.REQUEST_EXPIRED);
          assertThat(refusal.version()).contains(paid);
        }
        store.finishUpgrade();
        for (Request fresh :
            List.of(
                request("north", "rent/2", NOTHING),
                request("south", "rent/1", NOTHING),
                request("north", "capture", NOTHING),
                request("north", "net", NOTHING))) {
          assertThat(store.execute(fresh).duplicate()).isEqualTo(start > 0);
        }
        store.commit();
      }
    }
  }

  @Test
  void aRestoredStateHasEveryIdBackAndKeepsTheOutcomesThatItHad() {
    int ids = 15_000;
    var position = new TxId(1, 2L * ids);
    Bytes kept = Bytes.utf8("an outcome");
    List<Row> rows = new ArrayList<>();
    rows.add(new Row(Bytes.wrap(RequestKeys.frozen("north", Bytes.utf8("0"))), kept, position));
    for (int at = 0; at < 2 * ids; at++) { // That release let an ID be used again.
      Bytes key = key("north/south/", at, "", Integer.toString(at % ids));
      rows.add(new Row(Bytes.wrap(Space.of(PAYMENTS).key(key)), Bytes.EMPTY, new TxId(1, at + 1)));
    }

    try (var engine = RocksEngine.open(folder, EngineOptions.DEFAULT)) {
      engine.load(rows);
      engine.raiseRequestFloor(FLOOR);
      engine.finishLoad(position);

      try (View view = engine.view()) {
        var found =
            IntStream.range(0, ids)
                .mapToObj(id -> view.get(RequestKeys.frozen("north", Bytes.utf8("" + id))))
                .toList();
        assertThat(found).doesNotContainNull();
        assertThat(found.getFirst().bytes()).isEqualTo(kept);
        assertThat(found.subList(1, ids))
            .allMatch(row -> row.bytes().equals(RequestRow.FORGOTTEN.value()));
      }
      assertThat(engine.state().lacksForgottenPayments()).isFalse();
    }
  }

  @Test
  void aReplicaThatNeverSweptComparesEqualToOneThatDid() {
    assertReplicasAgree(1 << 20);
  }

  /** A whole digest, as {@code GET /v1/digest} gives, leaves out the request IDs of 0.1.0 too. */
  @Test
  void aReplicaThatNeverSweptHasTheSameWholeDigestAsOneThatDid() {
    assertReplicasAgree(Long.MAX_VALUE);
  }

  private void assertReplicasAgree(long partBytes) {
    StateDigest swept = digestOfOnePayment("swept", FLOOR, false, partBytes);

    assertThat(digestOfOnePayment("sweeping", FLOOR - 1, true, partBytes)).isEqualTo(swept);
    assertThat(digestOfOnePayment("unswept", 0, true, partBytes))
        .as("with no floor")
        .isEqualTo(swept);
  }

  private StateDigest digestOfOnePayment(
      String replica, long floor, boolean keepsItsId, long partBytes) {
    var paid = new TxId(1, 1);
    List<Row> rows = new ArrayList<>();
    if (keepsItsId) {
      byte[] id = RequestKeys.frozen("north", Bytes.utf8("rent"));
      rows.add(new Row(Bytes.wrap(id), Bytes.utf8("an outcome"), paid));
    }
    byte[] payment = Space.of(PAYMENTS).key(key("north/south/", 1, "", "rent"));
    rows.add(new Row(Bytes.wrap(payment), Bytes.EMPTY, paid));
    try (var engine = RocksEngine.open(folder.resolve(replica), EngineOptions.DEFAULT)) {
      engine.load(rows);
      engine.raiseRequestFloor(floor);
      engine.finishLoad(paid);
      return new History(engine)
          .digest("auditor", paid, Bytes.EMPTY, partBytes, () -> false)
          .digest();
    }
  }

  /** Its time holds a slash, as any byte may be. */
  private static Bytes key(String owner, int at, String sender, String id) {
    return Bytes.utf8(owner)
        .concat(Bytes.ofLong((long) '/' << 32 | at).slice(2, 8))
        .concat(Bytes.utf8(sender + '/' + id));
  }

  private static Request request(String sender, String id, Operation operation) {
    return new Request(new Principal(sender, Role.MEMBER), Bytes.utf8(id), 0, operation);
  }
}
