package io.tidemark.server.node;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.log.Logbook;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Keeps the logbook up to date on a thread of its own, so that nothing waits for its disk. */
final class LogbookKeeper implements AutoCloseable {
  private static final long PERIOD_NANOS = Duration.ofMillis(100).toNanos();
  private static final Duration LAST_NOTE = Duration.ofSeconds(2);

  private final Logbook logbook;
  private final Supplier<Optional<Logbook.Note>> heldInLog;
  private final DutyLoop loop;
  private volatile Optional<Logbook.Note> held = Optional.empty();
  private long dueNanos = System.nanoTime();

  LogbookKeeper(
      Logbook logbook, Supplier<Optional<Logbook.Note>> heldInLog, Consumer<Throwable> onFailure) {
    this.logbook = logbook;
    this.heldInLog = heldInLog;
    loop = new DutyLoop("logbook", this::write, onFailure);
  }

  void start() {
    loop.start();
  }

  /** Call it once the core thread has stopped. It does not wait long for a disk that hangs. */
  @Override
  public void close() {
    Optional<Logbook.Note> last = heldInLog.get();
    Runnable finish =
        () -> {
          loop.close();
          last.ifPresent(logbook::note);
        };
    Uninterruptibles.joinUninterruptibly(
        Thread.ofPlatform().name("logbook-close").daemon().start(finish), LAST_NOTE);
  }

  /** Call it on the core thread, after each step. */
  void look() {
    long now = System.nanoTime();
    if (now - dueNanos >= 0) {
      dueNanos = now + PERIOD_NANOS;
      held = heldInLog.get();
      loop.wake();
    }
  }

  private long write() {
    held.ifPresent(logbook::note);
    return Long.MAX_VALUE;
  }
}
