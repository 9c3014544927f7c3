package io.tidemark.server.peer;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.tidemark.server.identity.Identity;
import io.tidemark.wire.v1.Peer.Greeting;
import java.io.IOException;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An authenticated connection on one lane, which carries {@link PeerFrames}. */
final class Connection implements PeerSocket.Listener {

  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

  private final PeerSocket socket;
  private final PeerFrames frames;
  private final Identity identity;
  private final Greeting greeting;
  private final int version;
  private final OpenLane open;
  private final boolean dialled;
  private volatile boolean heard = true;
  private volatile boolean spoke;
  private int silentTicks;

  Connection(
      EpollSocketChannel channel,
      SSLEngine engine,
      Identity identity,
      Greeting greeting,
      int version,
      OpenLane open,
      boolean dialled) {

    this.identity = identity;
    this.greeting = greeting;
    this.version = version;
    this.open = open;
    this.dialled = dialled;
    frames = new PeerFrames(open.lane());
    socket = new PeerSocket(channel, engine, open.loop(), this);
  }

  /** See {@link PeerSocket#start}. */
  void start(byte[] decrypted, byte[] received) {
    socket.start(decrypted, received);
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
    return socket.isOpen();
  }

  /** See {@link SendWindow#load}. */
  double load(int moreBytes) {
    return socket.load(moreBytes, lane().maxQueuedBytes());
  }

  int packetBytes() {
    return socket.packetBytes();
  }

  /** While a connection is not read, TCP holds its sender back. */
  void setReading(boolean reading) {
    socket.setReading(reading);
  }

  void useSystemsCongestionControl() {
    socket.useSystemsCongestionControl();
  }

  /** Any thread may send. False means that none of the frame was sent, or ever will be. */
  @CanIgnoreReturnValue
  boolean send(byte[] frame) {
    if (!socket.send(frame, lane().maxQueuedBytes())) {
      open.traffic().overflows.add(isOpen() ? 1 : 0);
      return false;
    }
    spoke = true;
    open.traffic().sent.add(frame.length);
    return true;
  }

  /** Sends a reply, or else closes, so that the other side never waits for a dropped one. */
  boolean reply(byte[] frame) {
    boolean sent = send(frame);
    if (!sent) {
      close();
    }
    return sent;
  }

  /** Sends an empty frame, unless something else has been sent since the last call. */
  void keepAlive() {
    if (!spoke) {
      var _ = socket.send(PeerFrames.allocate(0).array(), lane().maxQueuedBytes());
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
    socket.close();
  }

  /** Closes the connection because of an error in a message from it. */
  void fail(Throwable cause) {
    socket.close(cause);
  }

  @Override
  public void onBytes(ByteBuffer bytes) throws IOException {
    heard = true; // Part of a frame counts too, since a large one may take long.
    while (bytes.hasRemaining() && isOpen()) {
      ByteBuffer frame = frames.next(bytes);
      if (frame != null && frame.hasRemaining()) {
        TopicHandler handler = open.handlers().get((int) frame.get());
        if (handler != null) {
          handler.frame(this, frame);
        }
      }
    }
  }

  @Override
  public void onClosed(@Nullable Throwable cause) {
    if (cause instanceof IOException && !(cause instanceof InvalidProtocolBufferException)) {
      LOG.debug("Lost the {} connection with {}", open.lane(), peer(), cause);
    } else if (cause != null) {
      LOG.warn("Closing the {} connection with {}", open.lane(), peer(), cause);
    }
    open.handlers().values().forEach(handler -> handler.closed(this));
  }
}
