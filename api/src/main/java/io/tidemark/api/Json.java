package io.tidemark.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import com.fasterxml.jackson.databind.exc.InvalidDefinitionException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import io.tidemark.api.json.JsonCodecs;
import io.tidemark.api.json.JsonConversion;
import io.tidemark.api.json.JsonDocument;
import io.tidemark.api.json.StoredReads;
import io.tidemark.api.json.Strictness;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * How records become JSON and back. Field names are in snake case and nulls are left out. Reading
 * is strict, because a guess here moves money: an unknown or repeated field, a missing number, a
 * fraction where an integer belongs, and a value of another type than its field's are all refused.
 *
 * <p>{@link #MAPPER} defines these rules. Ordinary records take a faster path to the same result.
 */
public final class Json {
  public static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder().disable(JsonFactory.Feature.INTERN_FIELD_NAMES).build())
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .defaultPropertyInclusion(
              JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS))
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
          .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .withCoercionConfigDefaults(
              blank ->
                  blank
                      .setCoercion(CoercionInputShape.EmptyString, CoercionAction.Fail)
                      .setAcceptBlankAsEmpty(false))
          .addModule(StrictBinding.module())
          .addModule(iso(Instant.class, Instant::parse))
          .addModule(iso(LocalDate.class, LocalDate::parse))
          .addModule(iso(Duration.class, Duration::parse))
          .build();

  /** The fast path. It must be told of each type that the mapper's modules make a string. */
  static final JsonCodecs CODECS =
      new JsonCodecs(
          MAPPER,
          List.of(
              JsonConversion.ofText(Instant.class, Instant::parse),
              JsonConversion.ofText(LocalDate.class, LocalDate::parse),
              JsonConversion.ofText(Duration.class, Duration::parse),
              JsonConversion.ofText(TxId.class, TxId::parse),
              JsonConversion.ofBytes(Bytes.class, Bytes::wrap, Bytes::array)));

  /** Spares each read the mapper's search for its type. */
  private static final ClassValue<ObjectReader> READERS =
      new ClassValue<>() {
        @Override
        protected ObjectReader computeValue(Class<?> type) {
          return MAPPER.readerFor(type);
        }
      };

  private Json() {}

  /** Writes and reads a type as its text in ISO 8601, and never as a number of unknown unit. */
  private static <T> SimpleModule iso(Class<T> type, Function<String, T> parse) {
    return new SimpleModule(type.getName())
        .addSerializer(type, ToStringSerializer.instance)
        .addDeserializer(
            type,
            new JsonDeserializer<>() {
              @Override
              public T deserialize(JsonParser parser, DeserializationContext context)
                  throws IOException {
                try {
                  return parse.apply(parser.getText());
                } catch (DateTimeParseException e) {
                  return context.reportInputMismatch(type, "not in ISO 8601");
                }
              }
            });
  }

  public static Bytes write(Object value) {
    try {
      byte[] ordinary = CODECS.tryWrite(value);
      return Bytes.wrap(ordinary != null ? ordinary : MAPPER.writeValueAsBytes(value));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * A parser for one document. {@link #MAPPER}'s own parsers share a table of all the field names
   * that they have met, which senders could fill until the heap is full.
   */
  public static JsonParser parser(Bytes json) throws IOException {
    return MAPPER.getFactory().copy().setCodec(MAPPER).createParser(json.array());
  }

  /**
   * Binds JSON to a type, or refuses it with a message that names the field. What the type's own
   * code throws is thrown as it is.
   */
  public static <T> T read(Bytes json, Class<T> type) {
    return readNoting(json, type, Strictness.EXACT);
  }

  /** Like {@link #read}, and refuses NaN and the infinities, which would slip through checks. */
  public static <T> T readArguments(Bytes json, Class<T> type) {
    return read(json, type, Strictness.ARGUMENTS);
  }

  /** The same, for the store, which has already scanned the arguments for their fingerprint. */
  public static <T> T readArguments(JsonDocument json, Class<T> type) {
    T ordinary = CODECS.tryRead(json, type, Strictness.ARGUMENTS);
    return ordinary != null
        ? ordinary
        : readWithJackson(Bytes.wrap(json.source()), type, Strictness.ARGUMENTS);
  }

  /**
   * Like {@link #read}, for a row that another version of the application may have stored. A field
   * that the type lacks is skipped, and a missing number is zero. Declare a field's former name
   * with Jackson's {@code JsonAlias}, and a dropped field with {@code JsonIgnoreProperties}. A
   * procedure fails if it writes the row again without a skipped field that is not so declared.
   *
   * @throws IllegalStateException if one object both has an undeclared field and lacks one of its
   *     type's, as after a rename
   */
  public static <T> T readStored(Bytes json, Class<T> type) {
    return readNoting(json, type, Strictness.STORED);
  }

  private static <T> T readNoting(Bytes json, Class<T> type, Strictness strictness) {
    return StoredReads.noting(json.array(), json.source, type, () -> read(json, type, strictness));
  }

  /** Like {@link #readStored} with no checks, for a format whose names never change. */
  public static <T> T readKnown(Bytes json, Class<T> type) {
    return read(json, type, Strictness.KNOWN);
  }

  private static <T> T read(Bytes json, Class<T> type, Strictness strictness) {
    T ordinary =
        CODECS.binds(type)
            ? CODECS.tryRead(JsonDocument.scan(json.array()), type, strictness)
            : null;
    return ordinary != null ? ordinary : readWithJackson(json, type, strictness);
  }

  static <T> T readWithJackson(Bytes json, Class<T> type, Strictness strictness) {
    try {
      return bind(json, readerFor(type, strictness));
    } catch (TidemarkException e) {
      throw e.causedBy(json);
    }
  }

  private static ObjectReader readerFor(Class<?> type, Strictness strictness) {
    ObjectReader exact = READERS.get(type).withAttribute(Strictness.class, strictness);
    return switch (strictness) {
      case EXACT, ARGUMENTS -> exact;
      case STORED, KNOWN ->
          exact.withoutFeatures(
              DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES,
              DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES);
    };
  }

  @SuppressWarnings("TypeParameterUnusedInFormals")
  private static <T> T bind(Bytes json, ObjectReader reader) {
    try (JsonParser parser = parser(json)) {
      T value = reader.readValue(parser);
      if (value == null) {
        throw TidemarkException.badRequest("bad JSON: expected a value, not null");
      }
      return value;
    } catch (InvalidDefinitionException e) {
      throw new IllegalStateException(reader.getValueType() + " cannot be read from JSON", e);
    } catch (JsonMappingException e) {
      Throwable cause = e.getCause();
      if (e instanceof MismatchedInputException
          || cause == null
          || cause instanceof JacksonException) {
        throw TidemarkException.badRequest("bad JSON" + at(e) + ": " + explain(e));
      }
      if (cause instanceof Error error) {
        throw error;
      }
      throw cause instanceof RuntimeException own ? own : new IllegalStateException(cause);
    } catch (IOException e) {
      throw refusal(e);
    }
  }

  /** What to tell the sender of a document that a {@link #parser} could not read. */
  public static TidemarkException refusal(IOException e) {
    return TidemarkException.badRequest(
        "bad JSON: "
            + (e instanceof JsonProcessingException syntax
                ? explainSyntax(syntax)
                : e.getMessage()));
  }

  /** Jackson's own messages speak of Java classes, which mean nothing to the sender. */
  private static String explain(JsonMappingException e) {
    if (e instanceof UnrecognizedPropertyException unknown) {
      return unknown.getKnownPropertyIds().stream()
          .map(String::valueOf)
          .sorted()
          .collect(Collectors.joining(", ", "no such field; the fields are ", ""));
    }
    if (e instanceof MismatchedInputException mismatch && mismatch.getTargetType() != null) {
      return "expected " + describe(mismatch.getTargetType());
    }
    return explainSyntax(e.getCause() instanceof JsonProcessingException cause ? cause : e);
  }

  /** Drops the place of an unclosed bracket, which Jackson gives in terms of its own settings. */
  private static String explainSyntax(JsonProcessingException e) {
    return String.valueOf(e.getOriginalMessage()).replaceFirst(" \\([^(]*\\[Source: .*", "");
  }

  private static String describe(Class<?> type) {
    if (type == long.class || type == int.class || type == Long.class || type == Integer.class) {
      return "a whole number";
    }
    if (type == String.class || type == TxId.class) {
      return "a string";
    }
    if (type == Instant.class) {
      return "a time such as 2030-01-31T16:00:00Z";
    }
    if (type.isEnum()) {
      return "one of " + write(type.getEnumConstants()).asUtf8();
    }
    if (type == Bytes.class || type == byte[].class) {
      return "a string in base64";
    }
    if (type.isArray() || Collection.class.isAssignableFrom(type)) {
      return "an array";
    }
    return type.isRecord() ? "one object" : "a valid " + type.getSimpleName();
  }

  private static String at(JsonMappingException e) {
    return e.getPath().isEmpty()
        ? ""
        : e.getPath().stream()
            .map(step -> step.getFieldName() == null ? "" + step.getIndex() : step.getFieldName())
            .collect(Collectors.joining(".", " at ", ""));
  }
}
