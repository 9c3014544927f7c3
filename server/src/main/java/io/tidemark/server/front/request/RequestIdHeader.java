package io.tidemark.server.front.request;

import com.google.common.base.CharMatcher;
import com.google.common.net.UrlEscapers;
import com.linecorp.armeria.common.RequestHeaders;
import io.netty.util.AsciiString;
import io.tidemark.api.Bytes;
import io.tidemark.api.TidemarkException;

/** Finds a header that was meant to protect a write from its resends, and would not. */
public final class RequestIdHeader {
  private static final String LETTERS = "idempotencykey";

  /** The part of the name that other vendors' forms have in common. */
  private static final String STEM = "dempot";

  private static final int MOST_SLIPS = 3;
  private static final CharMatcher LETTER = CharMatcher.inRange('a', 'z');

  private RequestIdHeader() {}

  /** Refuses a write that has no request ID if one of its headers looks like one. */
  public static void refuseLookalikes(RequestHeaders headers, String remedy) {
    for (AsciiString name : headers.names()) {
      if (isLookalike(LETTER.retainFrom(name))) {
        throw TidemarkException.badRequest(
            "the header %s would not protect this write from a resend; %s"
                .formatted(Bytes.utf8(name.toString()), remedy));
      }
    }
  }

  /**
   * HTTP clients send a question mark for a letter that they cannot encode in a header: the JDK's
   * over HTTP/1.1, and Netty's over HTTP/2 too. So not even a duplicate can be trusted.
   */
  public static void refuseQuestionMarks(Bytes requestId) {
    if (requestId.asUtf8().contains("?")) {
      throw TidemarkException.badRequest(
          "an Idempotency-Key cannot have a question mark, since some clients send one for any letter that is not ASCII. If this is a resend, first look at /v1/request/"
              + UrlEscapers.urlPathSegmentEscaper().escape(requestId.asUtf8()));
    }
  }

  private static boolean isLookalike(String letters) {
    return letters.contains(STEM) || isWithinSlips(letters, 0, 0, MOST_SLIPS);
  }

  /**
   * Whether so few added, dropped or changed letters turn the rest of one name into the other's.
   */
  private static boolean isWithinSlips(String letters, int from, int rightFrom, int slips) {
    int rest = letters.length() - from;
    int rightRest = LETTERS.length() - rightFrom;
    if (Math.abs(rest - rightRest) > slips) {
      return false;
    }
    if (rest == 0 || rightRest == 0) {
      return true;
    }
    if (letters.charAt(from) == LETTERS.charAt(rightFrom)) {
      return isWithinSlips(letters, from + 1, rightFrom + 1, slips);
    }
    return isWithinSlips(letters, from + 1, rightFrom + 1, slips - 1)
        || isWithinSlips(letters, from + 1, rightFrom, slips - 1)
        || isWithinSlips(letters, from, rightFrom + 1, slips - 1);
  }
}
