package io.tidemark.server.node;

import io.tidemark.replica.Replica;
import io.tidemark.replica.service.Core;
import io.tidemark.store.os.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;

/** The thread that owns the replica. Tasks may be posted before it starts. */
final class CoreThread implements Core, AutoCloseable {
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private final List<Runnable> preludes = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Replica> replica = new CompletableFuture<>();
  private final DutyLoop loop;
  private boolean started;
  private volatile boolean takesClients;

  CoreThread(Consumer<Throwable> onFailure) {
    loop = new DutyLoop("core", this::step, onFailure);
  }

  void attach(Replica owned) {
    replica.complete(owned);
  }

  /** Starts to step the replica that was attached. Only the first call does anything. */
  void start() {
    if (!started) {
      started = true;
      loop.execute(Scheduler::takeShortTurns);
      loop.start();
    }
  }

  /** Starts the thread if it does not run yet. */
  void onClientPortOpen() {
    takesClients = true;
    start();
  }

  boolean takesClients() {
    return takesClients;
  }

  void post(Consumer<Replica> task) {
    loop.execute(() -> task.accept(replica.join()));
  }

  /** Like {@link #post}, but it wakes the thread only if no step is due within two milliseconds. */
  void postSoon(Consumer<Replica> task) {
    loop.executeSoon(() -> task.accept(replica.join()));
  }

  /** Like {@link #post}, with a result. An exception still stops the node. */
  <T> CompletableFuture<T> ask(Function<Replica, T> question) {
    var answer = new CompletableFuture<T>();
    post(owned -> answer.complete(question.apply(owned)));
    return answer;
  }

  void wake() {
    loop.wake();
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(task);
  }

  @Override
  public void wakeIfIdle() {
    loop.wakeIfIdle();
  }

  /** Runs the listener on this thread, between the tasks that were posted and each step. */
  void beforeStep(Runnable listener) {
    preludes.add(listener);
  }

  @Override
  public void afterStep(Runnable listener) {
    listeners.add(listener);
  }

  @Override
  public void close() {
    loop.close();
  }

  private long step() {
    preludes.forEach(Runnable::run);
    long sleepNanos = replica.join().step();
    listeners.forEach(Runnable::run);
    return sleepNanos;
  }
}
