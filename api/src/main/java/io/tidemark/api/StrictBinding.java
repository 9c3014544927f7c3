package io.tidemark.api;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.KeyDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.deser.std.MapEntryDeserializer;
import com.fasterxml.jackson.databind.deser.std.StdKeyDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.type.ArrayType;
import com.fasterxml.jackson.databind.type.MapType;
import io.tidemark.api.json.Strictness;
import java.io.IOException;
import java.lang.reflect.Array;
import java.math.BigDecimal;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Refuses the guesses that no setting of Jackson's turns off. */
final class StrictBinding extends BeanDeserializerModifier {
  private static final long serialVersionUID = 1L;

  private static final String BYTE_RANGE = "expected a whole number from -128 to 127";
  private static final Set<Class<?>> FRACTIONS =
      Set.of(double.class, Double.class, double[].class, float.class, Float.class, float[].class);

  private StrictBinding() {}

  static SimpleModule module() {
    return new SimpleModule(StrictBinding.class.getName())
        .addDeserializer(String.class, new Text())
        .setDeserializerModifier(new StrictBinding());
  }

  @Override
  public JsonDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription bean, JsonDeserializer<?> usual) {
    Class<?> type = bean.getBeanClass();
    if (type == byte.class || type == Byte.class) {
      return new SignedByte(usual);
    }
    if (type == Number.class) {
      return new Unrounded(usual);
    }
    if (FRACTIONS.contains(type)) {
      return new Finite(usual);
    }
    if (usual instanceof MapEntryDeserializer) {
      return new KeyedMap(usual); // Or its key would count among those of a map around it.
    }
    return usual instanceof BeanDeserializerBase ? new WholeObject(usual, bean) : usual;
  }

  @Override
  public JsonDeserializer<?> modifyArrayDeserializer(
      DeserializationConfig config,
      ArrayType type,
      BeanDescription bean,
      JsonDeserializer<?> usual) {
    return FRACTIONS.contains(type.getRawClass()) ? new Finite(usual) : usual;
  }

  @Override
  public JsonDeserializer<?> modifyMapDeserializer(
      DeserializationConfig config, MapType type, BeanDescription bean, JsonDeserializer<?> usual) {
    return type.getKeyType().hasRawClass(String.class) ? usual : new KeyedMap(usual);
  }

  @Override
  public KeyDeserializer modifyKeyDeserializer(
      DeserializationConfig config, JavaType type, KeyDeserializer usual) {
    // A key that stays text can only repeat as a name, which the parser refuses.
    boolean staysText = type.hasRawClass(String.class) || type.isJavaLangObject();
    return usual instanceof StdKeyDeserializer && !staysText ? new DistinctKeys(usual) : usual;
  }

  /** Takes only a JSON string, and only one that UTF-8 can store unchanged. */
  private static final class Text extends JsonDeserializer<String> {
    @Override
    public String deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      if (!parser.hasToken(JsonToken.VALUE_STRING)) {
        return (String) context.handleUnexpectedToken(String.class, parser);
      }
      String text = parser.getText();
      if (!Bytes.isWellFormed(text)) {
        throw JsonMappingException.from(parser, "the text has half of a surrogate pair");
      }
      return text;
    }
  }

  /** Jackson also takes 128 to 255, which then read as negative. */
  private static final class SignedByte extends DelegatingDeserializer {
    private static final long serialVersionUID = 1L;

    SignedByte(JsonDeserializer<?> usual) {
      super(usual);
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> usual) {
      return new SignedByte(usual);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      if (parser.hasToken(JsonToken.VALUE_NUMBER_INT) && parser.getIntValue() > Byte.MAX_VALUE) {
        throw JsonMappingException.from(parser, BYTE_RANGE);
      }
      return super.deserialize(parser, context);
    }
  }

  /** A fraction of no declared type is a {@code Double}, unless that would change its digits. */
  private static final class Unrounded extends DelegatingDeserializer {
    private static final long serialVersionUID = 1L;

    Unrounded(JsonDeserializer<?> usual) {
      super(usual);
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> usual) {
      return new Unrounded(usual);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      Object usual = super.deserialize(parser, context);
      if (!(usual instanceof Double rounded) || rounded.toString().equals(parser.getText())) {
        return usual;
      }
      var exact = new BigDecimal(parser.getText());
      return Double.isFinite(rounded) && BigDecimal.valueOf(rounded).compareTo(exact) == 0
          ? usual
          : exact;
    }
  }

  /** Jackson takes the text "NaN" for a number, and one that is too large for infinity. */
  private static final class Finite extends DelegatingDeserializer {
    private static final long serialVersionUID = 1L;

    Finite(JsonDeserializer<?> usual) {
      super(usual);
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> usual) {
      return new Finite(usual);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      Object value = super.deserialize(parser, context);
      if (context.getAttribute(Strictness.class) == Strictness.ARGUMENTS && !isFinite(value)) {
        throw JsonMappingException.from(parser, "expected a finite number");
      }
      return value;
    }

    private static boolean isFinite(@Nullable Object value) {
      return value instanceof Number number
          ? Double.isFinite(number.doubleValue())
          : value == null
              || IntStream.range(0, Array.getLength(value))
                  .allMatch(i -> Double.isFinite(Array.getDouble(value, i)));
    }
  }

  /** A map whose keys are not text. While it is read, the context has its keys so far. */
  private static final class KeyedMap extends DelegatingDeserializer {
    private static final long serialVersionUID = 1L;

    private record Seen(Set<Object> keys) {}

    KeyedMap(JsonDeserializer<?> usual) {
      super(usual);
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> usual) {
      return new KeyedMap(usual);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      Object outer = context.getAttribute(Seen.class);
      context.setAttribute(Seen.class, new Seen(new HashSet<>()));
      try {
        return super.deserialize(parser, context);
      } finally {
        context.setAttribute(Seen.class, outer);
      }
    }
  }

  /** Names that differ, such as 1 and 01, can be one key of a map. */
  private static final class DistinctKeys extends KeyDeserializer {
    private final KeyDeserializer usual;

    DistinctKeys(KeyDeserializer usual) {
      this.usual = usual;
    }

    @Override
    public Object deserializeKey(String name, DeserializationContext context) throws IOException {
      Object key = usual.deserializeKey(name, context);
      if (key instanceof Byte small && small < 0 && !name.startsWith("-")) {
        throw JsonMappingException.from(context, BYTE_RANGE);
      }
      if (context.getAttribute(KeyedMap.Seen.class) instanceof KeyedMap.Seen seen
          && !seen.keys().add(key)) {
        throw JsonMappingException.from(context, "the key '" + name + "' repeats an earlier one");
      }
      return key;
    }
  }
}
