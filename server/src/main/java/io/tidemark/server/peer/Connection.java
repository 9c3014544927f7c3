package io.tidemark.server.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import io.tidemark.server.identity.Identity;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An authenticated connection on one lane. A frame is a 4-byte length and that many bytes; an empty
 * frame is a ping, which the accepting side echoes.
 */
// A failed write or close needs no listener: it ends in exceptionCaught or channelInactive.
@SuppressWarnings("FutureReturnValueIgnored")
final class Connection extends SimpleChannelInboundHandler<ByteBuf> {
  static final int LENGTH_BYTES = Integer.BYTES;

  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

  private final Channel channel;
  private final ChannelHandlerContext beneathTls;
  private final Identity identity;
  private final OpenLane open;
  private final boolean dialled;
  private volatile boolean heard = true;
  private volatile boolean pinging;
  private volatile long pingedNanos;
  private volatile long roundTripNanos = Long.MAX_VALUE / 2;

  Connection(Channel channel, Identity identity, OpenLane open, boolean dialled) {
    this.channel = channel;
    this.beneathTls = channel.pipeline().context(SslHandler.class);
    this.identity = identity;
    this.open = open;
    this.dialled = dialled;
  }

  /** A frame with its length written, and room for a body of exactly that length. */
  static ByteBuf newFrame(Lane lane, int bodyBytes) {
    lane.requireFits(bodyBytes);
    return ByteBufAllocator.DEFAULT.directBuffer(LENGTH_BYTES + bodyBytes).writeInt(bodyBytes);
  }

  /** The open connection with the shortest queue; of equal ones, the first from {@code turn} on. */
  static @Nullable Connection leastQueued(List<Connection> connections, int turn) {
    Connection best = null;
    for (int i = 0, count = connections.size(); i < count; i++) {
      Connection next = connections.get(Math.floorMod(turn + i, count));
      if (next.isOpen() && (best == null || next.room() > best.room())) {
        best = next;
      }
    }
    return best;
  }

  String peer() {
    return identity.principal().name();
  }

  Identity identity() {
    return identity;
  }

  /** Whether this node dialled it. */
  boolean isDialled() {
    return dialled;
  }

  boolean isOpen() {
    return channel.isActive();
  }

  /** How many more bytes its queue takes. */
  private long room() {
    return channel.bytesBeforeUnwritable();
  }

  /** Takes over the frame. False means that none of it was sent, or ever will be. */
  boolean send(ByteBuf frame) {
    boolean active = channel.isActive();
    if (!active || !channel.isWritable()) {
      open.traffic().overflows.add(active ? 1 : 0);
      frame.release();
      return false;
    }
    open.traffic().sent.add(frame.readableBytes());
    channel.writeAndFlush(frame, channel.voidPromise());
    return true;
  }

  /** Sends a reply, or else closes, so that the other side never waits for a dropped one. */
  boolean reply(ByteBuf frame) {
    boolean sent = send(frame);
    if (!sent) {
      close();
    }
    return sent;
  }

  /** Sends a ping, unless the last one is still out. */
  void ping() {
    if (!pinging) {
      pinging = true;
      pingedNanos = System.nanoTime();
      if (!send(newFrame(open.lane(), 0))) {
        pinging = false;
      }
    }
  }

  /** The shortest recent round trip of a ping. */
  long roundTripNanos() {
    return roundTripNanos;
  }

  void requireAuthor(String member) {
    if (!member.equals(peer())) {
      throw new IllegalArgumentException(peer() + " spoke in another member's name");
    }
  }

  /** Whether anything has arrived since the last call. */
  boolean takeHeard() {
    boolean was = heard;
    heard = false;
    return was;
  }

  void close() {
    // Beneath TLS, whose orderly goodbye would wait behind whatever is stuck.
    beneathTls.close();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {

    if (frame.skipBytes(LENGTH_BYTES).isReadable()) {
      open.handler().frame(this, frame);
    } else if (dialled) {
      long slowlyRising = roundTripNanos + roundTripNanos / 16;
      roundTripNanos = Math.min(System.nanoTime() - pingedNanos, slowlyRising);
      heard = true;
      pinging = false;
    } else {
      send(newFrame(open.lane(), 0));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    open.handler().closed(this);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof IOException) {
      LOG.debug("Lost the {} connection with {}", open.lane(), peer(), cause);
    } else {
      LOG.warn("Closing the {} connection with {}", open.lane(), peer(), cause);
    }
    close();
  }
}
