package io.tidemark.cli.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.RequestHeaders;
import io.tidemark.api.TidemarkException;
import java.security.MessageDigest;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Decides by its headers alone whether a request may use the gateway's identity. */
final class Door {
  private static final Pattern LOOPBACK =
      Pattern.compile("(?i)(127\\.0\\.0\\.1|localhost|\\[::1])(:[0-9]+)?");
  private static final Pattern BEARER = Pattern.compile("(?i:bearer) +(\\S+)");

  private final byte[] token;

  Door(String token) {
    this.token = token.getBytes(ISO_8859_1);
  }

  /** Throws unless it may. */
  void require(RequestHeaders headers) {
    // A page can have its own name resolve to this machine, but cannot change the name it sends.
    if (!LOOPBACK.matcher(Objects.requireNonNullElse(headers.authority(), "")).matches()) {
      throw TidemarkException.forbidden("address the gateway as 127.0.0.1 or localhost");
    }
    // Browsers send these, and no script can stop them. Node.js's fetch sends neither.
    if (headers.contains(HttpHeaderNames.ORIGIN)
        || headers.contains(HttpHeaderNames.SEC_FETCH_SITE)) {
      throw TidemarkException.forbidden("the gateway serves no web page or browser");
    }
    Matcher shown = BEARER.matcher(headers.get(HttpHeaderNames.AUTHORIZATION, ""));
    if (!shown.matches() || !MessageDigest.isEqual(shown.group(1).getBytes(ISO_8859_1), token)) {
      throw TidemarkException.forbidden(
          "send the header 'Authorization: Bearer TOKEN', with the token in the file that the gateway named at its start");
    }
    if (headers.contains("tidemark-head") || headers.contains("tidemark-signed-head")) {
      throw TidemarkException.badRequest(
          "the gateway keeps its own heads, and would not check yours; leave them out");
    }
  }
}
