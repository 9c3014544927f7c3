package io.tidemark.client;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.tidemark.api.Bytes;
import io.tidemark.api.TidemarkException;
import io.tidemark.client.grpc.DirectChannel;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ClientMessage;
import io.tidemark.wire.v1.Failure;
import io.tidemark.wire.v1.ServerMessage;
import io.tidemark.wire.v1.TidemarkGrpc;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** One gRPC connection and the session stream on it. */
final class Session extends ClientCall.Listener<ServerMessage> implements Environment.Connection {
  /** Other alerts, such as that of a damaged record, say nothing about the identity. */
  private static final Pattern CERTIFICATE_ALERT =
      Pattern.compile("(?i)alert.*(certificate|unknown_ca)");

  private final DirectChannel channel;
  private final ClientCall<ClientMessage, ServerMessage> call;
  private final Environment.Listener listener;
  private final AgreedHeads agreedHeads;
  private @Nullable String serial;
  private boolean closed;

  private Session(DirectChannel channel, Environment.Listener listener, AgreedHeads agreedHeads) {
    this.channel = channel;
    this.listener = listener;
    this.agreedHeads = agreedHeads;
    call = channel.newCall(TidemarkGrpc.getSessionMethod(), CallOptions.DEFAULT);
  }

  static Session open(
      DirectChannel channel, Environment.Listener listener, AgreedHeads agreedHeads) {
    Session session = new Session(channel, listener, agreedHeads);
    session.call.start(session, new Metadata());
    // Replies are bounded by the requests in flight, so they need no flow control of their own.
    session.call.request(Integer.MAX_VALUE);
    return session;
  }

  /** The channel, with a task that runs on the loop whenever any of its calls receives bytes. */
  static Channel watched(Channel channel, Runnable onBytes) {
    return ClientInterceptors.intercept(
        channel,
        new ClientInterceptor() {
          @Override
          public <Q, R> ClientCall<Q, R> interceptCall(
              MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
            return next.newCall(method, options.withOption(DirectChannel.ON_BYTES, onBytes));
          }
        });
  }

  @Override
  public Channel channel() {
    return channel;
  }

  @Override
  public String serial() {
    if (serial == null) {
      serial = readSerial();
    }
    return serial;
  }

  @Override
  public Optional<Duration> ageOfAgreement(Bytes note, List<String> revoked) {
    return agreedHeads.timeOf(note, revoked).map(time -> Duration.between(time, Instant.now()));
  }

  private String readSerial() {
    SSLSession tls =
        Objects.requireNonNull(call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION));
    try {
      return ((X509Certificate) tls.getPeerCertificates()[0]).getSerialNumber().toString(16);
    } catch (SSLPeerUnverifiedException e) {
      throw TidemarkException.unavailable("the node has shown no certificate");
    }
  }

  @Override
  public boolean isReady() {
    return call.isReady();
  }

  @Override
  public void send(ClientMessage message) {
    call.sendMessage(message);
  }

  @Override
  public void close() {
    closed = true;
    channel.close();
  }

  @Override
  public void onMessage(ServerMessage message) {
    if (!closed) {
      listener.received(message);
    }
  }

  @Override
  public void onReady() {
    if (!closed) {
      listener.ready();
    }
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    if (!closed) {
      listener.closed(error(status, trailers));
    }
  }

  /** Tells a refused identity, which no retry mends, from a node that is away. */
  static TidemarkException error(Status status, @Nullable Metadata trailers) {
    Failure failure = trailers == null ? null : trailers.get(Wire.FAILURE_TRAILER);
    if (failure != null) {
      return Wire.exception(failure);
    }
    String text = Objects.requireNonNullElse(status.getDescription(), status.getCode().name());
    boolean refused =
        status.getCode() == Status.Code.UNAUTHENTICATED
            || status.getCode() == Status.Code.PERMISSION_DENIED;
    for (Throwable cause = status.getCause(); cause != null; cause = cause.getCause()) {
      text = Objects.requireNonNullElse(cause.getMessage(), text);
      refused |=
          cause instanceof CertificateException
              || (cause instanceof SSLException && CERTIFICATE_ALERT.matcher(text).find());
    }
    return refused ? TidemarkException.forbidden(text) : TidemarkException.unavailable(text);
  }
}
