package io.tidemark.api.json;

import org.jspecify.annotations.Nullable;

/** Reads and writes one type. Whatever it throws leaves the whole document to Jackson. */
interface JsonCodec {
  /**
   * Binds a token that is not null.
   *
   * @param isLenient whether unknown fields are skipped, and a missing number is zero
   */
  Object read(JsonDocument in, int token, boolean isLenient);

  void write(Object value, JsonBuffer out);

  default @Nullable Object readOrNull(JsonDocument in, int token, boolean isLenient) {
    return in.kind(token) == JsonDocument.Kind.NULL ? null : read(in, token, isLenient);
  }

  default void writeOrNull(@Nullable Object value, JsonBuffer out) {
    if (value == null) {
      out.put("null");
    } else {
      write(value, out);
    }
  }
}
