package io.tidemark.api.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;

/** Makes the codec of one type, and of all the types within it. */
final class CodecCompiler {
  private final ObjectMapper mapper;
  private final Map<Type, JsonCodec> finished = new HashMap<>();
  private final Set<Type> begun = new HashSet<>();

  CodecCompiler(ObjectMapper mapper, List<JsonConversion> conversions) {
    this.mapper = mapper;
    add(ScalarCodec.STRING, String.class);
    add(ScalarCodec.LONG, long.class, Long.class);
    add(ScalarCodec.INT, int.class, Integer.class);
    add(ScalarCodec.DOUBLE, double.class, Double.class);
    add(ScalarCodec.DECIMAL, BigDecimal.class);
    add(ScalarCodec.BOOLEAN, boolean.class, Boolean.class);
    add(ScalarCodec.BINARY, byte[].class);
    add(JsonConversion.ofText(UUID.class, CodecCompiler::canonicalUuid).codec, UUID.class);
    conversions.forEach(conversion -> add(conversion.codec, conversion.type));
  }

  /** Throws if the type, or any within it, is left to Jackson. One that contains itself is. */
  JsonCodec codecOf(Type type) {
    JsonCodec codec = finished.get(type);
    if (codec == null) {
      LeftToJackson.unless(begun.add(type));
      codec = type instanceof ParameterizedType generic ? ofContainer(generic) : ofClass(type);
      finished.put(type, codec);
    }
    return codec;
  }

  private JsonCodec ofContainer(ParameterizedType type) {
    Type container = type.getRawType();
    Type[] within = type.getActualTypeArguments();
    if (container.equals(List.class)) {
      return new CollectionCodec(codecOf(within[0]), ArrayList::new);
    }
    if (container.equals(Set.class)) {
      // Not sized in advance, which would change the order of iteration.
      return new CollectionCodec(codecOf(within[0]), size -> new HashSet<>());
    }
    LeftToJackson.unless(container.equals(Map.class) && within[0].equals(String.class));
    return new MapCodec(codecOf(within[1]));
  }

  private JsonCodec ofClass(Type type) {
    if (!(type instanceof Class<?> own && (own.isRecord() || own.isEnum()))) {
      throw LeftToJackson.INSTANCE;
    }
    LeftToJackson.unless(PlainTypes.isPlain(own));
    try {
      return own.isEnum() ? ofEnum(own) : new RecordCodec(own, mapper, this::codecOf);
    } catch (IOException | NoSuchMethodException unusual) {
      throw LeftToJackson.INSTANCE;
    }
  }

  /** Asks Jackson what it writes for each constant, and what it makes of that. */
  private <E> JsonCodec ofEnum(Class<E> type) throws IOException {
    Map<E, String> names = new HashMap<>();
    Map<String, E> constants = new HashMap<>();
    for (E constant : type.getEnumConstants()) {
      JsonNode name = mapper.valueToTree(constant);
      LeftToJackson.unless(name.isTextual());
      names.put(constant, name.textValue());
      constants.put(name.textValue(), mapper.treeToValue(name, type));
    }
    return JsonConversion.ofText(
            type,
            name -> Objects.requireNonNull(constants.get(name)),
            constant -> Objects.requireNonNull(names.get(constant)))
        .codec;
  }

  private void add(JsonCodec codec, Class<?>... types) {
    for (Class<?> type : types) {
      finished.put(type, codec);
    }
  }

  /** The JDK also takes forms that Jackson refuses, such as {@code 1-2-3-4-5}. */
  private static UUID canonicalUuid(String text) {
    UUID id = UUID.fromString(text);
    LeftToJackson.unless(id.toString().equals(text));
    return id;
  }
}
