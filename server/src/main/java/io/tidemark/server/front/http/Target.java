package io.tidemark.server.front.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.tidemark.api.Bytes;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Version;
import java.net.URLDecoder;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;

/**
 * A request's path and query, consumed piece by piece. It works on the raw text because keys are
 * bytes, and normalising a path would make {@code a//b} and {@code a/b} the same key. The HTTP
 * server refuses control characters and {@code ..} segments, so such keys need {@code keys=base64}.
 */
final class Target {
  private final Map<String, String> query = new LinkedHashMap<>();
  private boolean asksForOnePage;
  private final boolean keysInBase64;
  private String path;

  Target(String rawTarget) {
    int mark = rawTarget.indexOf('?');
    path = mark < 0 ? rawTarget : rawTarget.substring(0, mark);
    if (mark >= 0) {
      Splitter.on('&').omitEmptyStrings().split(rawTarget.substring(mark + 1)).forEach(this::add);
    }
    keysInBase64 = choice("keys", Map.of("base64", true, "text", false), false);
  }

  private void add(String parameter) {
    int equals = parameter.indexOf('=');
    String name = equals < 0 ? parameter : parameter.substring(0, equals);
    if (query.put(name, equals < 0 ? "" : parameter.substring(equals + 1)) != null) {
      throw TidemarkException.badRequest("parameter " + Bytes.utf8(name) + " is given twice");
    }
  }

  /** The next path segment, or an empty string if there is none. */
  String segment() {
    int end = path.indexOf('/', 1);
    String segment = path.isEmpty() ? "" : path.substring(1, end < 0 ? path.length() : end);
    path = end < 0 ? "" : path.substring(end);
    return decodePath(segment).toStringUtf8();
  }

  /** Consumes the next path segment only if it is this one. */
  boolean skip(String expected) {
    String before = path;
    if (segment().equals(expected)) {
      return true;
    }
    path = before;
    return false;
  }

  /** For a stream, whose path may end in {@code /page}. */
  void allowOnePage() {
    asksForOnePage = path.equals("/page");
    path = asksForOnePage ? "" : path;
  }

  boolean asksForOnePage() {
    return asksForOnePage;
  }

  boolean isAtEnd() {
    return path.isEmpty();
  }

  /** All the rest of the path, slashes included. */
  ByteString key() {
    if (path.length() < 2) {
      throw TidemarkException.badRequest("the path must end in a key");
    }
    ByteString key = decodePath(path.substring(1));
    path = "";
    return keysInBase64 ? fromBase64("the key", key) : key;
  }

  /** All the rest of the path but for its ending, which must be this. */
  ByteString keyBefore(String ending) {
    if (!path.endsWith(ending)) {
      throw TidemarkException.badRequest("the path must end in " + ending);
    }
    path = path.substring(0, path.length() - ending.length());
    return key();
  }

  /** A parameter that is a key or a prefix of keys. */
  Optional<ByteString> key(String name) {
    return keysInBase64 ? base64(name) : bytes(name);
  }

  Optional<ByteString> base64(String name) {
    return bytes(name).map(text -> fromBase64(name, text));
  }

  Optional<String> text(String name) {
    return bytes(name).map(ByteString::toStringUtf8);
  }

  Optional<Version> version(String name) {
    return text(name).map(TxId::parse).map(Wire::version);
  }

  /** A whole number, or zero if the parameter is absent. */
  int count(String name) {
    String text = text(name).orElse("0");
    if (!text.matches("[0-9]{1,9}")) {
      throw TidemarkException.badRequest(name + " must be a whole number, not " + Bytes.utf8(text));
    }
    return Integer.parseInt(text);
  }

  /** A parameter that is {@code true} or {@code false}, and false if it is absent. */
  boolean flag(String name) {
    return choice(name, Map.of("true", true, "false", false), false);
  }

  <T> T choice(String name, Map<String, T> choices, T otherwise) {
    Optional<String> text = text(name);
    T chosen = text.isEmpty() ? otherwise : choices.get(text.get());
    if (chosen == null) {
      throw TidemarkException.badRequest(
          "%s must be one of %s, not %s"
              .formatted(name, new TreeSet<>(choices.keySet()), Bytes.utf8(text.orElseThrow())));
    }
    return chosen;
  }

  /** Refuses whatever was not consumed, so that a mistyped option is never silently ignored. */
  void finish() {
    if (!path.isEmpty()) {
      throw TidemarkException.badRequest("the path should end before " + Bytes.utf8(path));
    }
    if (!query.isEmpty()) {
      throw TidemarkException.badRequest(
          "this request takes no parameter " + Bytes.utf8(query.keySet().iterator().next()));
    }
  }

  private Optional<ByteString> bytes(String name) {
    return Optional.ofNullable(query.remove(name)).map(Target::decode);
  }

  /** Takes either alphabet, and a plus sign that the query turned into a space. */
  private static ByteString fromBase64(String what, ByteString text) {
    String plain = text.toStringUtf8().replace(' ', '+').replace('-', '+').replace('_', '/');
    try {
      return ByteString.copyFrom(Base64.getDecoder().decode(plain));
    } catch (IllegalArgumentException _) {
      throw TidemarkException.badRequest(what + " must be Base64");
    }
  }

  private static ByteString decodePath(String raw) {
    return decode(raw.replace("+", "%2B"));
  }

  private static ByteString decode(String raw) {
    try {
      return ByteString.copyFrom(URLDecoder.decode(raw, ISO_8859_1), ISO_8859_1);
    } catch (IllegalArgumentException _) {
      throw TidemarkException.badRequest("bad percent-encoding in " + Bytes.utf8(raw));
    }
  }
}
