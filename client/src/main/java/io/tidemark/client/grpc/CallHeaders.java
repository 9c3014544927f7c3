package io.tidemark.client.grpc;

import io.grpc.Metadata;
import io.grpc.Status;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import io.tidemark.wire.Wire;
import java.util.Base64;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The HTTP/2 headers with which a gRPC call begins and ends. */
final class CallHeaders {
  private static final String CONTENT_TYPE = "application/grpc";

  private CallHeaders() {}

  static Http2Headers request(String authority, String method) {
    return new DefaultHttp2Headers()
        .method("POST")
        .scheme("https")
        .authority(authority)
        .path("/" + method)
        .add("content-type", CONTENT_TYPE)
        .add(Wire.READS_PURPOSE_HEADER, "1")
        .add("te", "trailers");
  }

  /**
   * How the call has ended, or null if messages may follow these headers. An answer that is not
   * gRPC's, such as a load balancer's 503, ends it too.
   */
  static @Nullable Status status(Http2Headers headers, boolean last) {
    Integer code = headers.getInt("grpc-status");
    if (code != null) {
      CharSequence message = headers.get("grpc-message");
      return Status.fromCodeValue(code)
          .withDescription(message == null ? null : percentDecoded(message.toString()));
    }
    String http = String.valueOf(headers.status());
    boolean isGrpc = headers.get("content-type", "").toString().startsWith(CONTENT_TYPE);
    if (!last && (http.startsWith("1") || (http.equals("200") && isGrpc))) {
      return null;
    }
    Status status =
        switch (http) {
          case "401" -> Status.UNAUTHENTICATED;
          case "403" -> Status.PERMISSION_DENIED;
          default -> Status.UNAVAILABLE;
        };
    return status.withDescription("the answer is not gRPC's; its HTTP status is " + http);
  }

  /** The binary headers, in one of which a node explains a failure. */
  static Metadata binary(Http2Headers headers) {
    var metadata = new Metadata();
    for (Map.Entry<CharSequence, CharSequence> header : headers) {
      String name = header.getKey().toString();
      if (name.endsWith(Metadata.BINARY_HEADER_SUFFIX)) {
        metadata.put(
            Metadata.Key.of(name, Metadata.BINARY_BYTE_MARSHALLER),
            Base64.getDecoder().decode(header.getValue().toString()));
      }
    }
    return metadata;
  }

  /** Unlike in a query, a plus stands for itself. */
  private static String percentDecoded(String text) {
    try {
      return QueryStringDecoder.decodeComponent(text.replace("+", "%2B"));
    } catch (IllegalArgumentException e) {
      return text;
    }
  }
}
