package io.tidemark.server.front.operation;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.store.engine.View;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.Executor;

/**
 * The versions that backups read. Each is held until ten minutes after its last use, so that a
 * backup which stalls or is interrupted can go on from there. Thread-safe.
 */
final class BackupViews {
  /** Well within a hold's lease. */
  static final Duration TICK = Duration.ofSeconds(15);

  static final long KEPT_TICKS = Duration.ofMinutes(10).dividedBy(TICK);

  /** Each holds write buffers and replaced rows. */
  static final int MOST_INTERRUPTED = 4;

  private final Executor afterATick;
  private final Deque<Opened> interrupted = new ArrayDeque<>();

  /** A version to read. */
  static final class Opened {
    private final View view;
    private final Runnable hold;
    private long idleTicks;
    private boolean isClosed;

    private Opened(View view, Runnable hold) {
      this.view = view;
      this.hold = hold;
    }

    View view() {
      return view;
    }
  }

  BackupViews(Executor afterATick) {
    this.afterATick = afterATick;
  }

  /** Takes over a view, and from now on runs what renews the hold on its version. */
  Opened open(View view, Runnable hold) {
    var opened = new Opened(view, hold);
    afterATick.execute(() -> tick(opened));
    return opened;
  }

  /** Throws {@code TOO_OLD} if the version has gone. */
  void use(Opened opened) {
    synchronized (this) {
      opened.idleTicks = 0;
    }
    opened.hold.run();
  }

  /** Keeps the view of a backup that did not finish. */
  synchronized void keep(Opened opened) {
    opened.idleTicks = 0;
    interrupted.add(opened);
    if (interrupted.size() > MOST_INTERRUPTED) {
      close(interrupted.remove());
    }
  }

  /** Hands out a kept view again. */
  synchronized Optional<Opened> resume(TxId at) {
    var kept = interrupted.stream().filter(opened -> opened.view.position().equals(at)).findAny();
    kept.ifPresent(interrupted::remove);
    return kept;
  }

  synchronized void close(Opened opened) {
    opened.isClosed = true;
    opened.view.close();
  }

  private void tick(Opened opened) {
    boolean isHeld;
    synchronized (this) {
      isHeld = opened.idleTicks++ < KEPT_TICKS;
      if (!isHeld && interrupted.remove(opened)) {
        close(opened);
      }
      if (opened.isClosed) {
        return;
      }
    }
    afterATick.execute(() -> tick(opened));
    try {
      if (isHeld) {
        opened.hold.run();
      }
    } catch (TidemarkException _) {
      // The backup is told when it goes on.
    }
  }
}
