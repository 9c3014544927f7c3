package io.tidemark.server.peer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import io.tidemark.server.peer.CallFailedException.Fate;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Requests with one reply each. A frame is a call number, a kind and the body. */
public final class Calls {
  /** Answers peers' calls. It is called on the lane's thread, and must not block. */
  public interface Server {
    CompletionStage<byte[]> serve(String peer, byte[] request);
  }

  private static final int MAX_IN_FLIGHT = 16_384;
  private static final int HEADER_BYTES = Long.BYTES + 1;
  private static final int REQUEST = 0;
  private static final int REPLY = 1;
  private static final int FAILURE = 2;
  private static final int NOT_SERVED = 3;

  private record Pending(Connection connection, CompletableFuture<byte[]> reply) {}

  private final Peers peers;
  private final Topic topic;
  private final EventLoop loop;
  private final Server server;
  private final AtomicLong lastNumber = new AtomicLong();
  private final Map<Long, Pending> inFlight = new ConcurrentHashMap<>();

  Calls(Peers peers, Topic topic, Server server) {
    this.peers = peers;
    this.topic = topic;
    this.loop = peers.lane(topic.lane()).loop();
    this.server = server;
  }

  /** Completes on the lane's thread, with the reply or a {@link CallFailedException}. */
  public CompletableFuture<byte[]> call(String peer, byte[] request, Duration deadline) {
    Connection connection = peers.pick(peer, topic.lane(), request.length);
    if (connection == null || inFlight.size() >= MAX_IN_FLIGHT) {
      return neverSent(peer);
    }
    long number = lastNumber.incrementAndGet();
    byte[] frame = frameOf(topic, number, REQUEST, request);
    var reply = new CompletableFuture<byte[]>();
    inFlight.put(number, new Pending(connection, reply));
    if (!connection.send(frame)) {
      inFlight.remove(number);
      return neverSent(peer);
    }
    var timeout =
        loop.schedule(
            () -> fail(reply, Fate.UNKNOWN, peer + " did not reply in time"),
            deadline.toNanos(),
            NANOSECONDS);
    var _ =
        reply.whenComplete(
            (_, _) -> {
              inFlight.remove(number);
              timeout.cancel(false);
            });
    return reply;
  }

  TopicHandler handler() {
    return new TopicHandler() {
      @Override
      public void frame(Connection connection, ByteBuffer frame) {
        long number = frame.getLong();
        int kind = frame.get();
        byte[] body = new byte[frame.remaining()];
        frame.get(body);
        if (kind == REQUEST) {
          serve(connection, number, body);
          return;
        }
        Pending call = inFlight.get(number);
        if (call != null && call.connection().equals(connection)) {
          if (kind == NOT_SERVED) {
            fail(call.reply(), Fate.NEVER_SENT, connection.peer() + " is still starting");
          } else if (kind == FAILURE) {
            fail(call.reply(), Fate.REJECTED, connection.peer() + ": " + new String(body, UTF_8));
          } else {
            call.reply().complete(body);
          }
        }
      }

      @Override
      public void closed(Connection connection) {
        for (Pending call : inFlight.values()) {
          if (call.connection().equals(connection)) {
            fail(call.reply(), Fate.UNKNOWN, "the link to " + connection.peer() + " broke");
          }
        }
      }
    };
  }

  /**
   * Refuses a request on a topic that this node has not opened, so that its caller need not wait.
   */
  static void refuse(Connection connection, Topic topic, ByteBuffer frame) {
    long number = frame.getLong();
    if (frame.get() == REQUEST) {
      connection.reply(frameOf(topic, number, NOT_SERVED, new byte[0]));
    }
  }

  private void serve(Connection connection, long number, byte[] request) {
    var _ =
        CompletableFuture.completedFuture(request)
            .thenCompose(body -> server.serve(connection.peer(), body))
            .thenApply(reply -> frameOf(topic, number, REPLY, reply))
            .exceptionally(
                failure -> frameOf(topic, number, FAILURE, describe(failure).getBytes(UTF_8)))
            .thenAccept(connection::reply);
  }

  private static byte[] frameOf(Topic topic, long number, int kind, byte[] body) {
    ByteBuffer frame = PeerFrames.allocate(topic, HEADER_BYTES + body.length);
    return PeerFrames.bytesOf(frame.putLong(number).put((byte) kind).put(body));
  }

  private static String describe(Throwable failure) {
    Throwable cause =
        failure instanceof CompletionException && failure.getCause() != null
            ? failure.getCause()
            : failure;
    return cause.getMessage() == null ? cause.toString() : cause.getMessage();
  }

  private static void fail(CompletableFuture<byte[]> reply, Fate fate, String why) {
    reply.completeExceptionally(new CallFailedException(fate, why));
  }

  private static CompletableFuture<byte[]> neverSent(String peer) {
    return CompletableFuture.failedFuture(
        new CallFailedException(Fate.NEVER_SENT, "the link to " + peer + " is down or full"));
  }
}
