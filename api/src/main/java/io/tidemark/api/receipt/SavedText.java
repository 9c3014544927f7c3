package io.tidemark.api.receipt;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.Bytes;
import io.tidemark.api.TidemarkException;
import java.nio.charset.StandardCharsets;
import java.util.Base64;

/** Reads the text of files that people save, mail and edit. */
final class SavedText {
  private static final String BYTE_ORDER_MARK = "\ufeff";

  private SavedText() {}

  /** Undoes what an editor or a shell may do on Windows: a byte-order mark, UTF-16, and CRLF. */
  static String of(Bytes file) {
    boolean isWide =
        file.startsWith(Bytes.wrap(BYTE_ORDER_MARK.getBytes(StandardCharsets.UTF_16LE)))
            || file.startsWith(Bytes.wrap(BYTE_ORDER_MARK.getBytes(StandardCharsets.UTF_16BE)));
    String text = new String(file.array(), isWide ? UTF_16 : UTF_8);
    return (text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text).replace("\r\n", "\n");
  }

  static String base64(Bytes bytes) {
    return Base64.getEncoder().encodeToString(bytes.array());
  }

  static Bytes fromBase64(String what, String text) {
    try {
      return Bytes.wrap(Base64.getDecoder().decode(text));
    } catch (IllegalArgumentException e) {
      throw TidemarkException.badRequest(what + " is not Base64").withCause(e);
    }
  }

  static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw TidemarkException.badRequest(otherwise);
    }
  }
}
