package io.tidemark.client.grpc;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.grpc.Attributes;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.PrototypeMarshaller;
import io.grpc.Status;
import io.netty.handler.codec.http2.Http2Headers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One call with protobuf messages, on one HTTP/2 stream. It has no deadline and sends no metadata.
 *
 * <p>Any thread may use it, and its state belongs to the loop. Its listener is called on the call's
 * executor, or else on the loop, and never from inside one of the call's own methods.
 */
final class DirectCall<Q, R> extends ClientCall<Q, R> {
  /** The call is not ready while this much waits for the node's window or for the socket. */
  private static final int UNSENT_BYTES = 32 << 10;

  private record End(Status status, Metadata trailers) {}

  private final DirectChannel channel;
  private final String method;
  private final Class<R> replyClass;
  private final Parser<?> parser;
  private final Executor callbacks;
  private final Runnable onBytes;
  private final MessageFrames frames = new MessageFrames();

  /** What was sent before the call had its stream. */
  private final List<Runnable> early = new ArrayList<>();

  /** Messages that the listener has not asked for yet. The stream's window bounds them. */
  private final Queue<byte[]> unread = new ArrayDeque<>();

  private Listener<R> listener = new Listener<>() {};
  private volatile @Nullable Http2Streams streams;
  private int stream;
  private volatile boolean ready;
  private long wanted;
  private int unreadBytes;

  /** Bytes received that have not been given back to the stream's window. */
  private int heldBytes;

  private @Nullable End end;
  private boolean endTold;

  DirectCall(DirectChannel channel, MethodDescriptor<Q, R> method, CallOptions options) {
    if (options.getDeadline() != null) {
      throw new IllegalArgumentException("a direct call has no deadline");
    }
    this.channel = channel;
    this.method = method.getFullMethodName();
    var replies = (PrototypeMarshaller<R>) method.getResponseMarshaller();
    replyClass = replies.getMessageClass();
    parser = ((MessageLite) requireNonNull(replies.getMessagePrototype())).getParserForType();
    callbacks = Objects.requireNonNullElse(options.getExecutor(), Runnable::run);
    onBytes = options.getOption(DirectChannel.ON_BYTES);
  }

  @Override
  public void start(Listener<R> listener, Metadata metadata) {
    if (!metadata.keys().isEmpty()) {
      throw new IllegalArgumentException("a direct call sends no metadata");
    }
    this.listener = listener;
    channel.onLoop(() -> channel.start(this));
  }

  @Override
  public void request(int messages) {
    channel.later(
        () -> {
          wanted += messages;
          deliver();
          if (streams != null && end == null) {
            streams.consume(stream, releaseBytes());
          }
        });
  }

  @Override
  public void sendMessage(Q message) {
    ByteBuffer frame = MessageFrames.frame((MessageLite) message);
    channel.onLoop(() -> send(frame));
  }

  @Override
  public void halfClose() {
    channel.onLoop(() -> send(null));
  }

  @Override
  public void cancel(@Nullable String message, @Nullable Throwable cause) {
    channel.onLoop(() -> abort(Status.CANCELLED.withDescription(message).withCause(cause)));
  }

  @Override
  public boolean isReady() {
    return ready;
  }

  @Override
  public Attributes getAttributes() {
    Http2Streams connected = streams;
    return connected == null
        ? Attributes.EMPTY
        : Attributes.newBuilder().set(Grpc.TRANSPORT_ATTR_SSL_SESSION, connected.tls).build();
  }

  void open(Http2Streams connected) {
    if (end == null) {
      stream = connected.open(this, CallHeaders.request(channel.authority(), method));
      streams = connected;
      unsent(0);
      early.forEach(Runnable::run);
      early.clear();
    }
  }

  /** Takes a piece of the stream, and returns how many more bytes the node may now send. */
  int received(ByteBuffer piece) {
    onBytes.run();
    heldBytes += piece.remaining();
    try {
      byte[] message;
      while (end == null && (message = frames.next(piece)) != null) {
        unread.add(message);
        unreadBytes += MessageFrames.PREFIX_BYTES + message.length;
        deliver();
      }
    } catch (IOException e) {
      abort(Status.INTERNAL.withCause(e));
    }
    return releaseBytes();
  }

  void received(Http2Headers headers, boolean last) {
    Status status = CallHeaders.status(headers, last);
    if (status != null) {
      end(status, CallHeaders.binary(headers));
    }
  }

  void end(Status status) {
    end(status, new Metadata());
  }

  /** The listener hears of the end once it has taken the messages that came before. */
  private void end(Status status, Metadata trailers) {
    if (end == null) {
      end = new End(status, trailers);
      ready = false;
      if (streams != null) {
        streams.release(stream);
      }
      channel.later(this::deliver);
    }
  }

  /** Ends the call and drops its unread messages, so it cannot count as a success any more. */
  private void abort(Status status) {
    unread.clear();
    end = null;
    end(status);
  }

  private void send(@Nullable ByteBuffer message) {
    Http2Streams connected = streams;
    if (end != null) {
      return;
    }
    if (connected == null) {
      early.add(() -> send(message));
      return;
    }
    connected.send(stream, message);
  }

  /** Takes note of how much waits for the node's window or for the socket. */
  void unsent(long unsentBytes) {
    if (end != null || unsentBytes >= UNSENT_BYTES) {
      ready = false;
    } else if (!ready) {
      ready = true;
      channel.later(() -> callbacks.execute(listener::onReady));
    }
  }

  private void deliver() {
    try {
      while (wanted > 0 && !unread.isEmpty()) {
        byte[] message = unread.remove();
        wanted--;
        unreadBytes -= MessageFrames.PREFIX_BYTES + message.length;
        R reply = replyClass.cast(parser.parseFrom(message));
        callbacks.execute(() -> listener.onMessage(reply));
      }
    } catch (IOException | RuntimeException e) {
      abort(Status.CANCELLED.withDescription("a reply could not be read").withCause(e));
    }
    End ended = end;
    if (ended != null && unread.isEmpty() && !endTold) {
      endTold = true;
      callbacks.execute(() -> listener.onClose(ended.status(), ended.trailers()));
    }
  }

  /** Only whole messages that wait are held against the window, as one may be larger than it. */
  private int releaseBytes() {
    int released = Math.max(0, heldBytes - unreadBytes);
    heldBytes -= released;
    return released;
  }
}
