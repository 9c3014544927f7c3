package io.tidemark.server.front.request;

import com.linecorp.armeria.common.RequestHeaders;
import io.netty.util.AsciiString;
import io.tidemark.api.Bytes;
import io.tidemark.api.TidemarkException;

/** Finds a header that was meant to protect a write from its resends, and would be ignored. */
public final class RequestIdHeader {
  /** The part of the name that its misspellings and other vendors' forms have in common. */
  private static final String STEM = "dempot";

  private RequestIdHeader() {}

  /** Refuses a write that has no request ID if one of its headers looks like one. */
  public static void refuseLookalikes(RequestHeaders headers, String remedy) {
    for (AsciiString name : headers.names()) {
      if (name.contains(STEM)) {
        throw TidemarkException.badRequest(
            "the header %s would not protect this write from a resend; %s"
                .formatted(Bytes.utf8(name.toString()), remedy));
      }
    }
  }
}
