package io.tidemark.api;

import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.PropertyName;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.CreatorProperty;
import com.fasterxml.jackson.databind.deser.DeserializationProblemHandler;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import java.io.IOException;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Refuses an object that lacks a field which it needs. In a strict read those are the primitives,
 * of which Jackson checks only a constructor's. In a stored row it needs all of them once it has an
 * undeclared field, since that is what a rename looks like.
 */
final class WholeObject extends DelegatingDeserializer {
  private static final long serialVersionUID = 1L;

  /** The attribute that holds the {@link Names} of the object that is being read. */
  private static final String CURRENT = "current object";

  /** Jackson does not ask it about a field that the type declares as renamed or ignored. */
  private static final DeserializationProblemHandler NOTES_UNDECLARED =
      new DeserializationProblemHandler() {
        @Override
        public boolean handleUnknownProperty(
            DeserializationContext context,
            JsonParser parser,
            JsonDeserializer<?> deserializer,
            Object value,
            String name) {
          if (context.getAttribute(CURRENT) instanceof Names names
              && !names.ownFields.contains(name)) {
            names.undeclared = name;
          }
          return false;
        }
      };

  /** It includes those that the type only writes, through a method such as {@code getTotal()}. */
  private final transient Set<String> ownFields;

  WholeObject(JsonDeserializer<?> usual, BeanDescription type) {
    this(
        usual,
        type.findProperties().stream().map(BeanPropertyDefinition::getName).collect(toSet()));
  }

  private WholeObject(JsonDeserializer<?> usual, Set<String> ownFields) {
    super(usual);
    this.ownFields = ownFields;
  }

  static ObjectReader refusingRenames(ObjectReader lenient) {
    return lenient.withHandler(NOTES_UNDECLARED);
  }

  @Override
  protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> usual) {
    return new WholeObject(usual, ownFields);
  }

  @Override
  public Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
    boolean isAtStart = parser.isExpectedStartObjectToken();
    // An object that names its type is already open.
    if (!(isAtStart || parser.hasToken(JsonToken.FIELD_NAME))
        || !(getDelegatee() instanceof BeanDeserializerBase type)) {
      return super.deserialize(parser, context);
    }
    var names = new Names(parser, ownFields);
    Object outer = context.getAttribute(CURRENT);
    context.setAttribute(CURRENT, names);
    Object value = super.deserialize(names, context);
    context.setAttribute(CURRENT, outer);

    boolean needsPrimitives =
        isAtStart && context.isEnabled(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES);
    boolean isStored = context.getConfig().getProblemHandlers() != null;
    for (Iterator<SettableBeanProperty> fields = type.properties(); fields.hasNext(); ) {
      SettableBeanProperty field = fields.next();
      if (isStored) {
        requireUnusedFormerNames(type, field, context);
      }
      if (names.undeclared != null && !names.include(field, context)) {
        throw mayBeRenamed(names.undeclared, field.getName());
      }
      if (needsPrimitives
          && field.getType().isPrimitive()
          && !(field instanceof CreatorProperty)
          && !names.include(field, context)) {
        throw JsonMappingException.from(parser, field.getName() + " is missing");
      }
    }
    return value;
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

  /** Notes the names of one object's own fields as they are read. */
  private static final class Names extends JsonParserDelegate {
    private final Set<String> seen = new HashSet<>();
    private final Set<String> ownFields;
    private int depth;
    private @Nullable String undeclared;

    Names(JsonParser inObject, Set<String> ownFields) throws IOException {
      super(inObject);
      this.ownFields = ownFields;
      if (hasToken(JsonToken.FIELD_NAME)) {
        seen.add(currentName());
      }
    }

    boolean include(SettableBeanProperty field, DeserializationContext context) {
      return field.isIgnorable()
          || seen.contains(field.getName())
          || field.findAliases(context.getConfig()).stream()
              .anyMatch(former -> seen.contains(former.getSimpleName()));
    }

    @Override
    public @Nullable JsonToken nextToken() throws IOException {
      JsonToken token = delegate.nextToken();
      if (token == JsonToken.FIELD_NAME && depth == 0) {
        seen.add(currentName());
      } else if (token != null) {
        depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
      }
      return token;
    }

    @Override
    public @Nullable JsonToken nextValue() throws IOException {
      JsonToken token = nextToken();
      return token == JsonToken.FIELD_NAME ? nextToken() : token;
    }

    @Override
    public @Nullable String nextFieldName() throws IOException {
      return nextToken() == JsonToken.FIELD_NAME ? currentName() : null;
    }

    @Override
    public JsonParser skipChildren() throws IOException {
      depth -= hasCurrentToken() && currentToken().isStructStart() ? 1 : 0;
      return super.skipChildren();
    }
  }
}
