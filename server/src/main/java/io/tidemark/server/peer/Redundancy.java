package io.tidemark.server.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tidemark.log.Compression;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Lane#FORWARD} lane to one peer, where a client waits for each message.
 *
 * <p>A lost packet holds up its stream for a round trip, and a resend would take as long. So
 * between regions, while the other side sees many losses, each message goes on two streams.
 */
final class Redundancy {
  /** The message's number, and a wish to be sent two copies. */
  private static final int HEADER_BYTES = Long.BYTES + 1;

  private final AtomicLong lastNumber = new AtomicLong();
  private volatile Arrivals arrivals = new Arrivals(System.nanoTime());
  private volatile boolean twiceWanted;
  private long process;

  void send(List<Connection> connections, boolean far, Topic topic, byte[] message) {
    byte[] packed = Compression.packMessage(message);
    ByteBuf frame = Connection.newFrame(topic, HEADER_BYTES + packed.length);
    frame.writeLong(lastNumber.incrementAndGet());
    frame.writeBoolean(arrivals.isLossy(System.nanoTime())).writeBytes(packed);
    var unused = new ArrayList<>(connections);
    for (int copy = 0; copy < (far && twiceWanted ? 2 : 1); copy++) {
      Connection connection = Connection.quickest(unused, frame.readableBytes());
      if (connection != null) {
        unused.remove(connection);
        connection.send(frame.retainedSlice());
      }
    }
    frame.release();
  }

  /**
   * The packed message in a frame, or null if it is known to have come before. The lane's thread
   * only.
   */
  byte @Nullable [] receive(Connection connection, ByteBuf frame) {
    if (connection.process() != process) {
      process = connection.process();
      arrivals = new Arrivals(System.nanoTime());
    }
    long number = frame.readLong();
    twiceWanted = frame.readBoolean();
    return arrivals.add(number, System.nanoTime()) ? ByteBufUtil.getBytes(frame) : null;
  }
}
