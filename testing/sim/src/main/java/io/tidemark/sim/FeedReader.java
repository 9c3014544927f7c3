package io.tidemark.sim;

import com.google.protobuf.Message;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Principal;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.log.DamagedLogException;
import io.tidemark.replica.feed.Feed;
import io.tidemark.replica.feed.FeedHost;
import io.tidemark.replica.feed.Feeds;
import io.tidemark.replica.tail.FeedPosition;
import io.tidemark.sim.PostModel.Step;
import io.tidemark.sim.PostModel.Written;
import io.tidemark.sim.Violation.Rule;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A caller who follows a real {@link Feed} from node to node, and judges it: it must get exactly
 * the Committed rows that it may see, once and in order.
 *
 * @param <P> a page
 */
final class FeedReader<P extends Message> {
  /** One thing that a feed shows: a write or, without one, a transaction's caller and outcome. */
  record Item(TxId id, @Nullable Written write) {}

  /** Some of a page, and the cursor from which the reader can go on after it. */
  record Part(List<Item> items, String cursor) {}

  /** A feed of changes, or one of events. */
  interface Format<P extends Message> {
    Feed<P> open(Feeds feeds, String cursor, FeedHost host);

    /** The last part has no items, and the cursor of the page. */
    List<Part> partsOf(P page);

    /** What the feed has of a transaction for this reader, if it may see every row. */
    List<Item> itemsOf(Step step, Principal reader);
  }

  private final Readers readers;
  private final Cluster cluster;
  private final World world;
  private final PostModel model;
  private final Principal principal;
  private final Format<P> format;

  /** The items through {@link #listedSeqno} that have been neither shown nor passed over. */
  private final Deque<Item> ahead = new ArrayDeque<>();

  private long listedSeqno;
  private FeedPosition cursor = FeedPosition.after(TxId.ZERO);
  private @Nullable FeedLine line;
  private Runnable close = () -> {};

  FeedReader(Readers readers, Principal principal, Format<P> format) {
    this.readers = readers;
    this.principal = principal;
    this.format = format;
    cluster = readers.cluster();
    world = cluster.world();
    model = readers.model();
  }

  boolean hasPassed(TxId id) {
    return cursor.passedSeqno() >= id.seqno();
  }

  boolean isOn(Node node) {
    return line != null && line.node().equals(node);
  }

  /** Leaves its node, perhaps with a page on the way, and goes on from its cursor on another. */
  void changeNode() {
    List<Node> others = cluster.nodes();
    if (line != null && others.size() > 1) {
      others.remove(line.node());
    }
    if (others.isEmpty()) {
      world.after(100 * World.MS, this::changeNode);
    } else {
      follow(world.pick(others));
    }
  }

  void follow(Node node) {
    close.run();
    var opened = new FeedLine(cluster, node, readers.certificateOf(principal));
    line = opened;
    leaveOnceDead(opened);
    node.now(
        () -> {
          try {
            if (opened.equals(line)) {
              Feed<P> feed = format.open(readers.choresOf(node).feeds(), cursor.toString(), opened);
              close = feed::close;
              ask(feed, opened);
            }
          } catch (TidemarkException refused) {
            failed(opened, refused);
          }
        });
  }

  /** The reader has no timeout, so a feed that falls silent on a live node fails the seed. */
  private void leaveOnceDead(FeedLine on) {
    whileOn(on, 200 * World.MS, on.node().alive() ? () -> leaveOnceDead(on) : this::changeNode);
  }

  private void whileOn(FeedLine on, long afterNanos, Runnable action) {
    world.after(
        afterNanos,
        () -> {
          if (on.equals(line)) {
            action.run();
          }
        });
  }

  private void ask(Feed<P> feed, FeedLine on) {
    var _ =
        feed.next()
            .whenComplete(
                (page, thrown) -> {
                  TxId watermark = on.node().replicaStatus().committed();
                  whileOn(
                      on,
                      readers.isRestless() && world.chance(0.1) ? world.millis(20, 1500) : World.MS,
                      () -> {
                        if (thrown != null) {
                          failed(
                              on,
                              thrown instanceof CompletionException
                                  ? Objects.requireNonNull(thrown.getCause())
                                  : thrown);
                        } else if (take(format.partsOf(page.orElseThrow()), on, watermark)) {
                          on.node().now(() -> ask(feed, on));
                        } else {
                          changeNode();
                        }
                      });
                });
  }

