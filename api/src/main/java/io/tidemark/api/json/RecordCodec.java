package io.tidemark.api.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import io.tidemark.api.json.JsonDocument.Kind;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A record, as an object. Its fields' names and order are those that Jackson finds. */
final class RecordCodec implements JsonCodec {
  /**
   * A parameter of the canonical constructor.
   *
   * @param zero what a lenient read gives a missing primitive; null for any other type
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record Parameter(
      byte[] name, JsonCodec codec, @Nullable Object zero, boolean refusesNull) {}

  /**
   * A field that is written.
   *
   * @param label its name in quotes, and a colon
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record Getter(byte[] label, JsonCodec codec, Method method) {}

  private static final Object[] NO_ARGUMENTS = {};

  private final Constructor<?> constructor;
  private final Parameter[] parameters;
  private final Getter[] getters;

  /** False if a method such as {@code getTotal()} makes a field that is no parameter. */
  private final boolean knowsEveryField;

  RecordCodec(Class<?> type, ObjectMapper mapper, Function<Type, JsonCodec> codecs)
      throws NoSuchMethodException {
    RecordComponent[] components = type.getRecordComponents();
    LeftToJackson.unless(components.length <= Long.SIZE);
    constructor =
        type.getDeclaredConstructor(
            Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
    constructor.setAccessible(true);

    JavaType described = mapper.constructType(type);
    List<BeanPropertyDefinition> fields =
        mapper.getDeserializationConfig().introspect(described).findProperties();
    parameters = new Parameter[components.length];
    for (BeanPropertyDefinition field : fields) {
      LeftToJackson.unless(!field.hasSetter());
      AnnotatedParameter found = field.getConstructorParameter();
      if (found != null && found.getMember().equals(constructor)) {
        parameters[found.getIndex()] = parameter(field, components[found.getIndex()], codecs);
      }
    }
    LeftToJackson.unless(!Arrays.asList(parameters).contains(null));
    knowsEveryField = fields.size() == parameters.length;
    getters =
        mapper.getSerializationConfig().introspect(described).findProperties().stream()
            .map(field -> getter(field, codecs))
            .toArray(Getter[]::new);
  }

  private static Parameter parameter(
      BeanPropertyDefinition field, RecordComponent component, Function<Type, JsonCodec> codecs) {
    Class<?> type = component.getType();
    return new Parameter(
        field.getName().getBytes(UTF_8),
        codecs.apply(component.getGenericType()),
        type.isPrimitive() ? Array.get(Array.newInstance(type, 1), 0) : null,
        component.isAnnotationPresent(RefusesNull.class));
  }

  private static Getter getter(BeanPropertyDefinition field, Function<Type, JsonCodec> codecs) {
    LeftToJackson.unless(field.hasGetter());
    Method method = field.getGetter().getMember();
    method.setAccessible(true);
    var label = new JsonBuffer();
    label.putString(field.getName());
    label.put(':');
    byte[] bytes = label.finish();
    // Jackson escapes names by other rules than values.
    LeftToJackson.unless(bytes.length == field.getName().length() + "\"\":".length());
    return new Getter(bytes, codecs.apply(method.getGenericReturnType()), method);
  }

  @Override
  public Object read(JsonDocument in, int token, Strictness strictness) {
    LeftToJackson.unless(in.kind(token) == Kind.OBJECT);
    @Nullable Object[] values = new Object[parameters.length];
    long given = 0;
    boolean hasSkipped = false;
    int index = -1;
    for (int name = token + 1, end = in.next(token); name < end; name = in.next(name + 1)) {
      index = indexOf(in, name, index + 1);
      if (index < 0) {
        LeftToJackson.unless(strictness.isLenient() && knowsEveryField);
        hasSkipped = true;
        if (strictness == Strictness.STORED && in.kind(name + 1) != Kind.NULL) {
          StoredReads.noteSkipped(in.text(name), StoredReads.Loss.LEFT_OUT);
        }
      } else {
        LeftToJackson.unless((given & (1L << index)) == 0);
        given |= 1L << index;
        if (in.kind(name + 1) != Kind.NULL) {
          values[index] = parameters[index].codec().read(in, name + 1, strictness);
        } else {
          LeftToJackson.unless(!parameters[index].refusesNull());
        }
      }
    }
    if (hasSkipped) {
      LeftToJackson.unless(strictness == Strictness.KNOWN || Long.bitCount(given) == values.length);
      requireDistinctNames(in, token);
    }
    for (int i = 0; i < values.length; i++) {
      if (values[i] == null && parameters[i].zero() != null) {
        LeftToJackson.unless(strictness.isLenient());
        values[i] = parameters[i].zero();
      }
    }
    try {
      return constructor.newInstance(values);
    } catch (ReflectiveOperationException thrownAgainUnderJackson) {
      throw LeftToJackson.INSTANCE;
    }
  }

  @Override
  public void write(Object value, JsonBuffer out) {
    LeftToJackson.unless(constructor.getDeclaringClass().isInstance(value));
    out.put('{');
    for (Getter getter : getters) {
      Object field;
      try {
        field = getter.method().invoke(value, NO_ARGUMENTS);
      } catch (ReflectiveOperationException thrownAgainUnderJackson) {
        throw LeftToJackson.INSTANCE;
      }
      if (field != null) {
        out.put(getter.label());
        getter.codec().write(field, out);
        out.put(',');
      }
    }
    out.close('}');
  }

  /** The parameter with this name, or -1. Fields mostly come in order, so the guess mostly hits. */
  private int indexOf(JsonDocument in, int name, int guess) {
    for (int i = guess; i < guess + parameters.length; i++) {
      int index = i < parameters.length ? i : i - parameters.length;
      if (in.hasText(name, parameters[index].name())) {
        return index;
      }
    }
    return -1;
  }

  /** Jackson refuses a repeated name even in a value that it skips. */
  private static void requireDistinctNames(JsonDocument in, int outermost) {
    for (int token = outermost; token < in.next(outermost); token++) {
      if (in.kind(token) == Kind.OBJECT) {
        Set<String> names = new HashSet<>();
        for (int name = token + 1; name < in.next(token); name = in.next(name + 1)) {
          LeftToJackson.unless(names.add(in.text(name)));
        }
      }
    }
  }
}
