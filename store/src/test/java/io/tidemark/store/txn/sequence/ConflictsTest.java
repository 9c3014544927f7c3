package io.tidemark.store.txn.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.txn.Mutation;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.audit.Act;
import io.tidemark.store.window.WindowLimits;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A client transaction takes effect if nothing that it read has changed, whatever ran near it. */
class ConflictsTest {
  private static final String SEATS = "seats";
  private static final Bytes SEAT = Bytes.utf8("a");
  private static final Bytes OTHER = Bytes.utf8("b");

  private final Leader leader = new Leader(new WindowLimits(1000, 1 << 20, 64));

  @Test
  void ofTwoNodesThatWriteTheRowOfOneActTheFirstWins() {
    String trail = Act.TABLE.name();
    var first = leader.prepare(Operation.ServerWrite.of(trail, Map.of("a", "{\"n\":1}")));
    var second =
        leader.prepare(Operation.ServerWrite.of(trail, Map.of("a", "{\"n\":2}", "b", "{}")));
    leader.sequencer.submitAll(List.of(first, second));
    leader.finishReruns();
    var third = leader.execute(Operation.ServerWrite.of(trail, Map.of("a", "{\"n\":3}")));

    assertThat(List.of(first.token(), second.token(), third))
        .allMatch(reply -> reply.outcome instanceof Outcome.Applied);
    assertThat(leader.get(Act.TABLE, SEAT)).isEqualTo(Bytes.utf8("{\"n\":1}"));
    assertThat(leader.get(Act.TABLE, OTHER)).isEqualTo(Bytes.utf8("{}"));
  }

  @Test
  void aRewriteThatWasOnlyPredictedIsNoConflict() {
    TxId taken = leader.execute(takeIfUnchanged(SEAT, null)).applied().id();
    var rewriter = leader.prepare(takeIfUnchanged(OTHER, null));
    var reader = leader.prepare(takeIfUnchanged(SEAT, taken));
    // A change of a setting makes both run again, and in a row.
    leader.execute(
        new Operation.ServerWrite(List.of(new Mutation.Put(Table.REVOKED.name(), OTHER, OTHER))));
    leader.sequencer.submitAll(List.of(rewriter, reader));
    leader.sequencer.flush(leader.nanos);
    var rerun = leader.reruns.removeFirst();
    rerun.run();
    assertThat(rerun.runs()).hasSize(2);

    // The rerun's hold on its keys lapses, and the rewriter loses to a third write.
    leader.nanos += Duration.ofMillis(500).toNanos();
    leader.sequencer.flush(leader.nanos);
    leader.execute(blindly(new Mutation.Put(SEATS, OTHER, OTHER)));
    leader.sequencer.resume(rerun);
    leader.finishReruns();

    assertThat(rewriter.token().outcome).isInstanceOf(Outcome.Refused.class);
    assertThat(reader.token().outcome).isInstanceOf(Outcome.Applied.class);
  }

  @Test
  void aDeleteOfAnAbsentKeyThatWasBothReadAndScannedIsNoConflict() {
    var reader =
        leader.prepare(
            new Operation.Commit(
                List.of(new Operation.Read(SEATS, SEAT, null)),
                List.of(new Operation.Range(SEATS, KeyRange.ALL)),
                List.of(new Mutation.Put(SEATS, OTHER, OTHER))));
    leader.execute(blindly(new Mutation.Delete(SEATS, SEAT)));

    leader.submit(reader);
    leader.finishReruns();

    assertThat(reader.token().outcome).isInstanceOf(Outcome.Applied.class);
  }

  /** Writes {@link #SEAT}, always with the same value. */
  private static Operation takeIfUnchanged(Bytes key, TxId version) {
    return new Operation.Commit(
        List.of(new Operation.Read(SEATS, key, version)),
        List.of(),
        List.of(new Mutation.Put(SEATS, SEAT, Bytes.utf8("taken"))));
  }

  private static Operation blindly(Mutation mutation) {
    return new Operation.Commit(List.of(), List.of(), List.of(mutation));
  }
}
