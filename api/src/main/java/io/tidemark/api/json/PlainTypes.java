package io.tidemark.api.json;

import com.fasterxml.jackson.annotation.JacksonAnnotation;
import com.fasterxml.jackson.annotation.JacksonAnnotationsInside;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.OptBoolean;
import java.io.Serializable;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Constructor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Tells the types that Jackson treats by its defaults from those that customise it. */
final class PlainTypes {
  private PlainTypes() {}

  /** Whether a collection or a map is the JDK's or Guava's, and so has no serializer of its own. */
  static boolean isCollection(Object value) {
    Class<?> type = value.getClass();
    return type.getClassLoader() == null
        || type.getPackageName().equals("com.google.common.collect");
  }

  /**
   * Whether a record or an enum at most renames its fields or constants. It must not be something
   * else that Jackson knows either, such as an {@code Iterable}.
   */
  static boolean isPlain(Class<?> type) {
    if (type == Comparable.class || type == Serializable.class) {
      return true;
    }
    if (type.getName().startsWith("java.") || type.getName().startsWith("com.fasterxml.")) {
      return type.isEnum();
    }
    List<AnnotatedElement> parts = new ArrayList<>();
    parts.add(type);
    parts.addAll(List.of(type.getDeclaredFields()));
    parts.addAll(List.of(type.getDeclaredMethods()));
    for (Constructor<?> constructor : type.getDeclaredConstructors()) {
      parts.add(constructor);
      parts.addAll(List.of(constructor.getParameters()));
    }
    return Arrays.stream(type.getInterfaces()).allMatch(PlainTypes::isPlain)
        && parts.stream()
            .flatMap(part -> Arrays.stream(part.getAnnotations()))
            .noneMatch(PlainTypes::customises);
  }

  private static boolean customises(Annotation annotation) {
    if (annotation instanceof RefusesNull) {
      return false;
    }
    if (annotation instanceof JsonProperty property) {
      return property.required()
          || property.isRequired() != OptBoolean.DEFAULT
          || property.access() != JsonProperty.Access.AUTO;
    }
    Class<?> kind = annotation.annotationType();
    return kind.isAnnotationPresent(JacksonAnnotation.class)
        || kind.isAnnotationPresent(JacksonAnnotationsInside.class)
        || kind.getName().startsWith("com.fasterxml.")
        || kind.getName().startsWith("java.beans.");
  }
}
