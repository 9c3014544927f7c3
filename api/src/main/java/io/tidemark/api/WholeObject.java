package io.tidemark.api;

import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.PropertyName;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.CreatorProperty;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.impl.BeanAsArrayDeserializer;
import com.fasterxml.jackson.databind.deser.impl.InnerClassProperty;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.util.ClassUtil;
import com.fasterxml.jackson.databind.util.NameTransformer;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import io.tidemark.api.json.Strictness;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Compares the fields that an object has with those that its type takes, since many annotations let
 * Jackson pass over a difference in silence. A field is <em>foreign</em> if neither the type nor an
 * unwrapped part takes it, and no {@code JsonIgnoreProperties} names it.
 *
 * <p>A strict read needs every primitive, and {@link ForeignFields} judges the foreign fields.
 */
final class WholeObject extends DelegatingDeserializer {
  private static final long serialVersionUID = 1L;

  private final transient Set<String> dropped;
  private final boolean takesAnyField;

  /** Whether the fields are among those of the enclosing object, which then judges them. */
  private final boolean isUnwrapped;

  /** What one object's type and its unwrapped parts have made of its fields. */
  static final class Tally {
    final Set<String> accepted = new HashSet<>();
    final List<String> fields = new ArrayList<>();
    final List<SettableBeanProperty> missing = new ArrayList<>();
    boolean takesAnyField;
  }

  WholeObject(JsonDeserializer<?> usual, BeanDescription type) {
    this(
        usual,
        namesIn(type.getClassAnnotations().get(JsonIgnoreProperties.class)),
        type.findAnySetterAccessor() != null
            || type.getConstructors().stream()
                .flatMap(each -> Arrays.stream(each.getAnnotated().getParameters()))
                .anyMatch(parameter -> parameter.isAnnotationPresent(JsonAnySetter.class)),
        false);
  }

  private WholeObject(
      JsonDeserializer<?> usual, Set<String> dropped, boolean takesAnyField, boolean isUnwrapped) {
    super(usual);
    this.dropped = dropped;
    this.takesAnyField = takesAnyField;
    this.isUnwrapped = isUnwrapped;
  }

  private static Set<String> namesIn(@Nullable JsonIgnoreProperties declared) {
    return declared == null ? Set.of() : Set.copyOf(List.of(declared.value()));
  }

