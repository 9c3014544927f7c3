package io.tidemark.store.txn.sequence;

import static io.tidemark.store.txn.sequence.Leader.call;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Limits;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.Catalog;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.engine.View;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.window.WindowLimits;
import java.lang.reflect.InvocationHandler;
import java.util.List;
import org.junit.jupiter.api.Test;

class LargeReadsTest {
  private static final Table FILES = Table.of("files", Table.Layout.SMALL);
  private static final Versioned LARGEST = new Versioned(0, 0, new byte[Limits.VALUE_BYTES]);

  private int valuesRead;

  @Test
  void aRunThatReplacesTooManyLargeValuesFetchesOnlyOnePastItsLimit() {
    var app =
        new Leader.App(
            "files",
            List.of(FILES),
            List.of(new Procedure<>("clear", Integer.class, LargeReadsTest::clear)));
    var leader =
        new Leader(withLargestValues(), WindowLimits.defaults(), _ -> Catalog.of(List.of(app)));

    assertThat(leader.execute(call("clear", 200)).outcome)
        .isInstanceOfSatisfying(
            Outcome.Refused.class,
            refused -> assertThat(refused.error().code()).isEqualTo(ErrorCode.TOO_LARGE));
    assertThat(valuesRead).isEqualTo(65);
  }

  private static int clear(Transaction tx, int count) {
    for (long key = 0; key < count; key++) {
      tx.delete(FILES, Bytes.ofLong(key));
    }
    return count;
  }

  /** An engine in which every key of the table has the largest value. */
  private Engine withLargestValues() {
    var empty = new MemoryEngine();
    return Reflection.newProxy(
        Engine.class,
        (_, method, arguments) -> {
          Object result = method.invoke(empty, arguments);
          return result instanceof View view ? withLargestValues(view) : result;
        });
  }

  private View withLargestValues(View empty) {
    return Reflection.newProxy(
        View.class,
        (view, method, arguments) -> {
          if (method.getName().equals("get") && Space.of(FILES).contains((byte[]) arguments[0])) {
            valuesRead++;
            return LARGEST;
          }
          return method.isDefault()
              ? InvocationHandler.invokeDefault(view, method, arguments)
              : method.invoke(empty, arguments);
        });
  }
}
