package io.tidemark.server.peer;

import io.tidemark.log.LogEntry;

/**
 * A kind of traffic with connections of its own, so that it never queues behind another. Each has
 * several streams: a lost packet stalls its own for a round trip, and one cannot fill a long link.
 * The name is sent in the handshake.
 */
public enum Lane {
  /** Small and urgent messages. */
  CONTROL(4, 1, 64 << 10, 1 << 20),
  /** Log entries. */
  BULK(12, 4, LogEntry.MAX_PAYLOAD_BYTES + (64 << 10), 6 << 20),
  /** Proposals on their way to the leader, and its answers. */
  FORWARD(8, 2, 32 << 20, 8 << 20),
  /** Requests with one reply each. */
  CALLS(4, 4, 16 << 20, 32 << 20);

  private final int streams;
  private final int spareStreams;
  private final int maxMessageBytes;
  private final int maxQueuedBytes;

  Lane(int streams, int spareStreams, int maxMessageBytes, int maxQueuedBytes) {
    this.streams = streams;
    this.spareStreams = spareStreams;
    this.maxMessageBytes = maxMessageBytes;
    this.maxQueuedBytes = maxQueuedBytes;
  }

  int streams() {
    return streams;
  }

  /** How many of them, the last, take only what the others cannot. See {@link Congestion}. */
  int spareStreams() {
    return spareStreams;
  }

  public int maxMessageBytes() {
    return maxMessageBytes;
  }

  void requireFits(long messageBytes) {
    if (messageBytes > maxMessageBytes) {
      throw new IllegalArgumentException(
          "%d bytes are over the %s lane's limit of %d"
              .formatted(messageBytes, this, maxMessageBytes));
    }
  }

  /** A stream with more than this waiting to be sent takes no further message. */
  int maxQueuedBytes() {
    return maxQueuedBytes;
  }
}
