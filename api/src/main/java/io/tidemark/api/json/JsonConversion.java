package io.tidemark.api.json;

import java.util.function.Function;

/** A type that appears in JSON as a string. Jackson must be set up to treat it the same way. */
public final class JsonConversion {
  final Class<?> type;
  final JsonCodec codec;

  private JsonConversion(
      Class<?> type, ScalarCodec scalar, Function<Object, ?> from, Function<Object, ?> to) {
    this.type = type;
    this.codec =
        new JsonCodec() {
          @Override
          public Object read(JsonDocument in, int token, Strictness strictness) {
            return from.apply(scalar.read(in, token, strictness));
          }

          @Override
          public void write(Object value, JsonBuffer out) {
            scalar.write(to.apply(value), out);
          }
        };
  }

  /** A type that is written as its {@code toString()}. */
  public static <T> JsonConversion ofText(Class<T> type, Function<String, T> parse) {
    return ofText(type, parse, Object::toString);
  }

  static <T> JsonConversion ofText(
      Class<T> type, Function<String, T> parse, Function<T, String> print) {
    return new JsonConversion(
        type,
        ScalarCodec.STRING,
        text -> parse.apply((String) text),
        value -> print.apply(type.cast(value)));
  }

  /** A type that is written as its bytes, in Base64. */
  public static <T> JsonConversion ofBytes(
      Class<T> type, Function<byte[], T> wrap, Function<T, byte[]> unwrap) {
    return new JsonConversion(
        type,
        ScalarCodec.BINARY,
        bytes -> wrap.apply((byte[]) bytes),
        value -> unwrap.apply(type.cast(value)));
  }
}
