package io.tidemark.store.txn.sequence;

import static io.tidemark.store.txn.sequence.Leader.call;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.txn.Mutation;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.execute.WriteCodec;
import io.tidemark.store.window.WindowLimits;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client's write goes by the rights at its place in the log, whichever node took it. */
class ClientRightsTest {
  private static final Principal NORTH = new Principal("north", Role.MEMBER);
  private static final String SERIAL = "4eb3";
  private static final Table GRANTS = Table.of("grants", Table.Layout.SMALL);
  private static final Bytes KEY = Bytes.utf8("north");
  private static final Request PEEK = Request.of(NORTH, call("peek", 0)).certified(SERIAL);

  private final Leader leader =
      new Leader(
          WindowLimits.defaults(),
          new Leader.App(
              "grants",
              List.of(GRANTS),
              List.of(
                  new Procedure<>("peek", Long.class, (tx, _) -> isGranted(tx)),
                  new Procedure<>(
                      "grant",
                      Long.class,
                      (tx, _) -> {
                        tx.put(GRANTS, KEY, KEY);
                        return isGranted(tx);
                      }))));

  @ParameterizedTest
  @ValueSource(strings = {SERIAL, "name/north"})
  void aRunThatMissedTheRevocationOfItsCallerIsRefused(String key) {
    revoke("77"); // A shipped run needs a version of this term.
    var early = leader.prepare(PEEK);
    Request shipped = leader.ship(PEEK);
    var flat = new ByteWriter(16);
    WriteCodec.putRequest(PEEK, flat);
    revoke(key);

    Leader.Reply own = leader.submit(early);
    leader.finishReruns();
    assertRefused(own, ErrorCode.FORBIDDEN);
    assertThat(shipped.operation()).isInstanceOf(Operation.Shipped.class);
    assertRefused(leader.execute(shipped), ErrorCode.FORBIDDEN);
    assertRefused(
        leader.execute(WriteCodec.get(new ByteReader(flat.toArray()))), ErrorCode.FORBIDDEN);
  }

  @Test
  void anotherCertificateOfThatNameStillWrites() {
    revoke("77");
    assertThat(result(PEEK)).isEqualTo("false");
  }

  @Test
  void aGrantCountsInACallOnlyOnceItIsCommitted() {
    leader.execute(call("grant", 0));
    assertRefused(leader.execute(PEEK), ErrorCode.UNAVAILABLE);

    leader.store.commit(leader.store.head());
    assertThat(result(PEEK)).isEqualTo("true");
  }

  @Test
  void aCallSeesTheRightsThatItHasWrittenItself() {
    assertThat(result(Request.of(NORTH, call("grant", 0)).certified(SERIAL))).isEqualTo("true");
  }

  private static boolean isGranted(Transaction tx) {
    return tx.rights().get(GRANTS, KEY) != null;
  }

  private void revoke(String key) {
    var row = new Mutation.Put(Table.REVOKED.name(), Bytes.utf8(key), Bytes.EMPTY);
    leader.execute(new Operation.ServerWrite(List.of(row)));
    leader.store.commit(leader.store.head());
  }

  private String result(Request request) {
    return leader.execute(request).applied().result().json().asUtf8();
  }

  private static void assertRefused(Leader.Reply reply, ErrorCode code) {
    assertThat(reply.outcome)
        .isInstanceOfSatisfying(
            Outcome.Refused.class, refused -> assertThat(refused.error().code()).isEqualTo(code));
  }
}
