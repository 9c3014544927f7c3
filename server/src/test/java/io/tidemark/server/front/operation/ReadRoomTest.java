package io.tidemark.server.front.operation;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Limits;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.server.front.admission.ReadingAccount;
import io.tidemark.server.front.request.Caller;
import io.tidemark.server.front.request.ReplyChannel;
import io.tidemark.store.data.TxBatch;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.ScanRequest;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads for a client that has left too many replies untaken. */
class ReadRoomTest {

  /** Other threads' pages take the room just after this read has seen it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aLongReadWaitsForRoomAndIsNotRefusedOnceItHasSeenSome(int lookWithRoom) {
    assertThatCode(() -> scan(Limits.PAGE_ROWS, look -> look == lookWithRoom))
        .doesNotThrowAnyException();
  }

  @Test
  void aShortReadDoesNotWait() {
    assertThatThrownBy(() -> scan(1, look -> look > 2)).hasMessageContaining("more replies");
  }

  @SuppressWarnings("NullAway") // A scan posts nothing to a mailbox.
  private static void scan(int limit, IntPredicate hasRoomAtLook) {
    var node = StillNode.after(TxBatch.empty(StillNode.HEAD));
    try (var reading = new ReadingAccount()) {
      var admin = new Principal("admin", Role.ADMIN);
      var looks = new AtomicInteger();
      var origin =
          new ReplyChannel(new Caller(admin, "01", Long.MAX_VALUE, reading.account()), null) {
            @Override
            public void reply(Reply reply) {}

            @Override
            public boolean isBackedUp() {
              return !hasRoomAtLook.test(looks.getAndIncrement());
            }
          };
      var request = ScanRequest.newBuilder().setLimit(limit);
      request.getRangeBuilder().setTable("rows");
      new Reads(node.sources(), node.versions()).scan(origin, request.build()).join();
    }
  }
}