  @Override
  protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> usual) {
    return new WholeObject(usual, dropped, takesAnyField, isUnwrapped);
  }

  /** Builds a field of an inner class from its owner, which Jackson omits behind this wrapper. */
  @Override
  public void resolve(DeserializationContext context) throws JsonMappingException {
    super.resolve(context);
    if (!(getDelegatee() instanceof BeanDeserializerBase type)) {
      return;
    }
    for (Iterator<SettableBeanProperty> fields = type.properties(); fields.hasNext(); ) {
      SettableBeanProperty field = fields.next();
      Class<?> part = field.getType().getRawClass();
      if (field.getValueDeserializer() instanceof WholeObject
          && handledType().equals(ClassUtil.getOuterClass(part))) {
        for (Constructor<?> constructor : part.getConstructors()) {
          if (List.of(constructor.getParameterTypes()).equals(List.of(handledType()))) {
            constructor.setAccessible(true);
            type.replaceProperty(field, new InnerClassProperty(field, constructor));
          }
        }
      }
    }
  }

  @Override
  public JsonDeserializer<?> createContextual(
      DeserializationContext context, @Nullable BeanProperty field) throws JsonMappingException {
    var usual = (DelegatingDeserializer) super.createContextual(context, field);
    Set<String> all = new HashSet<>(dropped);
    all.addAll(namesIn(field == null ? null : field.getAnnotation(JsonIgnoreProperties.class)));
    return new WholeObject(usual.getDelegatee(), all, takesAnyField, isUnwrapped);
  }

  @Override
  public JsonDeserializer<Object> unwrappingDeserializer(NameTransformer names) {
    Set<String> all = new HashSet<>(dropped);
    dropped.forEach(name -> all.add(names.transform(name)));
    return new WholeObject(getDelegatee().unwrappingDeserializer(names), all, takesAnyField, true);
  }

  @Override
  public Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
    return bind(parser, context, null);
  }

  /** For a field of an inner class, or one that is merged into the value which it has already. */
  @Override
  public Object deserialize(JsonParser parser, DeserializationContext context, Object into)
      throws IOException {
    return bind(parser, context, into);
  }

  private Object asUsual(JsonParser parser, DeserializationContext context, @Nullable Object into)
      throws IOException {
    return into == null
        ? super.deserialize(parser, context)
        : super.deserialize(parser, context, into);
  }

  private Object bind(JsonParser parser, DeserializationContext context, @Nullable Object into)
      throws IOException {
    boolean isAtStart = parser.isExpectedStartObjectToken();
    if (getDelegatee() instanceof BeanAsArrayDeserializer array
        && parser.isExpectedStartArrayToken()
        && context.getAttribute(Strictness.class) == Strictness.STORED) {
      return asUsual(withNoFurtherElements(array, parser, context), context, into);
    }
    // An object that names its type is already open.
    if (!(isAtStart || parser.hasToken(JsonToken.FIELD_NAME))
        || !(getDelegatee() instanceof BeanDeserializerBase type)
        || type.getValueInstantiator().canCreateUsingDelegate()) {
      return asUsual(parser, context, into);
    }
    Object strictness = context.getAttribute(Strictness.class);
    boolean judges = strictness != null && strictness != Strictness.KNOWN && !isUnwrapped;
    Object outer = context.getAttribute(Tally.class);
    Tally tally = isUnwrapped && outer instanceof Tally enclosing ? enclosing : new Tally();
    var read =
        new FieldsRead(
            parser,
            name -> judges && (strictness == Strictness.STORED || taker(type, name) == null));
    context.setAttribute(Tally.class, tally);
    Object value = asUsual(read, context, into);
    context.setAttribute(Tally.class, outer);

    count(type, read, tally, context);
    boolean isMerged = into != null && !ClassUtil.isNonStaticInnerClass(handledType());
    if (!isMerged && context.isEnabled(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)) {
      for (SettableBeanProperty field : tally.missing) {
        // Jackson checks only those of a constructor.
        if (isAtStart && field.getType().isPrimitive() && !(field instanceof CreatorProperty)) {
          throw JsonMappingException.from(parser, field.getName() + " is missing");
        }
      }
    }
    List<String> foreign = new ArrayList<>(read.names());
    foreign.removeAll(tally.accepted);
    if (!judges || foreign.isEmpty()) {
      return value;
    }
    if (strictness != Strictness.ARGUMENTS) {
      new ForeignFields(type, read, value, context)
          .noteSkipped(
              foreign,
              strictness == Strictness.STORED ? tally.missing : List.of(),
              tally.takesAnyField);
    } else if (!tally.takesAnyField) {
      new ForeignFields(type, read, value, context).refuseUnknown(foreign, tally.fields);
    }
    return value;
  }

  /** Elements have no names, so nothing says which of them the type lacks. */
  private JsonParser withNoFurtherElements(
      BeanDeserializerBase type, JsonParser parser, DeserializationContext context)
      throws IOException {
    TokenBuffer array = context.bufferAsCopyOfValue(parser);
    JsonParser elements = array.asParserOnFirstToken();
    for (int count = 1; elements.nextToken() != JsonToken.END_ARRAY; count++) {
      if (count > type.getPropertyCount()) {
        throw new IllegalStateException(
            "a stored array has more elements than %s has fields"
                .formatted(handledType().getName()));
      }
      elements.skipChildren();
    }
    return array.asParserOnFirstToken();
  }

  private static @Nullable SettableBeanProperty taker(BeanDeserializerBase type, String name) {
    SettableBeanProperty field = type.findProperty(name);
    return field == null || field.isIgnorable() ? null : field;
  }

  private void count(
      BeanDeserializerBase type, FieldsRead read, Tally tally, DeserializationContext context)
      throws JsonMappingException {
    Object strictness = context.getAttribute(Strictness.class);
    Set<String> given = new HashSet<>();
    for (String name : read.names()) {
      SettableBeanProperty field = taker(type, name);
      if (field != null || dropped.contains(name)) {
        tally.accepted.add(name);
      }
      if (field != null && !given.add(field.getName()) && strictness == Strictness.ARGUMENTS) {
        throw JsonMappingException.from(read, field.getName() + " is given under two names");
      }
    }
    tally.takesAnyField |= takesAnyField;
    for (Iterator<SettableBeanProperty> fields = type.properties(); fields.hasNext(); ) {
      SettableBeanProperty field = fields.next();
      if (strictness == Strictness.STORED) {
        requireUnusedFormerNames(type, field, context);
      }
      if (!field.isIgnorable()) {
        tally.fields.add(field.getName());
        if (!given.contains(field.getName())) {
          tally.missing.add(field);
        }
      }
    }
  }

  /** Jackson would pass over such an alias, and give the old value to the name's new bearer. */
  private void requireUnusedFormerNames(
      BeanDeserializerBase type, SettableBeanProperty field, DeserializationContext context) {
    for (PropertyName former : field.findAliases(context.getConfig())) {
      String name = former.getSimpleName();
      SettableBeanProperty bearer = type.findProperty(name);
      if (bearer != null && !bearer.getName().equals(field.getName())) {
        throw new IllegalStateException(
            """
            in %s, "%s" is both a field and the former name of "%s", and a stored row does not \
            say which it means. Give that field a name that no other has had\
            """
                .formatted(handledType().getName(), name, field.getName()));
      }
    }
  }
}
