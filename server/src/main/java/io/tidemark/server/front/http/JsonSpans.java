package io.tidemark.server.front.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.TidemarkException;
import io.tidemark.wire.Wire;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Cuts an object or an array of JSON into the bytes of its values, by their brackets and quotes
 * alone. Whoever takes a value judges it. A parser would refuse the whole document for one value's
 * mistake, such as a field that is there twice, or the {@code NaN} that Python writes.
 */
final class JsonSpans {
  private final byte[] text;
  private final String what;
  private int at;

  private JsonSpans(ByteString json, String what) {
    text = json.toByteArray();
    this.what = what;
  }

  /** Gives each field's name and value, or throws if the text is not one object. */
  static void forEachField(ByteString json, String what, BiConsumer<String, ByteString> take) {
    var in = new JsonSpans(json, what);
    in.container(
        '{',
        '}',
        "one object",
        () -> {
          String name = text(in.value(), "a field's name");
          in.require(in.take(':'), "one object");
          take.accept(name, in.value());
        });
  }

  /** Gives each element, or throws if the text is not one array. */
  static void forEachElement(ByteString json, String what, Consumer<ByteString> take) {
    var in = new JsonSpans(json, what);
    in.container('[', ']', "an array", () -> take.accept(in.value()));
  }

  /** The string that a value is. Throws if it is anything else. */
  static String text(ByteString value, String what) {
    int last = value.size() - 1;
    if (last < 1 || value.byteAt(0) != '"' || !value.isValidUtf8()) {
      throw TidemarkException.badRequest("bad JSON: " + what + " must be a string in UTF-8");
    }
    int plain = 1;
    while (plain < last && value.byteAt(plain) >= ' ' && value.byteAt(plain) != '\\') {
      plain++;
    }
    if (plain == last) {
      return value.substring(1, last).toString(US_ASCII);
    }
    String text = Json.read(Wire.bytes(value), String.class);
    if (!Bytes.isWellFormed(text)) {
      throw TidemarkException.badRequest(
          "bad JSON: " + what + " must be text with no half of a surrogate pair");
    }
    return text;
  }

  private void container(char opening, char closing, String expected, Runnable member) {
    require(take(opening), expected);
    if (!take(closing)) {
      do {
        member.run();
      } while (take(','));
      require(take(closing), expected);
    }
    skipBlanks();
    require(at == text.length, expected);
  }

  private ByteString value() {
    skipBlanks();
    int start = at;
    int depth = 0;
    do {
      require(at < text.length, "complete");
      switch (text[at]) {
        case '"' -> skipString();
        case '{', '[' -> {
          depth++;
          at++;
        }
        case '}', ']' -> {
          require(depth-- > 0, "complete");
          at++;
        }
        default -> {
          if (depth == 0) {
            skipWord();
          } else {
            at++;
          }
        }
      }
    } while (depth > 0);
    require(at > start, "complete");
    return UnsafeByteOperations.unsafeWrap(text, start, at - start);
  }

  private void skipString() {
    at++;
    while (at < text.length && text[at] != '"') {
      at += text[at] == '\\' ? 2 : 1;
    }
    require(at++ < text.length, "complete");
  }

  private void skipWord() {
    while (at < text.length && " \t\r\n,:[]{}\"".indexOf(text[at]) < 0) {
      at++;
    }
  }

  private boolean take(char expected) {
    skipBlanks();
    boolean isNext = at < text.length && text[at] == expected;
    at += isNext ? 1 : 0;
    return isNext;
  }

  private void skipBlanks() {
    while (at < text.length && " \t\r\n".indexOf(text[at]) >= 0) {
      at++;
    }
  }

  private void require(boolean holds, String expected) {
    if (!holds) {
      throw TidemarkException.badRequest(
          "bad JSON: %s must be %s; see its byte %d".formatted(what, expected, at));
    }
  }
}
