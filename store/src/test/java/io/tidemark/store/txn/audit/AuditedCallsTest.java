package io.tidemark.store.txn.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.store.txn.Mutation;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class AuditedCallsTest {
  @Test
  void theDetailsOfALargeWriteHaveEveryKeyAndBeginWithEveryTable() {
    var writes = new ArrayList<Mutation>();
    for (int i = 0; i < 1000; i++) {
      writes.add(new Mutation.Put("notes", Bytes.utf8("north/" + i), Bytes.EMPTY));
    }
    writes.add(new Mutation.Put("limits", Bytes.utf8("south/last"), Bytes.EMPTY));

    assertThat(AuditedCalls.keysOf(writes).asUtf8())
        .startsWith("{\"count\":1001,\"tables\":[\"limits\",\"notes\"]")
        .contains("south/last");
  }
}
