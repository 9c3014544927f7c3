package io.tidemark.cli.gateway;

import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.RequestHeaders;
import io.tidemark.api.TidemarkException;
import io.tidemark.cli.loopback.Loopback;
import io.tidemark.cli.loopback.Token;

/** Decides by its headers alone whether a request may use the gateway's identity. */
final class Door {
  private final Token token;

  Door(String token) {
    this.token = new Token(token);
  }

  /** Throws unless it may. */
  void require(RequestHeaders headers) {
    if (!Loopback.isAddressed(headers)) {
      throw TidemarkException.forbidden("address the gateway as 127.0.0.1 or localhost");
    }
    // Browsers send these, and no script can stop them. Node.js's fetch sends neither.
    if (headers.contains(HttpHeaderNames.ORIGIN)
        || headers.contains(HttpHeaderNames.SEC_FETCH_SITE)) {
      throw TidemarkException.forbidden("the gateway serves no web page or browser");
    }
    if (!token.isShownIn(headers)) {
      throw TidemarkException.forbidden(
          "send the header 'Authorization: Bearer TOKEN', with the token in the file that the gateway named at its start");
    }
    if (headers.contains("tidemark-head") || headers.contains("tidemark-signed-head")) {
      throw TidemarkException.badRequest(
          "the gateway keeps its own heads, and would not check yours; leave them out");
    }
  }
}
