package io.tidemark.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.Channel;
import io.tidemark.api.Bytes;
import io.tidemark.api.TidemarkException;
import io.tidemark.wire.v1.ClientMessage;
import io.tidemark.wire.v1.ServerMessage;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * A client's thread, clock, randomness and network. Simulators and tests supply their own, by
 * {@link ClientBuilder#environment}. Tasks and callbacks run one at a time, on the <em>loop</em>,
 * and never inside the call that caused them.
 */
public interface Environment extends Executor {
  /** Monotonic. Any thread may ask. */
  long nanoTime();

  RandomGenerator random();

  /** Whether the loop may need the calling thread, which so must not wait for it. */
  boolean inLoop();

  /** Tells how long a write took. While slow writes stream, the loop may gather its events. */
  default void writeAnswered(long waitNanos) {}

  /** Tells the loop that a call other than a write is under way. */
  default void readSent() {}

  /** Runs the task after a delay, unless the returned action is run first. */
  @CanIgnoreReturnValue
  Runnable schedule(Runnable task, long delayNanos);

  /** Begins to open a session with the node at this address. */
  Connection connect(URI url, Listener listener);

  /** One session with a node. After it is closed, its listener hears no more. */
  interface Connection {
    /** Whether a message would leave now, and not wait in a buffer. */
    boolean isReady();

    void send(ClientMessage message);

    /** The serial number of the node's certificate in hexadecimal, once the node has spoken. */
    default String serial() {
      return "";
    }

    /**
     * How long ago two nodes that are not revoked both signed a head which names just these revoked
     * serial numbers. Empty if the note does not prove that.
     */
    default Optional<Duration> ageOfAgreement(Bytes note, List<String> revoked) {
      return Optional.empty();
    }

    /** For feeds and backups, which run beside the session. */
    default Channel channel() {
      throw new UnsupportedOperationException("this environment has only sessions");
    }

    void close();
  }

  /** What a session reports. */
  interface Listener {
    void received(ServerMessage message);

    /** Some bytes have come, which shows that the node lives though no message is whole yet. */
    void receiving();

    /** {@link Connection#isReady} has become true. */
    void ready();

    void closed(TidemarkException why);
  }
}
