package io.tidemark.server.front.grpc;

import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServiceDescriptor;
import io.grpc.stub.ServerCalls;
import io.tidemark.wire.v1.ServerMessage;
import io.tidemark.wire.v1.TidemarkGrpc;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/** Has gRPC hand over a session's messages as bytes, so that they can be {@link Screened}. */
final class RawSessions implements MethodDescriptor.Marshaller<byte[]> {
  private RawSessions() {}

  /** The service, with this handler in place of its own for sessions. */
  static ServerServiceDefinition in(
      ServerServiceDefinition service,
      ServerCalls.BidiStreamingMethod<byte[], ServerMessage> handler) {
    var typed = TidemarkGrpc.getSessionMethod();
    var raw = typed.toBuilder(new RawSessions(), typed.getResponseMarshaller()).build();
    var others =
        service.getMethods().stream()
            .filter(method -> !method.getMethodDescriptor().equals(typed))
            .toList();
    var described =
        ServiceDescriptor.newBuilder(TidemarkGrpc.SERVICE_NAME)
            .setSchemaDescriptor(service.getServiceDescriptor().getSchemaDescriptor())
            .addMethod(raw);
    others.forEach(method -> described.addMethod(method.getMethodDescriptor()));
    var whole = ServerServiceDefinition.builder(described.build());
    others.forEach(whole::addMethod);
    return whole.addMethod(raw, ServerCalls.asyncBidiStreamingCall(handler)).build();
  }

  @Override
  public InputStream stream(byte[] message) {
    return new ByteArrayInputStream(message);
  }

  @Override
  public byte[] parse(InputStream message) {
    try {
      byte[] bytes = new byte[message.available()];
      message.readNBytes(bytes, 0, bytes.length);
      return bytes;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
