package io.tidemark.store.txn.sequence;

import static io.tidemark.store.txn.sequence.Leader.ADMIN;
import static io.tidemark.store.txn.sequence.Leader.call;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.Snapshot;
import io.tidemark.store.data.Space;
import io.tidemark.store.txn.Mutation;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.execute.Prepared;
import io.tidemark.store.txn.execute.Preparer;
import io.tidemark.store.window.WindowLimits;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Reads of settings are not recorded, and are serializable all the same. */
class SettingsTest {
  private static final Table RATES = Table.settings("rates");
  private static final Bytes KEY = Bytes.utf8("rate");
  private static final Leader.App APP =
      new Leader.App(
          "rates",
          List.of(RATES),
          List.of(
              new Procedure<>("get", Long.class, (tx, _) -> rate(tx)),
              new Procedure<>("revoked", String.class, Transaction::isRevoked),
              new Procedure<>(
                  "set",
                  Long.class,
                  (tx, rate) -> {
                    tx.put(RATES, KEY, Bytes.ofLong(rate));
                    return rate(tx);
                  })));

  private final Leader leader = new Leader(new WindowLimits(100, 1 << 30, 2), APP);

  private static long rate(Transaction tx) {
    Bytes rate = tx.get(RATES, KEY);
    return rate == null ? 0 : rate.asLong();
  }

  private static String result(Leader.Reply reply) {
    return reply.applied().result().json().asUtf8();
  }

  private String finish(Prepared<Leader.Reply> run) {
    Leader.Reply reply = leader.submit(run);
    leader.finishReruns();
    return result(reply);
  }

  @Test
  void aRunThatReadAnOldSettingRunsAgain() {
    var early = leader.prepare(call("get", 0));
    assertThat(early.keys()).isZero();
    assertThat(result(leader.execute(call("set", 7)))).isEqualTo("7");
    assertThat(finish(early)).isEqualTo("7");
  }

  @Test
  void aRunThatMissedARevocationRunsAgain() {
    var early = leader.prepare(call("revoked", "north"));
    var row = new Mutation.Put(Table.REVOKED.name(), Bytes.utf8("name/north"), Bytes.EMPTY);
    leader.execute(new Operation.ServerWrite(List.of(row)));
    assertThat(finish(early)).isEqualTo("true");
    assertThat(result(leader.execute(call("revoked", "south")))).isEqualTo("false");
  }

  @Test
  void aTableThatWasFoundEmptyShowsItsFirstRowToTheWriterToLaterRunsAndToThoseUnderWay() {
    for (int i = 0; i < 40; i++) {
      assertThat(result(leader.execute(call("revoked", "bank-" + i)))).isEqualTo("false");
    }
    try (Snapshot snapshot = leader.store.snapshot()) {
      assertThat(snapshot.hasNoSettingsIn(Space.of(Table.REVOKED))).isTrue();
    }
    var early = leader.prepare(call("revoked", "north"));
    List<Boolean> seenByWriter = new ArrayList<>();

    leader.execute(
        new Operation.Inline(
            tx -> {
              tx.put(Table.REVOKED, Bytes.utf8("name/north"), Bytes.EMPTY);
              seenByWriter.add(tx.isRevoked("north"));
            }));

    assertThat(seenByWriter).containsExactly(true);
    assertThat(finish(early)).isEqualTo("true");
    for (int i = 0; i < 40; i++) {
      assertThat(result(leader.execute(call("revoked", "bank-" + i)))).isEqualTo("false");
    }
    assertThat(result(leader.execute(call("revoked", "north")))).isEqualTo("true");
  }

  @Test
  void aFollowersRunOnAnOldSettingDoesNotCount() {
    leader.execute(call("set", 1));
    Request shipped = leader.ship(Request.of(ADMIN, call("get", 0)));
    assertThat(result(leader.execute(shipped))).isEqualTo("1");
    leader.execute(call("set", 2));
    assertThat(leader.execute(shipped).outcome).isEqualTo(Preparer.RUN_IT_HERE);
  }

  @Test
  void aSettingThatWasRolledBackIsForgotten() {
    TxId kept = leader.execute(call("set", 1)).applied().id();
    leader.execute(call("set", 2));
    assertThat(result(leader.execute(call("get", 0)))).isEqualTo("2");
    leader.newTerm(kept);
    assertThat(result(leader.execute(call("get", 0)))).isEqualTo("1");
  }
}
