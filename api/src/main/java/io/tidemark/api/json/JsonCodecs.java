package io.tidemark.api.json;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Binds and writes ordinary values with a codec that is compiled once for each class. Where the
 * answer is null the caller must ask Jackson, which may run a record's constructor or accessors a
 * second time.
 */
public final class JsonCodecs {
  private final ClassValue<Optional<JsonCodec>> compiled;
  private final JsonCodec anyValue = new AnyValue();

  /** The mapper must leave out nulls, and must treat the converted types as they say. */
  public JsonCodecs(ObjectMapper mapper, List<JsonConversion> conversions) {
    compiled =
        new ClassValue<>() {
          @Override
          protected Optional<JsonCodec> computeValue(Class<?> type) {
            try {
              return Optional.of(new CodecCompiler(mapper, conversions).codecOf(type));
            } catch (RuntimeException | LinkageError leftToJackson) {
              return Optional.empty();
            }
          }
        };
  }

  /** Whether it is worth scanning a document for this type. */
  public boolean binds(Class<?> type) {
    return compiled.get(type).isPresent();
  }

  /** The document as a value of the type, or null. */
  public <T> @Nullable T tryRead(JsonDocument json, Class<T> type, Strictness strictness) {
    JsonCodec codec = json.hasTokens() ? compiled.get(type).orElse(null) : null;
    try {
      return codec == null ? null : type.cast(codec.read(json, JsonDocument.ROOT, strictness));
    } catch (RuntimeException leftToJackson) {
      return null;
    }
  }

  /** The value as JSON, or null. */
  public byte @Nullable [] tryWrite(Object value) {
    var out = new JsonBuffer();
    try {
      anyValue.writeOrNull(value, out);
      return out.finish();
    } catch (RuntimeException leftToJackson) {
      out.release();
      return null;
    }
  }

  /** Writes a value whose type nothing declares, such as a procedure's result, by its class. */
  private final class AnyValue implements JsonCodec {
    private static final int MOST_DEPTH = 4;

    /** Null at the greatest depth, so that a list which contains itself ends. */
    private final @Nullable AnyValue within;

    AnyValue() {
      this(MOST_DEPTH);
    }

    private AnyValue(int depth) {
      within = depth == 0 ? null : new AnyValue(depth - 1);
    }

    @Override
    public Object read(JsonDocument in, int token, Strictness strictness) {
      throw LeftToJackson.INSTANCE;
    }

    @Override
    public void write(Object value, JsonBuffer out) {
      JsonCodec codec = compiled.get(value.getClass()).orElse(null);
      if (codec != null) {
        codec.write(value, out);
      } else if (within != null && value instanceof Collection) {
        new CollectionCodec(within, ArrayList::new).write(value, out);
      } else if (within != null && value instanceof Map) {
        new MapCodec(within).write(value, out);
      } else {
        throw LeftToJackson.INSTANCE;
      }
    }
  }
}
