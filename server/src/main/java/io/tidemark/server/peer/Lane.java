package io.tidemark.server.peer;

import io.tidemark.consensus.message.MessageCodec;

/** A kind of traffic with connections of its own. The name is sent in the handshake. */
public enum Lane {
  /** Votes and heartbeats. Its health stands for that of the whole link. */
  CONTROL(1, 64 << 10, 1 << 20),
  /**
   * Acknowledgements. Each covers those before it, so one on another stream makes up for a loss.
   */
  ACK(4, 64 << 10, 1 << 20),

  /** Log entries. One TCP stream cannot fill a long link, so there are several. */
  BULK(4, BulkFrame.MAX_HEADER_BYTES + MessageCodec.MAX_MESSAGE_BYTES, 16 << 20),
  /** Clients' writes on their way to the leader, and the replies. */
  FORWARD(8, 32 << 20, 8 << 20),
  /** Short questions to the leader, such as the status of an ID. */
  QUESTION(1, 4 << 20, 8 << 20),
  /** Checkpoints. */
  TRANSFER(1, 16 << 20, 32 << 20);

  private final int streams;
  private final int maxMessageBytes;
  private final int maxQueuedBytes;

  Lane(int streams, int maxMessageBytes, int maxQueuedBytes) {
    this.streams = streams;
    this.maxMessageBytes = maxMessageBytes;
    this.maxQueuedBytes = maxQueuedBytes;
  }

  int streams() {
    return streams;
  }

  public int maxMessageBytes() {
    return maxMessageBytes;
  }

  void requireFits(int messageBytes) {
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
