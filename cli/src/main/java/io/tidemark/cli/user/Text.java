package io.tidemark.cli.user;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.Bytes;
import java.io.ByteArrayOutputStream;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Stored bytes as text that is safe on a terminal, and back. */
public final class Text {
  private static final Pattern ESCAPE = Pattern.compile("\\\\x([0-9a-fA-F]{2})");

  /** What Java puts in place of bytes that it cannot decode, so no argument may contain it. */
  static final String UNDECODABLE = Character.toString(0xFFFD);

  private Text() {}

  /** Reads a key from the command line: UTF-8, with {@code \xNN} for any byte. */
  public static Bytes key(String text) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Matcher escape = ESCAPE.matcher(text);
    int from = 0;
    for (; escape.find(); from = escape.end()) {
      bytes.writeBytes(text.substring(from, escape.start()).getBytes(UTF_8));
      bytes.write(HexFormat.fromHexDigits(escape.group(1)));
    }
    bytes.writeBytes(text.substring(from).getBytes(UTF_8));
    return Bytes.wrap(bytes.toByteArray());
  }

  /** The form that {@link #key} reads back. */
  public static String show(Bytes bytes) {
    String text = bytes.asUtf8();
    if (Bytes.utf8(text).equals(bytes)) {
      return printable(text.replace("\\", "\\x5c").replace(UNDECODABLE, "\\xef\\xbf\\xbd"));
    }
    StringBuilder shown = new StringBuilder();
    for (byte b : bytes.array()) {
      shown.append(b >= ' ' && b <= '~' && b != '\\' ? String.valueOf((char) b) : escape(b));
    }
    return shown.toString();
  }

  /**
   * A procedure's result, or null if it has none. It is not parsed, as that would round numbers.
   */
  static @Nullable String json(Bytes result) {
    String text = result.asUtf8();
    return text.isEmpty() || text.equals("null") ? null : text;
  }

  /** Escapes the characters that could move the cursor or disguise a line. */
  public static String printable(String text) {
    StringBuilder shown = new StringBuilder();
    text.codePoints()
        .forEach(
            point -> {
              if (Character.isISOControl(point) || Character.getType(point) == Character.FORMAT) {
                for (byte b : Character.toString(point).getBytes(UTF_8)) {
                  shown.append(escape(b));
                }
              } else {
                shown.appendCodePoint(point);
              }
            });
    return shown.toString();
  }

  /** Lines up rows of cells in columns. */
  public static String table(List<List<String>> rows) {
    int[] widths = new int[rows.stream().mapToInt(List::size).max().orElse(0)];
    for (List<String> row : rows) {
      for (int i = 0; i < row.size(); i++) {
        widths[i] = Math.max(widths[i], row.get(i).length());
      }
    }
    return rows.stream()
        .map(
            row ->
                IntStream.range(0, row.size())
                    .mapToObj(i -> row.get(i) + " ".repeat(widths[i] - row.get(i).length()))
                    .collect(Collectors.joining("  "))
                    .stripTrailing())
        .collect(Collectors.joining(System.lineSeparator()));
  }

  private static String escape(byte b) {
    return "\\x" + HexFormat.of().toHexDigits(b);
  }
}
