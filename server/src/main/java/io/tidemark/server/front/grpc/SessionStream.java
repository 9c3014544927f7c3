package io.tidemark.server.front.grpc;

import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.netty.channel.Channel;
import io.tidemark.api.TidemarkException;
import io.tidemark.server.front.port.DirectStream;
import io.tidemark.server.front.port.DirectStreams;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ClientMessage;
import io.tidemark.wire.v1.ServerMessage;
import org.jspecify.annotations.Nullable;

/**
 * The gRPC call under a session. Each message takes the {@link DirectStream} if it can, and goes
 * through Armeria otherwise. Belongs to the call's loop.
 */
final class SessionStream implements StreamObserver<byte[]>, DirectStream.Receiver {
  /** The session. */
  interface Listener {
    /** Once this has been false, {@link #readMore} must be called when it is true again. */
    boolean wantsMessages();

    void onMessage(ClientMessage message);

    /** A message that may be large, or malformed. */
    void onUnparsed(byte[] message);

    /** The connection has taken the last message, and is ready for another. */
    void onSent();

    /** The client will send nothing more, and still listens. */
    void onInputEnded();

    void onCancelled();
  }

  private final ServerCallStreamObserver<ServerMessage> call;
  private final Listener listener;
  private @Nullable DirectStream direct;

  /** Whether Armeria has been asked for a message that it has not delivered. */
  private boolean asked;

  SessionStream(ServerCallStreamObserver<ServerMessage> call, Listener listener) {
    this.call = call;
    this.listener = listener;
  }

  /** Call it while the call is being opened. */
  void start(Channel connection) {
    call.disableAutoRequest();
    call.setOnReadyHandler(listener::onSent);
    call.setOnCancelHandler(listener::onCancelled);
    direct = DirectStreams.open(connection, this);
  }

  void readMore() {
    if (!asked && (direct == null || direct.hasPassedOn()) && listener.wantsMessages()) {
      asked = true;
      call.request(1);
    }
  }

  boolean isReady() {
    return call.isReady();
  }

  /** Call it only while the stream {@link #isReady}. */
  void send(ServerMessage message) {
    if (direct != null && direct.send(message)) {
      listener.onSent();
    } else {
      call.onNext(message);
    }
  }

  void complete() {
    call.onCompleted();
  }

  void fail(TidemarkException reason) {
    call.onError(GrpcErrors.exception(Wire.failure(reason)));
  }

  @Override
  public boolean offer(byte[] message, int length) {
    if (!listener.wantsMessages()) {
      return false;
    }
    try {
      listener.onMessage(ClientMessage.parser().parseFrom(message, 0, length));
      return true;
    } catch (InvalidProtocolBufferException _) {
      return false; // It comes again through Armeria, and then ends the session.
    }
  }

  @Override
  public void onPassedOn() {
    readMore();
  }

  @Override
  public void onNext(byte[] message) {
    asked = false;
    if (direct != null) {
      direct.deliveredByArmeria();
    }
    listener.onUnparsed(message);
    readMore();
  }

  @Override
  public void onCompleted() {
    listener.onInputEnded();
  }

  @Override
  public void onError(Throwable cause) {
    listener.onCancelled();
  }
}
