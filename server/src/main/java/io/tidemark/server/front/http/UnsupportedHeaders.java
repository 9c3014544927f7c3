package io.tidemark.server.front.http;

import com.linecorp.armeria.common.RequestHeaders;
import io.tidemark.api.Bytes;
import io.tidemark.api.TidemarkException;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the headers by which HTTP makes a change conditional, or gives it another meaning. If one
 * were ignored, a {@code PUT} with {@code If-None-Match: *} would overwrite a value.
 */
final class UnsupportedHeaders {
  private UnsupportedHeaders() {}

  static void refuse(RequestHeaders headers) {
    headers.forEach(
        (name, value) -> {
          String remedy = remedy(name.toString(), value);
          if (remedy != null) {
            throw TidemarkException.badRequest(
                "the header %s is not supported; %s"
                    .formatted(Bytes.utf8(name.toString()), remedy));
          }
        });
  }

  /** What to do instead, or null if the header is harmless. */
  private static @Nullable String remedy(String name, String value) {
    if (name.equals("if") || name.startsWith("if-")) {
      return "to write only if a key is absent or has a version, list it in the reads of POST /v1/commit";
    }
    return switch (name) {
      case "content-range" -> "send the whole value";
      case "content-encoding" ->
          value.equalsIgnoreCase("identity") ? null : "send the body as it is to be read or stored";
      case "x-http-method-override", "x-http-method", "x-method-override" ->
          "use that method itself";
      default -> null;
    };
  }
}
