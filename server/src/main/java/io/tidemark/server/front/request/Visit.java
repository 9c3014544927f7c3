package io.tidemark.server.front.request;

import com.google.protobuf.Message;
import io.tidemark.api.TidemarkException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One open call of either interface, and the buffers that it holds against its caller's budget.
 * Only the call's event loop may change it.
 */
public final class Visit {
  /** Buffers are counted in whole units, so ordinary traffic never touches the shared budget. */
  public static final long UNIT_BYTES = 32 << 10;

  private final Caller caller;
  private final Mailbox mailbox;
  private long inputBytes;
  private long outputBytes;
  private long writingBytes;
  private long chargedBytes;
  private boolean ended;

  Visit(Caller caller, Mailbox mailbox) {
    this.caller = caller;
    this.mailbox = mailbox;
  }

  public Caller caller() {
    return caller;
  }

  public Mailbox mailbox() {
    return mailbox;
  }

  /** States how many bytes of replies the client has yet to take. */
  public void holdOutput(long bytes) {
    outputBytes = bytes;
    recharge();
  }

  /**
   * Says that a stream's connection has taken a message of this size. The only sign that the client
   * has it too is that the connection takes the next, so a large one must be followed by another.
   */
  public void handedOver(long bytes) {
    writingBytes = bytes;
    holdOutput(Math.max(0, outputBytes - bytes));
  }

  /** Fetches a stream's next part, and gives it or the failure to {@code send} on the loop. */
  public <T extends Message> void fetch(
      Source<T> source, BiConsumer<Optional<T>, @Nullable Throwable> send) {
    var _ =
        source
            .next()
            .whenComplete(
                (part, thrown) -> {
                  int bytes =
                      thrown == null && part.isPresent() ? part.get().getSerializedSize() : 0;
                  mailbox.postReply(caller, bytes, () -> send.accept(part, thrown));
                });
  }

  /** Says that what was received so far has become requests, which admission counts. */
  public void releaseInput() {
    inputBytes = 0;
    recharge();
  }

  /** Counts part of a message, and refuses it if the caller has too many half sent. */
  void received(int bytes) {
    inputBytes += bytes;
    recharge();
    if (inputBytes >= UNIT_BYTES && !caller.account().bufferBytes().isWithinShare()) {
      throw TidemarkException.overloaded(
          "this identity has too many large requests and replies under way", Duration.ofSeconds(1));
    }
  }

  void end() {
    ended = true;
    recharge();
    caller.account().calls().release(1);
  }

  private void recharge() {
    long bytes = ended ? 0 : (inputBytes + outputBytes + writingBytes) / UNIT_BYTES * UNIT_BYTES;
    if (bytes != chargedBytes) {
      caller.account().bufferBytes().take(bytes - chargedBytes);
      chargedBytes = bytes;
    }
  }
}
