package io.tidemark.server.peer;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import io.tidemark.server.identity.Identity;
import io.tidemark.wire.v1.Peer.Greeting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An authenticated connection on one lane. A frame is a 4-byte length and that many bytes, of which
 * the first names the topic; an empty frame only keeps the connection alive.
 */
// A failed write or close needs no listener: it ends in exceptionCaught or channelInactive.
@SuppressWarnings("FutureReturnValueIgnored")
final class Connection extends SimpleChannelInboundHandler<ByteBuf> {
  static final int LENGTH_BYTES = Integer.BYTES;

  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

  private final Channel channel;
  private final ChannelHandlerContext beneathTls;
  private final Identity identity;
  private final Greeting greeting;
  private final int version;
  private final OpenLane open;
  private final boolean dialled;
  private volatile boolean heard = true;
  private volatile boolean spoke;
  private int silentTicks;

  Connection(
      Channel channel,
      Identity identity,
      Greeting greeting,
      int version,
      OpenLane open,
      boolean dialled) {
    this.channel = channel;
    this.beneathTls = channel.pipeline().context(SslHandler.class);
    this.identity = identity;
    this.greeting = greeting;
    this.version = version;
    this.open = open;
    this.dialled = dialled;
  }

  /** A frame with its length and topic written, and room for a body of exactly that length. */
  static ByteBuf newFrame(Topic topic, int bodyBytes) {
    topic.lane().requireFits(1 + bodyBytes);
    return newFrame(1 + bodyBytes).writeByte(topic.code());
  }

  /** The same with no topic: a greeting, or with no bytes, a keep-alive. */
  static ByteBuf newFrame(int bytes) {
    return ByteBufAllocator.DEFAULT.directBuffer(LENGTH_BYTES + bytes).writeInt(bytes);
  }

  static ByteBuf frameOf(Topic topic, MessageLite message) {
    int bytes = message.getSerializedSize();
    ByteBuf frame = newFrame(topic, bytes);
    try {
      var out = CodedOutputStream.newInstance(frame.nioBuffer(frame.writerIndex(), bytes));
      message.writeTo(out);
      out.flush();
    } catch (IOException e) {
      frame.release();
      throw new UncheckedIOException(e);
    }
    return frame.writerIndex(frame.writerIndex() + bytes);
  }

  /** The first connection that can send so many bytes at once, or else the one done soonest. */
  static @Nullable Connection quickest(List<Connection> connections, int bytes) {
    Connection best = null;
    double least = Double.POSITIVE_INFINITY;
    for (Connection next : connections) {
      double load = next.load(bytes);
      if (load <= 1) {
        return next;
      }
      if (load < least) {
        best = next;
        least = load;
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

  /** Tells one run of the peer from another, and from a copy of it. */
  long process() {
    return greeting.getProcess();
  }

  /** The version of the protocol that the two ends have agreed on. */
  int version() {
    return version;
  }

  Lane lane() {
    return open.lane();
  }

  int stream() {
    return greeting.getStream();
  }

  /** Whether this node dialled it. */
  boolean isDialled() {
    return dialled;
  }

  boolean isOpen() {
    return channel.isActive();
  }

  private double load(int moreBytes) {
    long room = channel.bytesBeforeUnwritable();
    long queued = Math.max(0, lane().maxQueuedBytes() - room);
    return room == 0 ? Double.MAX_VALUE : SendWindow.of(channel).load(queued + moreBytes);
  }

  /** While a connection is not read, TCP holds its sender back. */
  void setReading(boolean reading) {
    channel.config().setAutoRead(reading);
  }

  void useSystemsCongestionControl() {
    Congestion.leaveToSystem(channel);
  }

  /** Takes over the frame. False means that none of it was sent, or ever will be. */
  boolean send(ByteBuf frame) {
    boolean active = channel.isActive();
    if (!active || !channel.isWritable()) {
      open.traffic().overflows.add(active ? 1 : 0);
      frame.release();
      return false;
    }
    spoke = true;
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

  /** Sends an empty frame, unless something else has been sent since the last call. */
  void keepAlive() {
    if (!spoke && channel.isWritable()) {
      channel.writeAndFlush(newFrame(0), channel.voidPromise());
    }
    spoke = false;
  }

  /** Counts one tick, and returns for how many in a row nothing has arrived. */
  int countSilence() {
    silentTicks = heard ? 0 : silentTicks + 1;
    heard = false;
    return silentTicks;
  }

  void close() {
    // Beneath TLS, whose orderly goodbye would wait behind whatever is stuck.
    beneathTls.close();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) throws IOException {
    if (frame.skipBytes(LENGTH_BYTES).isReadable()) {
      TopicHandler handler = open.handlers().get((int) frame.readByte());
      if (handler != null) {
        handler.frame(this, frame);
      }
    }
  }

  /** Part of a frame counts too, since a large one may take long. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    heard = true;
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    open.handlers().values().forEach(handler -> handler.closed(this));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    fail(cause);
  }

  /** Closes the connection because of an error on it, or in a message from it. */
  void fail(Throwable cause) {
    if (cause instanceof IOException && !(cause instanceof InvalidProtocolBufferException)) {
      LOG.debug("Lost the {} connection with {}", open.lane(), peer(), cause);
    } else {
      LOG.warn("Closing the {} connection with {}", open.lane(), peer(), cause);
    }
    close();
  }
}
