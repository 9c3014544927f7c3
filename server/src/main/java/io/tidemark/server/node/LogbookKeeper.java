package io.tidemark.server.node;

import io.tidemark.api.TxId;
import io.tidemark.log.Log;
import io.tidemark.log.Logbook;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;

/** Keeps the logbook up to date on a thread of its own, so that nothing waits for its disk. */
final class LogbookKeeper implements AutoCloseable {
  private static final long PERIOD_NANOS = Duration.ofMillis(100).toNanos();

  private final Logbook logbook;
  private final Log log;
  private final DutyLoop loop;
  private volatile Optional<TxId> held = Optional.empty();
  private long dueNanos = System.nanoTime();

  LogbookKeeper(Storage storage, CoreThread core, Consumer<Throwable> onFailure) {
    logbook = storage.logbook();
    log = storage.log().log();
    loop = new DutyLoop("logbook", this::write, onFailure);
    core.afterStep(this::look);
  }

  void start() {
    loop.start();
  }

  /** Call it once the core thread has stopped. */
  @Override
  public void close() {
    loop.close();
    Logbook.heldIn(log).ifPresent(logbook::note);
  }

  private void look() {
    long now = System.nanoTime();
    if (now - dueNanos >= 0) {
      dueNanos = now + PERIOD_NANOS;
      held = Logbook.heldIn(log);
      loop.wake();
    }
  }

  private long write() {
    held.ifPresent(logbook::note);
    return Long.MAX_VALUE;
  }
}
