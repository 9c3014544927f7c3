package io.tidemark.store.txn.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.Row;
import io.tidemark.api.procedure.Decline;
import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.audit.Act;
import io.tidemark.store.txn.audit.PackedCall;
import io.tidemark.store.window.WindowLimits;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The audit trail gives a call's arguments back whole, whatever it shares with the record. */
class PackedActsTest {
  private static final Table PAID = Table.of("paid", Table.Layout.RECORD);
  private static final Table NOTED = Table.of("noted", Table.Layout.RECORD);
  private static final Table PLAIN = Table.of("plain", Table.Layout.LARGE);
  private static final Principal OLGA = new Principal("olga", Role.OPERATOR);
  private static final String SERIAL = "a0f3e";

  private final Random random = new Random(1);
  private BiConsumer<Transaction, Bytes> body = (_, _) -> {};
  private final Leader leader =
      new Leader(
          new WindowLimits(10_000, 1 << 30, 1 << 10),
          new Leader.App(
              "bank",
              List.of(PAID, NOTED, PLAIN),
              List.of(
                  new Procedure<>("pay", String.class, this::pay),
                  new Procedure<>("undone", String.class, PackedActsTest::undone))));

  @Test
  void aMessageThatTheRecordHasIsNotStoredAgain() {
    body = (tx, text) -> tx.append(PAID, Bytes.utf8("ann/"), Bytes.utf8("to bob: ").concat(text));

    assertThat(callAndCheck(text(2_000), false).value().length()).isLessThan(50);
  }

  @Test
  void textThatIsOnlyInARowWhichMayChangeStaysInTheTrail() {
    body = (tx, text) -> tx.put(PLAIN, Bytes.utf8("ann/1"), text);

    assertThat(callAndCheck(text(2_000), false).value().length()).isGreaterThan(2_000);
  }

  @Test
  void anyMixOfRowsGivesTheArgumentsBack() {
    body =
        (tx, text) -> {
          for (int rows = random.nextInt(12); rows >= 0; rows--) {
            appendPartOf(text, tx);
          }
        };
    int shorter = 0;
    for (int call = 0; call < 1_000; call++) {
      String text = text(random.nextInt(random.nextBoolean() ? 400 : 6_000));
      shorter += callAndCheck(text, random.nextBoolean()).value().length() < text.length() ? 1 : 0;
    }
    assertThat(shorter).isGreaterThan(500);
  }

  private void appendPartOf(Bytes text, Transaction tx) {
    int from = random.nextInt(text.length() / 2 + 1);
    Bytes part = text.slice(from, from + random.nextInt(text.length() - from + 1));
    Table table = random.nextBoolean() ? PAID : NOTED;
    Bytes owner = Bytes.utf8("bank" + random.nextInt(3) + "/");
    int kind = random.nextInt(4);
    if (kind == 0 && part.length() >= LedgerTime.DATE_BYTES) {
      int offset = random.nextInt(part.length() - LedgerTime.DATE_BYTES + 1);
      tx.appendDated(table, owner, part, offset);
    } else if (kind == 1) {
      var _ = tx.attempt("undone", text.asUtf8());
      tx.append(table, owner, part);
    } else {
      tx.append(table, owner, part);
    }
  }

  /** Makes the call, and returns its row of the trail as it is stored. */
  private Row callAndCheck(String text, boolean onAFollower) {
    leader.millis++;
    Bytes arguments = Json.write(text);
    Request request = Request.of(OLGA, new Operation.Call("pay", arguments)).certified(SERIAL);
    assertThat(leader.execute(onAFollower ? leader.ship(request) : request).outcome)
        .isInstanceOf(Outcome.Applied.class);
    Instant at = Instant.ofEpochMilli(leader.millis);
    try (var state = leader.store.snapshot()) {
      Row stored = state.scan(Act.TABLE, KeyRange.prefix(Bytes.utf8(Act.keyPrefix(at))), 2).get(0);
      Row shown =
          PackedCall.toJson(
              stored, (table, key) -> state.get(Table.of(table, Table.Layout.RECORD), key));
      assertThat(shown.value())
          .isEqualTo(Json.write(Act.of(at, OLGA, SERIAL, null, "pay", arguments)));
      return stored;
    }
  }

  /** Some of it repeats, and some of its characters take several bytes. */
  private String text(int length) {
    var text = new StringBuilder();
    while (text.length() < length) {
      switch (random.nextInt(200)) {
        case 0 -> text.append("Settlement of invoice ".repeat(3));
        case 1 -> text.append("Zürich €");
        default -> text.append((char) ('a' + random.nextInt(26)));
      }
    }
    return text.toString();
  }

  private @Nullable Object pay(Transaction tx, String text) {
    body.accept(tx, Bytes.utf8(text));
    return null;
  }

  private static Object undone(Transaction tx, String text) {
    tx.append(PAID, Bytes.utf8("bank0/"), Bytes.utf8("undone " + text));
    tx.append(NOTED, Bytes.utf8("bank1/"), Bytes.utf8("undone " + text));
    throw new Decline("no");
  }
}
