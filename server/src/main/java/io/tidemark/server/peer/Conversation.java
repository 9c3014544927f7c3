package io.tidemark.server.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.tidemark.log.Packing;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One side of the messages between two nodes on a lane, until one of its connections breaks.
 *
 * <p>A lost packet holds up its stream for a round trip. So over a long link messages take the
 * streams in turn, and while the other side sees many losses, each goes on two of them.
 */
final class Conversation implements Exchange.Sender {
  /** The conversation's ID, the message's number, a wish for two copies, and the packed length. */
  static final int HEADER_BYTES = 2 * Long.BYTES + 1 + Integer.BYTES;

  /** Over a shorter round trip, TCP mends a loss before it matters. */
  private static final long FAR_NANOS = MILLISECONDS.toNanos(10);

  private final long id;
  private final String peer;
  private final Lane lane;
  private final LongSupplier roundTripNanos;
  private final Arrivals arrivals = new Arrivals(System.nanoTime());
  private final CopyOnWriteArrayList<Connection> used = new CopyOnWriteArrayList<>();
  private volatile boolean twiceWanted;
  private long lastNumber;
  private int turn;
  private boolean ended;

  Conversation(long id, String peer, Lane lane, LongSupplier roundTripNanos) {
    this.id = id;
    this.peer = peer;
    this.lane = lane;
    this.roundTripNanos = roundTripNanos;
  }

  long id() {
    return id;
  }

  @Override
  public String peer() {
    return peer;
  }

  @Override
  public boolean reply(byte[] message) {
    boolean sent = send(used, message);
    if (!sent) {
      used.forEach(Connection::close);
    }
    return sent;
  }

  /** Sends on one or two of these connections. False means that the message is never sent. */
  boolean send(List<Connection> connections, byte[] message) {
    lane.requireFits(HEADER_BYTES + message.length);
    byte[] packed = Packing.pack(message);
    int room = Connection.LENGTH_BYTES + HEADER_BYTES + packed.length;
    ByteBuf frame = ByteBufAllocator.DEFAULT.directBuffer(room);
    try {
      frame.writerIndex(Connection.LENGTH_BYTES).writeLong(id).writeLong(0);
      frame.writeBoolean(arrivals.isLossy(System.nanoTime()));
      frame.writeBytes(packed).setInt(0, frame.writerIndex() - Connection.LENGTH_BYTES);
      return numberAndSend(connections, frame);
    } finally {
      frame.release();
    }
  }

  /** The message in a frame whose ID has been read, or null if it has come before. */
  byte @Nullable [] receive(Connection connection, ByteBuf frame) {
    used.addIfAbsent(connection);
    long number = frame.readLong();
    twiceWanted = frame.readBoolean();
    if (!arrivals.add(number, roundTripNanos.getAsLong(), System.nanoTime())) {
      return null;
    }
    return Packing.unpack(ByteBufUtil.getBytes(frame), lane.maxMessageBytes());
  }

  /** If a message or its reply may have been on this connection, sends no more and says so. */
  synchronized boolean endIfUsing(Connection connection) {
    ended |= used.contains(connection);
    return ended;
  }

  private synchronized boolean numberAndSend(List<Connection> connections, ByteBuf frame) {
    frame.setLong(Connection.LENGTH_BYTES + Long.BYTES, lastNumber + 1);
    boolean far = roundTripNanos.getAsLong() >= FAR_NANOS;
    boolean sent = false;
    for (int copies = far && twiceWanted ? 2 : 1; copies > 0 && !ended; copies--) {
      Connection connection = Connection.leastQueued(connections, far ? turn++ : 0);
      if (connection != null) {
        used.addIfAbsent(connection);
        sent |= connection.send(frame.retainedSlice());
      }
    }
    lastNumber += sent ? 1 : 0;
    return sent;
  }
}
