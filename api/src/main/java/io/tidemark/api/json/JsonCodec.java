package io.tidemark.api.json;

import org.jspecify.annotations.Nullable;

/** Reads and writes one type. Whatever it throws leaves the whole document to Jackson. */
interface JsonCodec {
  /** Binds a token that is not null. */
  Object read(JsonDocument in, int token, Strictness strictness);

  void write(Object value, JsonBuffer out);

  default @Nullable Object readOrNull(JsonDocument in, int token, Strictness strictness) {
    return in.kind(token) == JsonDocument.Kind.NULL ? null : read(in, token, strictness);
  }

  default void writeOrNull(@Nullable Object value, JsonBuffer out) {
    if (value == null) {
      out.put("null");
    } else {
      write(value, out);
    }
  }
}
