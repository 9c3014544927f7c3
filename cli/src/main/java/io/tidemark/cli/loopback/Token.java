package io.tidemark.cli.loopback;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.RequestHeaders;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The secret by which a server on loopback tells its own user from the machine's others. */
public record Token(String text) {
  private static final int RANDOM_BYTES = 32;
  private static final Pattern BEARER = Pattern.compile("(?i:bearer) +(\\S+)");

  public static Token random() {
    byte[] random = new byte[RANDOM_BYTES];
    new SecureRandom().nextBytes(random);
    return new Token(HexFormat.of().formatHex(random));
  }

  public boolean isShownIn(RequestHeaders headers) {
    Matcher shown = BEARER.matcher(headers.get(HttpHeaderNames.AUTHORIZATION, ""));
    return shown.matches()
        && MessageDigest.isEqual(shown.group(1).getBytes(ISO_8859_1), text.getBytes(ISO_8859_1));
  }
}