  /**
   * Judges a page that the node made under this watermark. Returns false if the connection broke in
   * the middle of it.
   */
  private boolean take(List<Part> page, FeedLine on, TxId watermark) {
    world.trace(principal.name(), world.tracing() ? "gets from " + on.node() + " " + page : "");
    TxId end = FeedPosition.parse(page.getLast().cursor()).id();
    boolean isCommitted = cluster.history().status(end, watermark) == TxStatus.COMMITTED;
    Violation.unless(isCommitted, Rule.FEED, on.node(), "leads a feed to", end, "under", watermark);
    Violation.unless(
        !model.at(watermark).isRevoked(on.caller()),
        Rule.RIGHTS,
        on.node(),
        "feeds the revoked",
        on.caller());
    // A live feed may go by rights that are as old as the end of its page, and no older.
    long rightsFrom = on.isLive() ? end.seqno() : watermark.seqno();
    for (Part part : page) {
      for (Item item : part.items()) {
        listThrough(item.id().seqno());
        passOver(
            skipped -> !skipped.equals(item) && skipped.id().seqno() <= item.id().seqno(),
            watermark);
        Violation.unless(
            item.equals(ahead.poll()), Rule.FEED, principal, "gets", item, "after", cursor);
        boolean allowed =
            model.committed(rightsFrom, watermark.seqno()).anyMatch(at -> maySee(item, at));
        Violation.unless(allowed, Rule.RIGHTS, principal, "gets", item, "under", watermark);
        world.tally().count(on.isLive() ? "feed item from the tail" : "feed item from the log");
      }
      FeedPosition next = FeedPosition.parse(part.cursor());
      Violation.unless(
          next.passedSeqno() >= cursor.passedSeqno(),
          Rule.FEED,
          principal,
          "goes back from",
          cursor,
          "to",
          next);
      cursor = next;
      listThrough(next.passedSeqno());
      passOver(skipped -> hasPassed(skipped.id()), watermark);
      if (!part.items().isEmpty() && readers.isRestless() && world.chance(0.03)) {
        world.tally().count("feed broken off within a page");
        return false;
      }
    }
    return true;
  }

  private void listThrough(long seqno) {
    model
        .committed(listedSeqno + 1, seqno)
        .forEach(step -> ahead.addAll(format.itemsOf(step, principal)));
    listedSeqno = Math.max(listedSeqno, seqno);
  }

  /** An item may be left out only if the reader has lacked the right to it at some time since. */
  private void passOver(Predicate<Item> isLeftOut, TxId watermark) {
    while (!ahead.isEmpty() && isLeftOut.test(ahead.element())) {
      Item item = ahead.remove();
      boolean owed =
          model.committed(item.id().seqno(), watermark.seqno()).allMatch(at -> maySee(item, at));
      Violation.unless(!owed, Rule.FEED, principal, "never gets", item);
      world.tally().count("feed item withheld");
    }
  }

  private boolean maySee(Item item, Step at) {
    Written write = item.write();
    return write == null || at.shows(principal, write.table(), write.key());
  }

  private void failed(FeedLine on, Throwable cause) {
    world.trace(principal.name(), "loses its feed on " + on.node() + ": " + cause);
    boolean hasCause =
        switch (cause) {
          case TidemarkException refusal -> hasCause(refusal, on);
          case TimeoutException _, DamagedLogException _ -> true;
          default -> throw new IllegalStateException("a feed failed", cause);
        };
    Violation.unless(hasCause, Rule.FEED, on.node(), "ends a feed at", cursor, "with", cause);
    whileOn(on, world.millis(10, 100), this::changeNode);
  }

  private boolean hasCause(TidemarkException refusal, FeedLine on) {
    world.tally().count("feed ended as " + refusal.code());
    return switch (refusal.code()) {
      case FORBIDDEN -> model.at(cluster.history().watermark()).isRevoked(on.caller());
      case TOO_OLD -> !hasPassed(on.logWithArchive().base());
      default -> refusal.code() == ErrorCode.UNAVAILABLE;
    };
  }
}
