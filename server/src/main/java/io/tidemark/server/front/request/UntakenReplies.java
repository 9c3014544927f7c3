package io.tidemark.server.front.request;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.tidemark.server.front.admission.FairBudget;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The replies that one connection has yet to take, over all its calls. They are the only memory
 * that may pause a request, and this class ends the connection if they stay, whatever it speaks.
 * Belongs to the connection's loop.
 */
final class UntakenReplies {
  /** A connection that has this much to take must take as much within {@link #STALL}. */
  static final long STALL_BYTES = 1 << 20;

  static final Duration STALL = Duration.ofSeconds(30);

  /** The stall is counted in looks, so that a pause of this node is not held against a client. */
  static final Duration LOOK = Duration.ofSeconds(2);

  /** About the largest reply to a read. */
  private static final long REPLY_BYTES = 4 << 20;

  private final Channel channel;
  private final FairBudget.Share budget;
  private final Meter meter = new Meter();
  private final AtomicLong postedBytes = new AtomicLong();
  private volatile long bytes;
  private boolean isWatching;

  UntakenReplies(Channel channel, FairBudget.Share budget) {
    this.channel = channel;
    this.budget = budget;
  }

  /** Whether an identity's untaken replies leave it no room for another large one. */
  static boolean fill(FairBudget.Share budget) {
    return budget.isTooFullFor(REPLY_BYTES);
  }

  /** Counts replies that have been made, or with a negative number those that have been taken. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the loop writes it.
  void add(long more) {
    budget.take(more);
    bytes += more;
    if (!isWatching && bytes >= CallContext.UNIT_BYTES && channel.isActive()) {
      isWatching = true;
      channel.pipeline().addFirst(meter);
      lookLater(sentBytes(), 0);
    }
  }

  /** As {@link #add}, for replies that still wait for the loop. Any thread may call this. */
  void addPosted(long more) {
    budget.take(more);
    postedBytes.addAndGet(more);
  }

  /** Whether this connection is among those that fill its identity's share. Any thread may ask. */
  boolean fillTheShare() {
    return bytes + postedBytes.get() >= CallContext.UNIT_BYTES && fill(budget);
  }

  private void lookLater(long sentBefore, int looks) {
    var _ =
        channel
            .eventLoop()
            .schedule(() -> look(sentBefore, looks + 1), LOOK.toNanos(), TimeUnit.NANOSECONDS);
  }

  private void look(long sentBefore, int looks) {
    if (!channel.isActive()) {
      return;
    }
    if (bytes < CallContext.UNIT_BYTES) {
      isWatching = false;
      channel.pipeline().remove(meter);
    } else if (sentBytes() - sentBefore >= STALL_BYTES
        || (bytes < STALL_BYTES && !fillTheShare())) {
      lookLater(sentBytes(), 0);
    } else if (looks < STALL.dividedBy(LOOK)) {
      lookLater(sentBefore, looks);
    } else {
      // An orderly close would queue behind the replies.
      var _ = channel.pipeline().firstContext().close();
    }
  }

  /** Grows by what the socket takes. */
  private long sentBytes() {
    return meter.writtenBytes + channel.bytesBeforeUnwritable();
  }

  /** Counts what is given to the socket. It is in the pipeline only while much is untaken. */
  private static final class Meter extends ChannelOutboundHandlerAdapter {
    long writtenBytes;

    @Override
    public boolean isSharable() {
      return true; // It is added again and again.
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      writtenBytes += message instanceof ByteBuf data ? data.readableBytes() : 0;
      var _ = context.write(message, promise);
    }
  }
}
