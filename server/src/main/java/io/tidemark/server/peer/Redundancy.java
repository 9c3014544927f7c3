package io.tidemark.server.peer;

import com.google.protobuf.MessageLite;
import io.tidemark.log.Compression;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;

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

  /** Numbers a message, and compresses it if it is longer than {@code mostPlainBytes}. */
  byte[] frameOf(Topic topic, MessageLite message, int mostPlainBytes) {
    int bytes = message.getSerializedSize();
    if (bytes <= mostPlainBytes) {
      ByteBuffer frame =
          PeerFrames.allocate(topic, HEADER_BYTES + Compression.HEADER_BYTES + bytes);
      return PeerFrames.fill(number(frame).putInt(Compression.PLAIN), message);
    }
    byte[] frame =
        Compression.packMessage(
            bytes,
            plain -> PeerFrames.fill(ByteBuffer.wrap(plain), message),
            PeerFrames.HEADER_BYTES + HEADER_BYTES);
    return PeerFrames.bytesOf(number(PeerFrames.begin(topic, frame)));
  }

  boolean isTwiceWanted() {
    return twiceWanted;
  }

  /**
   * Reads a frame up to its packed message, and returns false if that is known to have come before.
   * The lane's thread only.
   */
  boolean receive(Connection connection, ByteBuffer frame) {
    if (connection.process() != process) {
      process = connection.process();
      arrivals = new Arrivals(System.nanoTime());
    }
    long number = frame.getLong();
    twiceWanted = frame.get() != 0;
    return arrivals.add(number, System.nanoTime());
  }

  private ByteBuffer number(ByteBuffer frame) {
    return frame
        .putLong(lastNumber.incrementAndGet())
        .put((byte) (arrivals.isLossy(System.nanoTime()) ? 1 : 0));
  }
}
