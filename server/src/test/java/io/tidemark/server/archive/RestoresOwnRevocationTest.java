package io.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.replica.answer.Revocations;
import io.tidemark.store.txn.Mutation;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RestoresOwnRevocationTest {
  @Test
  void anAdministratorCannotBeTakenForARestoreByName() {
    var namesake = new Principal(Revocations.BY_RESTORE, Role.ADMIN);
    var row = (Mutation.Put) Revocations.rowOf("5e551014", namesake);

    assertThat(Archive.isARestoresOwn(Map.entry(row.key(), row.value()))).isFalse();
  }
}
