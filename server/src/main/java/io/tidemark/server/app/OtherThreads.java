package io.tidemark.server.app;

import static io.tidemark.store.os.ThreadCharge.mayServeAJar;

import com.google.common.collect.MapMaker;
import com.sun.management.ThreadMXBean;
import io.tidemark.store.os.Brake;
import io.tidemark.store.os.ThreadCharge;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * Does for the threads that applications use by themselves, as in a parallel stream, what {@link
 * HeapShare} does for a run's own. Nothing says for which run such a thread works, and many of them
 * fill a heap between two looks. So each counts for itself, and looks at the heap far sooner.
 *
 * <p>One thread at a time may look.
 */
public final class OtherThreads implements AutoCloseable {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** Asking for its count costs a thread as much as this many short loops. */
  private static final int LONGEST_STRIDE = 64;

  /** The threads without runs on which a jar's code has run. It outlives a node's reopening. */
  private static final Set<Thread> VISITED =
      Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

  private final long threatBytes;
  private final long betweenLooksBytes;
  private final BooleanSupplier staysFull;
  private final Map<Thread, Account> accounts = new MapMaker().weakKeys().makeMap();

  /** Only a cache, since the common pool erases its threads' locals between tasks. */
  private final ThreadLocal<Account> own =
      ThreadLocal.withInitial(
          () -> accounts.computeIfAbsent(Thread.currentThread(), _ -> new Account()));

  private final AtomicLong refusals = new AtomicLong();

  /** What the threads have counted since no run was long. */
  private final AtomicLong recentBytes = new AtomicLong();

  /** What each of the threads had allocated when it last found room, or was first seen. */
  private final Map<Thread, Long> heededBytes = new ConcurrentHashMap<>();

  private long unheededBytes;

  public OtherThreads() {
    this(MemoryAllowance.SUSPECT_BYTES, HeapShare::staysFull);
  }

  OtherThreads(long suspectBytes, BooleanSupplier staysFull) {
    this.threatBytes = 4 * suspectBytes;
    this.betweenLooksBytes = suspectBytes / 64;
    this.staysFull = staysFull;
    Brake.orderOtherThreads(() -> own.get().step());
  }

  /** Call it about a hundred times a second. */
  public void look(boolean isAnyRunLong) {
    if (isAnyRunLong) {
      unheededBytes = countUnheeded();
    } else {
      unheededBytes = 0;
      recentBytes.set(0);
      heededBytes.clear();
    }
  }

  /**
   * What they have done so far.
   *
   * @param unheededBytes allocated in code that obeys no brake, while some run has been long
   */
  public record Reading(long unheededBytes, long refusals) {}

  public Reading reading() {
    return new Reading(unheededBytes, refusals.get());
  }

  /** Whether a run that began at this reading may be using them to fill the heap. */
  public boolean isThreatSince(Reading earlier) {
    return refusals.get() > earlier.refusals()
        || unheededBytes - earlier.unheededBytes() > threatBytes;
  }

  @Override
  public void close() {
    Brake.orderOtherThreads(null);
  }

  private long countUnheeded() {
    heededBytes.keySet().removeIf(thread -> !thread.isAlive());

    long sum = 0;
    for (Thread thread : ThreadCharge.allThreads()) {
      if (mayServeAJar(thread) || carriesVirtualThreads(thread)) {
        long bytes = THREADS.getThreadAllocatedBytes(thread.threadId());
        sum += Math.max(0, bytes - heededBytes.computeIfAbsent(thread, _ -> bytes));
      }
    }
    return sum;
  }

  /**
   * Whether the node can do without what has failed. Ask on that thread. It goes by the thread,
   * since many exceptions have no stack trace. One with neither the node's mark nor a sign of a jar
   * counts as the node's, so that none is missed. The node makes no fork-join pool, and shares only
   * the common one.
   */
  public static boolean hasFailedInAJar(Thread thread, Throwable failure) {
    if (!(thread instanceof ForkJoinWorkerThread worker)) {
      return !NodeThreads.isCurrentMarked()
          && !Brake.hasRuns(thread)
          && (mayServeAJar(thread) || VISITED.contains(thread) || isOnlyTheJdks(failure));
    }
    return !worker.getPool().equals(ForkJoinPool.commonPool())
        || hasFrameOf(ApplicationLoader.NAME, failure)
        || !hasFrameOf(OtherThreads.class.getClassLoader().getName(), failure);
  }

  private static boolean hasFrameOf(String loader, Throwable failure) {
    return Arrays.stream(failure.getStackTrace())
        .anyMatch(frame -> Objects.equals(loader, frame.getClassLoaderName()));
  }

  /** Java counts what a virtual thread allocates only on the thread that carries it. */
  private static boolean carriesVirtualThreads(Thread thread) {
    return thread.getClass().getName().equals("jdk.internal.misc.CarrierThread");
  }

  /** Each of the node's tasks is its own code or a library's, and not only the JDK's. */
  private static boolean isOnlyTheJdks(Throwable failure) {
    StackTraceElement[] frames = failure.getStackTrace();
    return failure instanceof RuntimeException
        && frames.length > 0
        && Arrays.stream(frames).allMatch(frame -> frame.getModuleName() != null);
  }

  /** Threads that have waited for the same collection share its result. */
  private void requireRoom() {
    long before = refusals.get();
    synchronized (this) {
      if (refusals.get() == before && staysFull.getAsBoolean()) {
        refusals.incrementAndGet();
      }
    }
    if (refusals.get() != before) {
      // Nothing bounds what a virtual thread has allocated.
      throw HeapShare.refusal(
          Thread.currentThread().isVirtual() ? Long.MAX_VALUE : recentBytes.get());
    }
  }

  /** One thread's count. After a refusal, its next call or loop looks at the heap again. */
  private final class Account {
    private long countedBytes = THREADS.getCurrentThreadAllocatedBytes();
    private long owedBytes;
    private int stride = 1;
    private int stepsLeft;

    Account() {
      VISITED.add(Thread.currentThread());
    }

    void step() {
      if (stepsLeft > 0) {
        stepsLeft--;
        return;
      }
      long bytes = THREADS.getCurrentThreadAllocatedBytes();
      long notableBytes = betweenLooksBytes / LONGEST_STRIDE;
      // Java keeps no count for a virtual thread.
      long added = bytes < 0 ? notableBytes : bytes - countedBytes;
      countedBytes = bytes;
      owedBytes += added;
      if (owedBytes >= betweenLooksBytes) {
        recentBytes.addAndGet(owedBytes);
        // One of the node's own threads may pass through a jar's code, and must not fail there.
        if (mayServeAJar(Thread.currentThread()) || ForkJoinTask.inForkJoinPool()) {
          requireRoom();
        }
        owedBytes = 0;
        heededBytes.replace(Thread.currentThread(), bytes);
      }
      stride = added < notableBytes ? Math.min(2 * stride, LONGEST_STRIDE) : 1;
      stepsLeft = stride - 1;
    }
  }
}
