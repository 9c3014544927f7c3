package io.tidemark.server.front.loop;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One thread's turns on the beat. It reads the sockets of the loops that it holds at intervals, and
 * is woken in between only for tasks, such as replies. A read is answered as soon as it is read,
 * and writes wait for the beat. Only {@link #endRest} is for other threads.
 */
final class Turns {
  private final Queue<Runnable> gathered = new ArrayDeque<>();

  /** The thread, while a task may end its rest. */
  private volatile @Nullable Thread resting;

  private boolean onBeat;
  private long polledNanos;
  private long beatNanos;
  private long earliestBeatNanos;

  /** Call it after giving a task to one of the thread's loops. */
  void endRest() {
    Thread thread = resting;
    if (thread != null) {
      resting = null;
      LockSupport.unpark(thread);
    }
  }

  /** Keeps a task for the next beat, or returns false if the thread keeps none. */
  boolean gather(Runnable task) {
    return onBeat && gathered.add(task);
  }

  /**
   * Rests, and gives a turn to those of the loops that the thread holds. A wake-up for replies
   * serves for reading too, and for the beat if that is nearly due. So the beat falls in step with
   * the leader's watermarks.
   *
   * @return for how long the thread had nothing to do
   */
  long take(Tempo tempo, List<LendableLoop> loops) {
    if (!onBeat) {
      onBeat = true;
      polledNanos = System.nanoTime();
      beatNanos = polledNanos;
      earliestBeatNanos = polledNanos;
    }
    long restedNanos = rest(tempo, loops);
    // On a stretched beat, the replies to writes leave with those to the reads that come now.
    if (!tempo.isStretched()) {
      forEachHeld(loops, loop -> loop.runTasks(tempo));
    }
    polledNanos = System.nanoTime();
    forEachHeld(loops, LendableLoop::pollSockets);
    if (polledNanos - earliestBeatNanos >= 0) {
      earliestBeatNanos = polledNanos + tempo.periodNanos() * 2 / 3;
      beatNanos = polledNanos;
      runGathered();
    }
    forEachHeld(loops, loop -> loop.runTasks(tempo));
    return restedNanos;
  }

  /** Leaves the beat, and runs what was kept for it. */
  void stop() {
    onBeat = false;
    runGathered();
  }

  private void runGathered() {
    for (Runnable task = gathered.poll(); task != null; task = gathered.poll()) {
      task.run();
    }
  }

  private long rest(Tempo tempo, List<LendableLoop> loops) {
    long startNanos = System.nanoTime();
    LockSupport.parkNanos(this, polledNanos + tempo.leastNanos() - startNanos);
    long dueNanos = Math.min(polledNanos + tempo.pollNanos(), beatNanos + tempo.periodNanos());
    resting = Thread.currentThread();
    boolean hasTasks = false;
    for (LendableLoop loop : loops) {
      hasTasks |= loop.inEventLoop() && loop.hasTasks();
    }
    if (!hasTasks) {
      LockSupport.parkNanos(this, dueNanos - System.nanoTime());
    }
    resting = null;
    return System.nanoTime() - startNanos;
  }

  /** A loop that has been asked for goes on by itself until its thread has given it up. */
  private static void forEachHeld(List<LendableLoop> loops, Consumer<LendableLoop> action) {
    for (LendableLoop loop : loops) {
      if (loop.inEventLoop()) {
        action.accept(loop);
      }
    }
  }
}
