package io.tidemark.replica.propose;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.log.TermHistory;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.store.Catalog;
import io.tidemark.store.Store;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.engine.View;
import io.tidemark.store.os.RunMeter;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.RunClock;
import io.tidemark.store.txn.TransactionOptions;
import io.tidemark.store.txn.execute.Preparer;
import io.tidemark.store.txn.time.RunningClock;
import io.tidemark.store.window.WindowLimits;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Whom a run that is past its time limit is blamed on. */
class WatchdogTest {
  private static final Table ROWS = Table.of("rows", Table.Layout.LARGE);
  private static final Principal ADMIN = new Principal("root", Role.ADMIN);

  private long nanos;
  private Duration eachRead = Duration.ZERO;
  private final List<ErrorCode> refusals = new ArrayList<>();
  private final RunningClock sampler = new RunningClock(() -> nanos);
  private boolean isSampled;
  private final RunClock clock =
      new RunClock() {
        @Override
        public long getAsLong() {
          return nanos;
        }

        @Override
        public RunMeter beginRun() {
          return isSampled ? sampler.beginRun() : RunMeter.UNSAMPLED;
        }
      };
  private final Preparer preparer =
      new Preparer(
          Catalog.of(List.of()),
          TransactionOptions.DEFAULT.withClocks(InstantSource.system(), clock));
  private final Runner runner =
      new Runner(
          null,
          new Store(slowEngine(), WindowLimits.defaults()),
          preparer,
          () -> nanos,
          false,
          () -> {});
  private final Watchdog watchdog = newWatchdog();

  private Watchdog newWatchdog() {
    var replicaStatus =
        new ReplicaStatus(
            1, null, false, true, TxId.ZERO, TxId.ZERO, TermHistory.EMPTY, TxId.ZERO, 0);
    var writeQueue = new WriteQueue(1, new ElectionBacklog());
    var replies = new Replies(new LeaderContact(replicaStatus), writeQueue);
    return new Watchdog(preparer.timeLimit(), writeQueue, replies, _ -> {});
  }

  /** Time passes in each of its reads, and the watchdog looks before the read returns. */
  private Engine slowEngine() {
    var engine = new MemoryEngine();
    View view = engine.view();
    View slow =
        Reflection.newProxy(
            View.class,
            (_, method, arguments) -> {
              if (method.getName().equals("get")) {
                nanos += eachRead.toNanos();
                watchdog.check(List.of(runner), nanos);
              }
              return method.getName().equals("close") ? null : method.invoke(view, arguments);
            });
    return Reflection.newProxy(
        Engine.class,
        (_, method, arguments) ->
            method.getName().equals("view") ? slow : method.invoke(engine, arguments));
  }

  private void run(Bytes requestId, Consumer<Transaction> body) {
    var request = new Request(ADMIN, requestId, 0, new Operation.Inline(body));
    var write =
        new Write() {
          @Override
          public Request request() {
            return request;
          }

          @Override
          public void settled(Outcome.Applied outcome, TxStatus status) {
            throw new AssertionError(outcome);
          }

          @Override
          public void refused(TidemarkException reason) {
            refusals.add(reason.code());
          }
        };
    var submission =
        new Submission(write, new Share(new ElectionBacklog()), Submission.ANY_TERM, nanos);
    submission.startedNanos = nanos;
    runner.begin(List.of(new Execution(submission, Execution.Mode.LEADING)), 1, nanos);
    runner.run();
  }

  private static void read(Transaction tx, int keys) {
    for (int key = 0; key < keys; key++) {
      var _ = tx.get(ROWS, Bytes.ofLong(key));
    }
  }

  @Test
  void aStallInTheLookUpOfARequestIdSendsTheResendElsewhere() {
    eachRead = Duration.ofSeconds(6);
    run(Bytes.utf8("paid"), _ -> {});

    assertThat(refusals).containsExactly(ErrorCode.UNAVAILABLE);
  }

  @Test
  void stallsUnderAProcedureSendTheCallElsewhere() {
    eachRead = Duration.ofSeconds(1);
    run(null, tx -> read(tx, 6));

    assertThat(refusals).containsExactly(ErrorCode.UNAVAILABLE);
  }

  @Test
  void aCallThatHasHadNextToNoProcessorTimeIsLeftToRun() {
    isSampled = true;
    run(
        null,
        _ -> {
          while (nanos < 2 * preparer.timeLimit().toNanos()) {
            nanos += sampler.tick();
            watchdog.check(List.of(runner), nanos);
          }
        });

    assertThat(refusals).isEmpty();
  }

  @Test
  void aProcedureThatReadsTooMuchFromAWorkingDiskHasFailed() {
    eachRead = Duration.ofMillis(10);
    run(null, tx -> read(tx, 600));

    assertThat(refusals).containsExactly(ErrorCode.PROCEDURE_FAILED);
  }
}
