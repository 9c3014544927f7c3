package io.tidemark.store.txn.sequence;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.RecordIndex;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Catalog;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.os.HeapShortage;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.TransactionOptions;
import io.tidemark.store.txn.execute.Preparer;
import io.tidemark.store.window.WindowLimits;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class UnindexedQueryTest {
  private static final Table SALES = Table.of("sales", Table.Layout.RECORD);

  private record FailingQuery(Error failure) implements Application {
    @Override
    public String name() {
      return "tills";
    }

    @Override
    public List<Table> tables() {
      return List.of(SALES);
    }

    @Override
    public List<Procedure<?>> procedures() {
      return List.of(
          Procedure.query(
              "tills.takings",
              String.class,
              (tx, _) -> {
                var _ = tx.recordIndex(SALES);
                throw failure;
              }));
    }
  }

  private record NoIndex(boolean isComing) implements TransactionOptions.IndexFinder {
    @Override
    public @Nullable RecordIndex viewOf(Application application, Snapshot version) {
      return null;
    }

    @Override
    public boolean isBuilding(Application application) {
      return isComing;
    }
  }

  @Test
  void aQueryThatFindsTheHeapFullMayBeAskedAgainOnlyWhileItsIndexIsBeingBuilt() {
    assertThat(refusal(new OutOfMemoryError(), true)).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(refusal(new OutOfMemoryError(), false)).isEqualTo(ErrorCode.PROCEDURE_FAILED);
    assertThat(refusal(new AssertionError(), true)).isEqualTo(ErrorCode.PROCEDURE_FAILED);
  }

  @Test
  void aQueryMayBeAskedAgainIfOtherWorkHasFilledTheHeap() {
    assertThat(refusal(new HeapShortage(), false)).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(refusal(new AssertionError(new HeapShortage()), false))
        .isEqualTo(ErrorCode.UNAVAILABLE);
  }

  private static ErrorCode refusal(Error failure, boolean isBuilding) {
    var preparer =
        new Preparer(
            Catalog.of(List.of(new FailingQuery(failure))),
            TransactionOptions.DEFAULT.withRecordIndexes(new NoIndex(isBuilding)));
    var caller = new Principal("auditor", Role.AUDITOR);
    var call = new Operation.Call("tills.takings", Bytes.utf8("\"till\""));
    try (Snapshot snapshot = new Store(new MemoryEngine(), WindowLimits.defaults()).snapshot()) {
      return catchThrowableOfType(
              TidemarkException.class, () -> preparer.query(snapshot, snapshot, caller, call))
          .code();
    }
  }
}
