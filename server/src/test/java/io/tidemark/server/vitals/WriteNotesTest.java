package io.tidemark.server.vitals;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.replica.flow.Delay;
import io.tidemark.replica.flow.Gate;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.Result;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.WriteNote;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WriteNotesTest {
  private static final Principal ALDER = new Principal("alder", Role.MEMBER);
  private static final Principal BIRCH = new Principal("birch", Role.MEMBER);
  private static final TidemarkException FULL =
      new TidemarkException(ErrorCode.OVERLOADED, "secret");
  private static final int BYTES = 8 * WriteNotes.PAGE_BYTES;

  private final WriteNotes notes = new WriteNotes(BYTES);

  @Test
  void onlyWritesThatDidNotGoWellAreKept() {
    settle("quick", 1, Result.NONE, TxStatus.COMMITTED, Delay.SLOW_NANOS - 1);
    settle("slow", 2, Result.NONE, TxStatus.COMMITTED, Delay.SLOW_NANOS);
    settle("declined", 3, new Result.Declined("no"), TxStatus.COMMITTED, 1);
    settle("undone", 4, new Result.Declined("no"), TxStatus.INVALID, 1);

    assertThat(of(ALDER, "quick")).isEmpty();
    assertThat(of(ALDER, "slow")).extracting(WriteNote::getWaitMicros).containsExactly(200_000L);
    assertThat(of(ALDER, "declined")).extracting(WriteNote::getDeclined).containsExactly(true);
    assertThat(of(ALDER, "undone")).extracting(WriteNote::getDeclined).containsExactly(false);
  }

  @Test
  void anIdFindsOnlyItsOwnTermAndTheSendersAskedFor() {
    settle("slow", 2, Result.NONE, TxStatus.COMMITTED, Delay.SLOW_NANOS);

    assertThat(notes.of(Wire.version(new TxId(1, 2)), _ -> true)).isEqualTo(of(ALDER, "slow"));
    assertThat(notes.of(Wire.version(new TxId(2, 2)), _ -> true)).isEmpty();
    assertThat(notes.of(Wire.version(new TxId(1, 2)), BIRCH::equals)).isEmpty();
  }

  @Test
  void aNoteHasNoArgumentResultOrMessage() {
    settle("a", 1, new Result.Returned(Bytes.utf8("secret")), TxStatus.COMMITTED, Delay.SLOW_NANOS);
    notes.failed(request("a"), FULL, 5000, new Delay(3000, 0, 0, Gate.CREDIT));

    assertThat(of(ALDER, "a")).hasSize(2).asString().doesNotContain("secret");
    assertThat(of(ALDER, "a").getLast().getGate()).isEqualTo("credit");
  }

  @Test
  void aFloodStaysWithinTheBoundAndPushesOutOnlyItsSendersNotes() {
    notes.turnedAway(BIRCH, ByteString.copyFromUtf8("rent"), FULL);
    IntStream.range(0, 10_000).forEach(i -> notes.failed(request("r" + i), FULL, 0, null));

    assertThat(of(BIRCH, "rent")).hasSize(1);
    assertThat(of(ALDER, "r9999")).hasSize(1);
    assertThat(IntStream.range(0, 10_000).filter(i -> !of(ALDER, "r" + i).isEmpty()).count())
        .isBetween(BYTES / 100L, BYTES / 30L);
  }

  @Test
  void moreSendersThanPagesAndHugeIdsDoNoHarm() {
    for (int i = 0; i < 100; i++) {
      notes.turnedAway(new Principal("b" + i, Role.MEMBER), ByteString.copyFromUtf8("x"), FULL);
    }
    assertThat(notes.of(ByteString.copyFromUtf8("x"), _ -> true)).hasSize(8);

    notes.turnedAway(ALDER, ByteString.copyFrom(new byte[1 << 20]), FULL);
    IntStream.range(0, 20).forEach(i -> notes.failed(request("again"), FULL, i * 1000L, null));
    assertThat(of(ALDER, "again")).hasSize(WriteNotes.MOST_FOUND);
    assertThat(of(ALDER, "again").getLast().getWaitMicros()).isEqualTo(19);
  }

  private void settle(String id, long seqno, Result result, TxStatus status, long waitNanos) {
    var outcome = new Outcome.Applied(new TxId(1, seqno), result, false);
    notes.settled(request(id), outcome, status, waitNanos, null);
  }

  private static Request request(String id) {
    return new Request(ALDER, Bytes.utf8(id), 0, new Operation.Call("p", Bytes.utf8("secret")));
  }

  private List<WriteNote> of(Principal sender, String id) {
    return notes.of(ByteString.copyFromUtf8(id), sender::equals);
  }
}
