package io.tidemark.api.json;

import io.tidemark.api.json.JsonDocument.Kind;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Base64;

/** Strings, numbers, booleans, and byte arrays in Base64. */
enum ScalarCodec implements JsonCodec {
  STRING,
  LONG,
  INT,
  DOUBLE,
  DECIMAL,
  BOOLEAN,
  BINARY;

  /** So many characters cannot overflow a long. */
  private static final int SAFE_DIGITS = 18;

  @Override
  public Object read(JsonDocument in, int token, Strictness strictness) {
    Kind kind = in.kind(token);
    return switch (this) {
      case STRING -> {
        LeftToJackson.unless(kind == Kind.ASCII || kind == Kind.UNICODE);
        yield in.text(token);
      }
      case LONG -> wholeNumber(in, token);
      case INT -> Math.toIntExact(wholeNumber(in, token));
      case DOUBLE ->
          kind == Kind.FRACTION
              ? finite(Double.parseDouble(in.text(token)))
              : (double) wholeNumber(in, token);
      case DECIMAL ->
          kind == Kind.FRACTION
              ? new BigDecimal(in.text(token))
              : BigDecimal.valueOf(wholeNumber(in, token));
      case BOOLEAN -> {
        LeftToJackson.unless(kind == Kind.TRUE || kind == Kind.FALSE);
        yield kind == Kind.TRUE;
      }
      case BINARY -> binary(in, token);
    };
  }

  @Override
  public void write(Object value, JsonBuffer out) {
    switch (this) {
      case STRING -> out.putString((String) value);
      case LONG -> out.putNumber((Long) value);
      case INT -> out.putNumber((Integer) value);
      case DOUBLE -> out.put(Double.toString(finite((Double) value)));
      case DECIMAL -> out.put(((BigDecimal) value).toString());
      case BOOLEAN -> out.put((Boolean) value ? "true" : "false");
      case BINARY -> {
        out.put('"');
        out.put(Base64.getEncoder().encode((byte[]) value));
        out.put('"');
      }
    }
  }

  private static long wholeNumber(JsonDocument in, int token) {
    LeftToJackson.unless(in.kind(token) == Kind.INTEGER);
    byte[] text = in.texts();
    int start = in.start(token);
    int end = in.end(token);
    if (end - start > SAFE_DIGITS) {
      return Long.parseLong(in.text(token));
    }
    boolean isNegative = text[start] == '-';
    long number = 0;
    for (int at = isNegative ? start + 1 : start; at < end; at++) {
      number = 10 * number + text[at] - '0';
    }
    return isNegative ? -number : number;
  }

  /** Unlike the JDK's decoder, Jackson insists on padding. */
  private static byte[] binary(JsonDocument in, int token) {
    LeftToJackson.unless(in.kind(token) == Kind.ASCII);
    byte[] text = Arrays.copyOfRange(in.texts(), in.start(token), in.end(token));
    LeftToJackson.unless(text.length % 4 == 0);
    return Base64.getDecoder().decode(text);
  }

  private static double finite(double number) {
    LeftToJackson.unless(Double.isFinite(number));
    return number;
  }
}
