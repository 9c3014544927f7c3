package io.tidemark.server.front.operation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OwnWriteTest {
  /** From a revocation, UNKNOWN with an ID means that it is in force but not yet archived. */
  @Test
  void aWriteThatMayStillBeUndoneIsUnknownWithoutAnId() {
    var request =
        Request.of(new Principal("root", Role.ADMIN), new Operation.ServerWrite(List.of()));
    var write = new OwnWrite(request, new CompletableFuture<>());

    write.unknown(TidemarkException.about(ErrorCode.UNKNOWN, new TxId(2, 9), "cut off"));

    assertThat(write.committed().exceptionNow())
        .isInstanceOfSatisfying(
            TidemarkException.class,
            error -> {
              assertThat(error.code()).isEqualTo(ErrorCode.UNKNOWN);
              assertThat(error.version()).isEmpty();
            });
  }
}
