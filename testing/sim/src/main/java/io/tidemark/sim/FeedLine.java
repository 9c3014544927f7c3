package io.tidemark.sim;

import io.tidemark.api.TxId;
import io.tidemark.log.LogEntry;
import io.tidemark.log.LogPosition;
import io.tidemark.log.LogReader;
import io.tidemark.replica.answer.CertifiedCaller;
import io.tidemark.replica.feed.FeedHost;
import io.tidemark.server.peer.Lane;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** One connection of a {@link FeedReader} to one process, with events in place of its threads. */
final class FeedLine implements FeedHost {
  private final World world;
  private final Node node;
  private final CertifiedCaller caller;
  private final LogReader logWithArchive;
  private Lane lastLane = Lane.START;

  /** Now and then the node has no archive, and so lacks what it has trimmed. */
  FeedLine(Cluster cluster, Node node, CertifiedCaller caller) {
    this.node = node;
    this.caller = caller;
    world = cluster.world();
    logWithArchive =
        world.chance(0.2)
            ? node.storage().reader()
            : new WholeLog(cluster.history(), world.random().nextInt(1, 30));
  }

  Node node() {
    return node;
  }

  /** Whether the last page came from the node's shared tail, and not from a read of its own. */
  boolean isLive() {
    return lastLane == Lane.TAIL;
  }

  @Override
  public <T> CompletableFuture<T> run(Lane lane, Supplier<T> work) {
    lastLane = lane;
    long delay = world.chance(0.05) ? world.millis(5, 500) : World.MS / 10;
    return CompletableFuture.supplyAsync(work, task -> node.later(delay, task));
  }

  @Override
  public CertifiedCaller caller() {
    return caller;
  }

  /** No certificate expires here. A revoked one is left for the feed itself to notice. */
  @Override
  public void requireAdmitted() {}

  @Override
  public boolean hasRoom() {
    return !world.chance(0.03);
  }

  @Override
  public LogReader logWithArchive() {
    return logWithArchive;
  }

  @Override
  public LogReader logAtHand() {
    return node.storage().reader();
  }

  @Override
  public long nanoTime() {
    return node.machine().clock();
  }

  @Override
  public void warn(String message, Throwable cause) {
    world.trace(node, message + ": " + cause);
  }

  @Override
  public <T> CompletableFuture<T> within(Duration deadline, CompletableFuture<T> future) {
    return node.reads().within(deadline, future);
  }

  /** Stands for an archive that has every commit. */
  private record WholeLog(History history, int entriesPerRead) implements LogReader {
    @Override
    public TxId base() {
      return TxId.ZERO;
    }

    @Override
    public List<LogEntry> read(long seqno, int maxBytes) {
      var entries = new ArrayList<LogEntry>();
      for (long at = seqno;
          at < history.watermark().seqno() && entries.size() < entriesPerRead;
          at = entries.getLast().lastSeqno()) {
        entries.add(history.committedAt(at + 1).entry());
      }
      return entries;
    }

    @Override
    public LogPosition positionAt(long seqno) {
      throw new UnsupportedOperationException("a feed needs no running hash");
    }
  }
}
