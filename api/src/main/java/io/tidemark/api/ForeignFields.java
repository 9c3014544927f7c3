package io.tidemark.api;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.util.ClassUtil;
import io.tidemark.api.json.StoredReads;
import io.tidemark.api.json.StoredReads.Loss;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Judges the fields of one object that its type did not take. Such a field may be one that the type
 * only writes, as through {@code getTotal()}, so they are compared with what the value writes.
 */
final class ForeignFields {
  private static final Pattern SEPARATORS = Pattern.compile("[\\s,;|\\[\\]]+");

  private final BeanDeserializerBase type;
  private final FieldsRead read;
  private final DeserializationContext context;
  private final JsonNode written;

  ForeignFields(
      BeanDeserializerBase type, FieldsRead read, Object value, DeserializationContext context) {
    this.type = type;
    this.read = read;
    this.context = context;
    written = asWritten(value);
  }

  /** Arguments may have only what a sender of the same type would add by itself. */
  void refuseUnknown(List<String> foreign, List<String> known) throws JsonMappingException {
    for (String name : foreign) {
      if (read.isNull(name) || !read.valueOf(name).equals(written.get(name))) {
        throw UnrecognizedPropertyException.from(
            read, type.handledType(), name, new ArrayList<>(known));
      }
    }
  }

  /**
   * Notes the fields that a rewrite would lose, and throws if a missing one may be among them.
   *
   * @param areExtras whether the type has been given the foreign fields through an any-setter
   */
  void noteSkipped(List<String> foreign, List<SettableBeanProperty> missing, boolean areExtras) {
    for (String name : foreign) {
      if (read.isNull(name)) {
        continue;
      }
      if (written.isMissingNode() && hasGetter(name)) { // It may need an owner that is not set yet.
        continue;
      }
      boolean isKept = isWrittenBack(name);
      for (SettableBeanProperty field : missing) {
        if (!isDeclaredNew(field)
            && (areExtras
                ? isZeroInPlaceOf(field, name)
                : !isKept && (!written.has(name) || feeds(field, name)))) {
          throw mayBeRenamed(name, field.getName());
        }
      }
      if (!isKept) {
        StoredReads.noteSkipped(name, written.has(name) ? Loss.OVERWRITTEN : Loss.LEFT_OUT);
      }
    }
  }

  private boolean hasGetter(String name) {
    return Json.MAPPER
        .getSerializationConfig()
        .introspect(type.getValueType())
        .findProperties()
        .stream()
        .anyMatch(field -> field.hasGetter() && field.getName().equals(name));
  }

  private boolean isWrittenBack(String name) {
    return written.has(name)
        && !read.isNull(name)
        && partsOf(read.valueOf(name)).equals(partsOf(written.get(name)));
  }

  /** A getter may list or join a set, whose order can change from one read to the next. */
  private static Map<Object, Long> partsOf(JsonNode value) {
    Stream<?> parts =
        value.isTextual()
            ? SEPARATORS.splitAsStream(value.textValue())
            : value.isArray() ? value.valueStream() : Stream.of(value);
    return parts.collect(groupingBy(part -> part, counting()));
  }

  private static boolean isDeclaredNew(SettableBeanProperty field) {
    JsonAlias formerNames = field.getAnnotation(JsonAlias.class);
    return formerNames != null && formerNames.value().length == 0;
  }

  /**
   * Whether a missing field reads as zero or false, and an extra is a value of its kind. A field
   * that reads as null is not suspected, since the type's own rows lack it too.
   */
  private boolean isZeroInPlaceOf(SettableBeanProperty missing, String extra) {
    JsonNode shown = written.path(missing.getName());
    return (isZero(shown) || BooleanNode.FALSE.equals(shown))
        && shown.getNodeType() == read.valueOf(extra).getNodeType();
  }

  /**
   * Whether a getter shows the missing field, as one that stays behind after a rename does. It then
   * gives the stored value, or at least no longer zero, once the missing field is given that value.
   */
  private boolean feeds(SettableBeanProperty missing, String getter) {
    if (ClassUtil.isNonStaticInnerClass(type.handledType())) {
      return isZero(written.path(getter)); // No second one can be built without its owner.
    }
    Object outer = context.getAttribute(WholeObject.Tally.class);
    context.setAttribute(WholeObject.Tally.class, null);
    try (JsonParser renamed = read.withCopy(getter, missing.getName())) {
      JsonNode shown = asWritten(type.deserialize(renamed, context)).path(getter);
      return shown.equals(read.valueOf(getter))
          || (isZero(written.path(getter)) && shown.isNumber() && !isZero(shown));
    } catch (IOException | RuntimeException e) {
      return false; // The missing field cannot hold that value.
    } finally {
      context.setAttribute(WholeObject.Tally.class, outer);
    }
  }

  private static boolean isZero(JsonNode value) {
    return value.isNumber() && value.doubleValue() == 0;
  }

  private static JsonNode asWritten(Object value) {
    try {
      return Json.readKnown(Json.write(value), JsonNode.class);
    } catch (RuntimeException e) { // The type may be one that is only ever read.
      return MissingNode.getInstance();
    }
  }

  private IllegalStateException mayBeRenamed(String undeclared, String missing) {
    return new IllegalStateException(
        """
        a stored row has the field "%2$s", which %1$s lacks, and not its field "%3$s". \
        If "%2$s" was renamed, put @JsonAlias("%2$s") on the new field. \
        If it was dropped, put @JsonIgnoreProperties("%2$s") on the type. \
        If "%3$s" has had no other name, put @JsonAlias({}) on it\
        """
            .formatted(type.handledType().getName(), undeclared, missing));
  }
}
