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
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyName;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.CreatorProperty;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.util.NameTransformer;
import io.tidemark.api.json.StoredReads;
import io.tidemark.api.json.Strictness;
import java.io.IOException;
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
 * <p>A strict read needs every primitive, and arguments may have no foreign field. A stored row may
 * have one, but must then have all of the type's, since it would look the same after a rename. A
 * foreign field that the type writes with the same value, as a getter does, is never an error.
 */
final class WholeObject extends DelegatingDeserializer {
  private static final long serialVersionUID = 1L;

  private final transient Set<String> dropped;
  private final boolean takesAnyField;

  /** Whether the fields are among those of the enclosing object, which then judges them. */
  private final boolean isUnwrapped;

  /** What one object's type and its unwrapped parts have made of its fields. */
  private static final class Tally {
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

  /** For a field that is merged into the value which its owner's constructor gave it. */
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
    // An object that names its type is already open.
    if (!(isAtStart || parser.hasToken(JsonToken.FIELD_NAME))
        || !(getDelegatee() instanceof BeanDeserializerBase type)
        || type.getValueInstantiator().canCreateUsingDelegate()) {
      return asUsual(parser, context, into);
    }
    Object strictness = context.getAttribute(Strictness.class);
    boolean judgesForeign = strictness == Strictness.STORED || strictness == Strictness.ARGUMENTS;
    Object outer = context.getAttribute(Tally.class);
    Tally tally = isUnwrapped && outer instanceof Tally enclosing ? enclosing : new Tally();
    var read =
        new FieldsRead(parser, name -> judgesForeign && !isUnwrapped && taker(type, name) == null);
    context.setAttribute(Tally.class, tally);
    Object value = asUsual(read, context, into);
    context.setAttribute(Tally.class, outer);

    count(type, read, tally, context);
    if (into == null && context.isEnabled(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)) {
      for (SettableBeanProperty field : tally.missing) {
        // Jackson checks only those of a constructor.
        if (isAtStart && field.getType().isPrimitive() && !(field instanceof CreatorProperty)) {
          throw JsonMappingException.from(parser, field.getName() + " is missing");
        }
      }
    }
    if (judgesForeign && !isUnwrapped) {
      List<String> foreign = new ArrayList<>(read.names());
      foreign.removeAll(tally.accepted);
      if (strictness == Strictness.STORED) {
        judgeRow(foreign, read, tally, value);
      } else if (!tally.takesAnyField) {
        String unknown = firstLost(foreign, read, value);
        if (unknown != null) {
          throw UnrecognizedPropertyException.from(
              parser, handledType(), unknown, new ArrayList<>(tally.fields));
        }
      }
    }
    return value;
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

  /** A type that takes any field may always meet others, so only a zero is suspect there. */
  private void judgeRow(List<String> foreign, FieldsRead read, Tally tally, Object value)
      throws IOException {
    foreign.removeIf(read::isNull);
    if (foreign.isEmpty()) {
      return;
    }
    if (tally.takesAnyField) {
      tally.missing.removeIf(field -> !field.getType().isPrimitive());
    } else {
      foreign.forEach(StoredReads::noteSkipped);
    }
    if (!tally.missing.isEmpty()) {
      String lost = tally.takesAnyField ? foreign.get(0) : firstLost(foreign, read, value);
      if (lost != null) {
        throw mayBeRenamed(lost, tally.missing.get(0).getName());
      }
    }
  }

  /** The first of these fields that the value does not write as it was read. */
  private static @Nullable String firstLost(List<String> foreign, FieldsRead read, Object value)
      throws IOException {
    JsonNode written = foreign.isEmpty() ? MissingNode.getInstance() : asWritten(value);
    for (String name : foreign) {
      if (read.isNull(name) || !read.isEqualIn(written, name)) {
        return name;
      }
    }
    return null;
  }

  private static JsonNode asWritten(Object value) {
    try {
      return Json.readKnown(Json.write(value), JsonNode.class);
    } catch (RuntimeException e) { // The type may be one that is only ever read.
      return MissingNode.getInstance();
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

  private IllegalStateException mayBeRenamed(String undeclared, String missing) {
    return new IllegalStateException(
        """
        a stored row has the field "%2$s", which %1$s lacks, and not its field "%3$s". \
        If "%2$s" was renamed, put @JsonAlias("%2$s") on the new field. \
        If it was dropped, put @JsonIgnoreProperties("%2$s") on the type\
        """
            .formatted(handledType().getName(), undeclared, missing));
  }
}
