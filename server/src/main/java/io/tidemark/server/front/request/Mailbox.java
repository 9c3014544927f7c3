package io.tidemark.server.front.request;

import com.google.protobuf.Message;
import io.netty.util.concurrent.EventExecutor;
import io.tidemark.api.TidemarkException;
import io.tidemark.replica.propose.Write;
import io.tidemark.replica.service.ReplicaService;
import io.tidemark.server.front.admission.Footprint;
import io.tidemark.server.front.loop.Gatherer;
import io.tidemark.wire.v1.BackupChunk;
import io.tidemark.wire.v1.Reply;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jctools.queues.MpscUnboundedArrayQueue;

/**
 * Carries answers to one event loop. It runs all that are waiting and only then flushes the
 * connections that they touched, so a commit of many writes costs one write for each connection.
 * Its length is bounded by the requests that admission has let in.
 */
public final class Mailbox {
  /** Keeps a flood of answers from starving the loop's reads. */
  private static final int TASKS_PER_TURN = 4096;

  private static final int READS_PER_TURN = 64;

  /**
   * A stretched turn has the reads of several, and handing one over costs more than answering it.
   */
  private static final int READS_PER_STRETCHED_TURN = 4 * READS_PER_TURN;

  private static final TidemarkException NO_ROOM =
      TidemarkException.overloaded(
          "this identity's share of the node has no room for so large a reply now",
          Duration.ofMillis(500));

  private final EventExecutor loop;
  private final Queue<Runnable> tasks = new MpscUnboundedArrayQueue<>(TASKS_PER_TURN);
  private final Queue<Runnable> flushes = new ArrayDeque<>();
  private final AtomicBoolean scheduled = new AtomicBoolean();
  private final Runnable drain = this::drain;
  private final Runnable wakeUp = this::schedule;
  private final List<Write> arrived = new ArrayList<>();
  private boolean draining;
  private int readsThisTurn;

  public Mailbox(EventExecutor loop) {
    this.loop = loop;
  }

  public EventExecutor loop() {
    return loop;
  }

  /** Runs the task on the loop, after those posted before it. Any thread may call this. */
  public void post(Runnable task) {
    tasks.add(task);
    schedule();
  }

  /** As {@link #post}, for a caller that runs {@link #wakeUp} after the last of many tasks. */
  public void leave(Runnable task) {
    tasks.add(task);
  }

  /** Always the same object. Any thread may run it. */
  public Runnable wakeUp() {
    return wakeUp;
  }

  /**
   * Submits the write together with all others that arrive in this turn of the loop, or before its
   * next beat. Only the loop may call this.
   */
  public void submitSoon(Write write, ReplicaService replica) {
    if (arrived.isEmpty()) {
      Runnable submit =
          () -> {
            List<Write> batch = List.copyOf(arrived);
            arrived.clear();
            replica.submit(batch);
          };
      if (!(loop instanceof Gatherer gatherer && gatherer.gather(submit))) {
        flushSoon(submit);
      }
    }
    arrived.add(write);
  }

  /**
   * Whether the loop may answer one more read itself in this turn. A flood of reads goes to the
   * readers, where identities take turns. Only the loop may call this.
   */
  public boolean hasTimeForARead() {
    schedule();
    return ++readsThisTurn <= (holdsReplies() ? READS_PER_STRETCHED_TURN : READS_PER_TURN);
  }

  /** Whether replies should wait for the end of the turn, to share their messages with others. */
  public boolean holdsReplies() {
    return loop instanceof Gatherer gatherer && gatherer.isStretched();
  }

  /** Runs the task on the loop after a delay. Any thread may call this. */
  public Future<?> postLater(Runnable task, long delayNanos) {
    return loop.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
  }

  /** Runs the flush once the loop has nothing more to add to it. Only the loop may call this. */
  public void flushSoon(Runnable flush) {
    flushes.add(flush);
    if (!draining) {
      schedule();
    }
  }

  private void schedule() {
    if (!scheduled.get() && !scheduled.getAndSet(true) && !loop.isShuttingDown()) {
      loop.execute(drain);
    }
  }

  private void drain() {
    scheduled.set(false);
    readsThisTurn = 0;
    draining = true;
    try {
      Runnable next;
      for (int i = 0; i < TASKS_PER_TURN && (next = tasks.poll()) != null; i++) {
        next.run();
      }
      while ((next = flushes.poll()) != null) {
        next.run();
      }
    } finally {
      draining = false;
      if (!tasks.isEmpty() || !flushes.isEmpty()) {
        schedule();
      }
    }
  }

  /**
   * Posts the task that sends a read's answer, or, if the caller's share has no room for a large
   * one, the task that refuses it. So a thread holds only the answer that it is making, and no read
   * need reserve the largest that it could have.
   *
   * @param count counts an answer of any size as untaken until the loop has run its task
   */
  public void offerAnswer(
      Caller caller,
      LongConsumer count,
      Message answer,
      Runnable send,
      Consumer<TidemarkException> refuse) {
    long bytes = Footprint.ofAnswer(answer);
    if (bytes < CallContext.UNIT_BYTES
        || caller.account().replyBytes().hasRoomFor(bytes)
        || isForAnOperator(answer)) {
      postCounted(count, bytes, send);
    } else {
      post(() -> refuse.accept(NO_ROOM));
    }
  }

  /** Posts a task that sends a reply, which counts as untaken meanwhile. */
  public void postCounted(LongConsumer count, long bytes, Runnable send) {
    count.accept(bytes);
    post(
        () -> {
          try {
            send.run();
          } finally {
            count.accept(-bytes);
          }
        });
  }

  /** These are few, and must not fail because banks have stopped reading. */
  private static boolean isForAnOperator(Message answer) {
    return answer instanceof BackupChunk || (answer instanceof Reply reply && reply.hasAdmin());
  }
}
