package io.tidemark.store.txn.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.os.ContextLoader;
import io.tidemark.store.os.StackRoom;
import io.tidemark.store.txn.Request;
import io.tidemark.store.window.WindowLimits;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Only the program's own code, on a node's executor, may reach the store with little stack. */
class StackChecksTest {
  private static final Table ROWS = Table.of("rows", Table.Layout.SMALL);

  /** Well within the room that is asked for, and well beyond what frames differ by. */
  private static final int FURTHER_CALLS = 100;

  private boolean wasStopped;

  private record Jar(String name, List<Table> tables, List<Procedure<?>> procedures)
      implements Application, ContextLoader.Owner {
    @Override
    public ClassLoader loader() {
      return Jar.class.getClassLoader();
    }
  }

  private final Leader leader =
      new Leader(
          WindowLimits.defaults(),
          new Leader.App(
              "own",
              List.of(ROWS),
              List.of(
                  new Procedure<>("own.dive", Integer.class, this::dive),
                  new Procedure<>("own.call", Integer.class, (tx, n) -> tx.call("jar.dive", n)))),
          new Jar(
              "jar", List.of(), List.of(new Procedure<>("jar.dive", Integer.class, this::dive))));

  @Test
  void aJarsProcedureIsStopped() {
    var _ = leader.ship(call("jar.dive"));
    assertThat(wasStopped).isTrue();
  }

  @Test
  void aJarsProcedureIsStoppedWhenTheProgramsOwnCallsIt() {
    var _ = leader.ship(call("own.call"));
    assertThat(wasStopped).isTrue();
  }

  @Test
  void aProcedureOnTheClassPathIsStoppedUnlessAnExecutorProposesIt() {
    var _ = leader.prepare(call("own.dive"));
    assertThat(wasStopped).isTrue();

    wasStopped = false;
    var _ = leader.ship(call("own.dive"));
    assertThat(wasStopped).isFalse();
  }

  private static Request call(String procedure) {
    return Request.of(Leader.ADMIN, Leader.call(procedure, FURTHER_CALLS));
  }

  private Object dive(Transaction tx, int further) {
    var _ = tx.hasWritten(ROWS, Bytes.EMPTY); // Loads its classes.
    descend(tx, further);
    return true;
  }

  private void descend(Transaction tx, int further) {
    if (further > 0) {
      descend(tx, further < FURTHER_CALLS || lacksRoom() ? further - 1 : further);
      return;
    }
    try {
      var _ = tx.hasWritten(ROWS, Bytes.EMPTY);
    } catch (StackOverflowError _) {
      wasStopped = true;
    }
  }

  private static boolean lacksRoom() {
    try {
      StackRoom.READ.require();
      return false;
    } catch (StackOverflowError _) {
      return true;
    }
  }
}
