package io.tidemark.replica.feed;

import io.tidemark.log.LogReader;
import io.tidemark.replica.answer.CertifiedCaller;
import io.tidemark.replica.answer.Deadlines;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** The caller, threads and clock around one {@link Feed}: a real node's, or the simulator's. */
public interface FeedHost extends Deadlines {
  /** Each lane has its own threads, so that a reader of old log never holds up a live one. */
  enum Lane {
    /** Checks the request before the first page. */
    START,
    /** Makes pages from the shared tail. */
    TAIL,
    /** Reads this node's log, and what it has fetched of the archive's. */
    LOG,
    /** Reads the archive, which may hang. The host gives up once nothing moves. */
    ARCHIVE
  }

  /** Runs the work on another thread, or fails with {@code OVERLOADED}. */
  <T> CompletableFuture<T> run(Lane lane, Supplier<T> work);

  /**
   * The same, for a page from the shared tail that shows only a part of it. The busiest such feeds
   * need several pages for each one of the others', and would lose the tail if all took turns. So
   * the rearmost should go first.
   */
  default <T> CompletableFuture<T> keepUp(long passedSeqno, Supplier<T> work) {
    return run(Lane.TAIL, work);
  }

  /**
   * The same, for a read of this node's log by a feed that shows only a part of it. Such feeds
   * share what they decode only while they are close together, so the rearmost should go first.
   *
   * @param rank the feed's place, or -1 while what follows is decoded already. Such a read is
   *     cheap, and should come before another pushes that out
   * @param onWait may be handed a future that is not done while the work waits in a moving queue
   */
  default <T> CompletableFuture<T> catchUp(
      LongSupplier rank, Consumer<CompletableFuture<?>> onWait, Supplier<T> work) {
    return run(Lane.LOG, work);
  }

  CertifiedCaller caller();

  /** Throws unless the caller may still use this node, as when its certificate has expired. */
  void requireAdmitted();

  /** False while the pages that the caller has not taken fill its share of the memory. */
  boolean hasRoom();

  /** The size at which the next page should end, if memory is too short for a full one. */
  default long pageBytes() {
    return Long.MAX_VALUE;
  }

  /** This node's log, continued backwards by the archive's. Only for {@link Lane#ARCHIVE}. */
  LogReader logWithArchive();

  /** The same, but with only so much of the archive's log as is in this node's memory. */
  LogReader logAtHand();

  long nanoTime();

  /** Writes a failure to the node's log. */
  void warn(String message, Throwable cause);
}
