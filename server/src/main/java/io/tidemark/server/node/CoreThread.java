package io.tidemark.server.node;

import io.tidemark.replica.Replica;
import io.tidemark.replica.lead.Proposal;
import io.tidemark.replica.service.Core;
import io.tidemark.server.peer.PeerLoop;
import io.tidemark.server.peer.PeerLoop.Duty;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Steps the replica on the thread that owns the write path's sockets. Tasks may be posted before it
 * starts, and whoever posts them bounds their number.
 */
final class CoreThread implements Core, AutoCloseable {
  /** A sleep longer than this is cut short by {@link #wakeIfIdle}. */
  private static final long IDLE_NANOS = 2_000_000;

  /** So that a flood of tasks cannot keep the replica from being stepped. */
  private static final int TASKS_PER_STEP = 512;

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private final List<Runnable> preludes = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Replica> replica = new CompletableFuture<>();
  private final PeerLoop loop;
  private final Consumer<Throwable> onFailure;
  private boolean started;
  private volatile boolean takesClients;
  private volatile boolean nudged;
  private volatile boolean idle;
  private volatile boolean stepWanted;
  private long dueNanos = System.nanoTime();

  /** {@code onFailure} gets whatever a task or a step throws, after which there are no more. */
  CoreThread(PeerLoop loop, Consumer<Throwable> onFailure) {
    this.loop = loop;
    this.onFailure = onFailure;
  }

  void attach(Replica owned) {
    replica.complete(owned);
  }

  /** Starts to step the replica that was attached. Only the first call does anything. */
  void start() {
    if (!started) {
      started = true;
      loop.assign(this::turn);
    }
  }

  /** Starts to step the replica, if that has not begun yet. */
  void onClientPortOpen() {
    takesClients = true;
    start();
  }

  boolean takesClients() {
    return takesClients;
  }

  void post(Consumer<Replica> task) {
    execute(() -> task.accept(replica.join()));
  }

  /** Passes on a proposal. While entries flow, that needs a step only if it makes one due. */
  void propose(String from, Proposal proposal) {
    tasks.add(() -> replica.join().receive(from, proposal));
    wakeIfIdle();
    loop.wake();
  }

  /** Like {@link #post}, with a result. An exception still stops the node. */
  <T> CompletableFuture<T> ask(Function<Replica, T> question) {
    var answer = new CompletableFuture<T>();
    post(owned -> answer.complete(question.apply(owned)));
    return answer;
  }

  void wake() {
    stepWanted = true;
    loop.wake();
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    wake();
  }

  @Override
  public void wakeIfIdle() {
    nudged = true;
    if (idle) {
      wake();
    }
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
    loop.assign(Duty.NONE);
  }

  /** A turn that has only read answers, or proposals for a later entry, needs no step. */
  private long turn() {
    try {
      if (!stepWanted && !tasks.isEmpty()) {
        runTasks();
        dueNanos = Math.min(dueNanos, System.nanoTime() + replica.join().idleNanos());
      }
      long leftNanos = dueNanos - System.nanoTime();
      if (!stepWanted && leftNanos > 0) {
        return leftNanos;
      }
      long sleepNanos = step();
      dueNanos = System.nanoTime() + sleepNanos;
      return sleepNanos;
    } catch (RuntimeException | Error failure) {
      close();
      onFailure.accept(failure);
      return Duty.NONE.turn();
    }
  }

  private void runTasks() {
    Runnable task;
    for (int i = 0; i < TASKS_PER_STEP && (task = tasks.poll()) != null; i++) {
      task.run();
    }
  }

  private long step() {
    stepWanted = false;
    idle = false;
    nudged = false;
    runTasks();
    boolean tasksAreLeft = !tasks.isEmpty();
    preludes.forEach(Runnable::run);
    long sleepNanos = replica.join().step();
    listeners.forEach(Runnable::run);
    loop.setLeading(replica.join().replicaStatus().leading());
    idle = sleepNanos > IDLE_NANOS;
    return tasksAreLeft || (idle && nudged) ? 0 : sleepNanos;
  }
}
