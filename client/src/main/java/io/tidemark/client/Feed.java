package io.tidemark.client;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.FeedPage;
import io.tidemark.wire.v1.FeedRequest;
import io.tidemark.wire.v1.TidemarkGrpc;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * Committed changes in ID order, of the keys that the caller may read. If its node fails or goes
 * quiet, the feed goes on from another without a gap or a repeat. Not thread-safe.
 */
public final class Feed implements AutoCloseable {
  private final FeedFailover<FeedPage, TxId> pages;

  Feed(Dispatcher dispatcher, TxId after, FeedRequest.Builder wanted) {
    pages =
        new FeedFailover<>(
            dispatcher,
            after,
            (node, channel, heads, position) ->
                FeedStream.open(
                    node,
                    channel,
                    TidemarkGrpc.getFeedMethod(),
                    wanted.setAfter(Wire.version(position)).build(),
                    page -> page.getTransactionsCount() == 0,
                    page -> heads.take(page.getHead(), page.getSignedHead())),
            page -> Wire.txId(page.getThrough()));
  }

  /** Everything up to this version has been returned. Keep it, to resume from later. */
  public TxId position() {
    return pages.position();
  }

  /**
   * Waits for more changes, and returns none if the time runs out, or on reaching a hole in the
   * log. A transaction's changes come together.
   *
   * @throws TidemarkException {@code TOO_OLD} if no node keeps the position any more. {@code
   *     UNAVAILABLE} if none has served the feed for the client's timeout; it may be polled again
   */
  public List<Change> poll(Duration timeout) throws InterruptedException {
    return pages.poll(timeout, page -> transactions(page).flatMap(each -> each.changes().stream()));
  }

  /**
   * Like {@link #poll}, but gives whole transactions. A feed of all tables also has the caller's
   * own that changed nothing, such as declines; an auditor's has everybody's.
   */
  public List<CommittedTransaction> pollTransactions(Duration timeout) throws InterruptedException {
    return pages.poll(timeout, Feed::transactions);
  }

  @Override
  public void close() {
    pages.close();
  }

  private static Stream<CommittedTransaction> transactions(FeedPage page) {
    return page.getTransactionsList().stream().map(CommittedTransaction::of);
  }
}
