package io.tidemark.server.front.operation;

import com.google.protobuf.Message;
import io.tidemark.log.LogReader;
import io.tidemark.replica.feed.Feed;
import io.tidemark.replica.feed.FeedHost;
import io.tidemark.replica.tail.CommittedTail;
import io.tidemark.server.front.admission.IdentityBudget;
import io.tidemark.server.front.request.Caller;
import io.tidemark.server.front.request.Source;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives one caller's {@link Feed} its identity's lanes, the clock and the archive. */
record FeedThreads(
    Caller caller, Consumer<Caller> check, LogReader logWithArchive, LogReader logAtHand)
    implements FeedHost {
  private static final Logger LOG = LoggerFactory.getLogger(FeedThreads.class);

  static <P extends Message> Source<P> asSource(Feed<P> feed) {
    return new Source<>() {
      @Override
      public CompletableFuture<Optional<P>> next() {
        return feed.next();
      }

      @Override
      public void close() {
        feed.close();
      }
    };
  }

  @Override
  public <T> CompletableFuture<T> run(Lane lane, Supplier<T> work) {
    IdentityBudget account = caller.account();
    return switch (lane) {
      case START -> Tasks.run(Tasks.now(), account.readers(), work);
      case TAIL -> Tasks.run(Tasks.now(), account.liveFeeds(), work);
      case LOG -> Tasks.run(Tasks.now(), account.auditors(), work);
      case ARCHIVE -> Tasks.runUnlessStuck(account.archiveReaders(), ArchiveNeeded.DEADLINE, work);
    };
  }

  @Override
  public <T> CompletableFuture<T> keepUp(long passedSeqno, Supplier<T> work) {
    return Tasks.runRanked(caller.account().liveFeeds(), () -> passedSeqno, work);
  }

  @Override
  public <T> CompletableFuture<T> catchUp(
      LongSupplier rank, Consumer<CompletableFuture<?>> onWait, Supplier<T> work) {
    return Tasks.runRanked(
        caller.account().lateFeeds(), rank, CommittedTail.HEARTBEAT, onWait, work);
  }

  @Override
  public void requireAdmitted() {
    check.accept(caller);
  }

  @Override
  public boolean hasRoom() {
    return !caller.hasFilledItsShare();
  }

  @Override
  public long pageBytes() {
    // Other threads are making pages too, and this one may pass its size by a transaction.
    return caller.account().replyBytes().room() / 4;
  }

  @Override
  public <T> CompletableFuture<T> within(Duration deadline, CompletableFuture<T> future) {
    return Tasks.within(deadline, future);
  }

  @Override
  public CompletableFuture<?> after(Duration delay) {
    return Tasks.after(delay);
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  @Override
  public void warn(String message, Throwable cause) {
    LOG.warn("{}", message, cause);
  }
}
