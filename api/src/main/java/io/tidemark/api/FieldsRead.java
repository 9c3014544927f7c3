package io.tidemark.api;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Notes the names of one object's own fields as they are read, and the values of some. */
final class FieldsRead extends JsonParserDelegate {
  private final Predicate<String> keepsValueOf;
  private final List<String> names = new ArrayList<>();
  private final Map<String, TokenBuffer> values = new HashMap<>();
  private @Nullable TokenBuffer value;
  private int depth;

  /** The parser is at the object's start, or at one of its fields. */
  FieldsRead(JsonParser inObject, Predicate<String> keepsValueOf) throws IOException {
    super(inObject);
    this.keepsValueOf = keepsValueOf;
    if (hasToken(JsonToken.FIELD_NAME)) {
      noteName();
    }
  }

  List<String> names() {
    return names;
  }

  /** The value of a field for which that was kept. */
  JsonNode valueOf(String name) {
    return Json.readKnown(Json.write(Objects.requireNonNull(values.get(name))), JsonNode.class);
  }

  boolean isNull(String name) {
    return Objects.requireNonNull(values.get(name)).firstToken() == JsonToken.VALUE_NULL;
  }

  /** The kept fields as an object, in which a further field has the value of one of them. */
  JsonParser withCopy(String name, String further) throws IOException {
    var object = new TokenBuffer(Json.MAPPER, false);
    object.writeStartObject();
    for (Map.Entry<String, TokenBuffer> field : values.entrySet()) {
      object.writeFieldName(field.getKey());
      field.getValue().serialize(object);
    }
    object.writeFieldName(further);
    Objects.requireNonNull(values.get(name)).serialize(object);
    object.writeEndObject();
    return object.asParserOnFirstToken();
  }

  private void noteName() throws IOException {
    String name = currentName();
    names.add(name);
    value = keepsValueOf.test(name) ? new TokenBuffer(Json.MAPPER, false) : null;
    if (value != null) {
      values.put(name, value);
    }
  }

  @Override
  public @Nullable JsonToken nextToken() throws IOException {
    JsonToken token = delegate.nextToken();
    if (token == JsonToken.FIELD_NAME && depth == 0) {
      noteName();
    } else if (token != null) {
      depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
      if (value != null && depth >= 0) {
        value.copyCurrentEvent(delegate);
      }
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
    int outside = hasCurrentToken() && currentToken().isStructStart() ? depth - 1 : depth;
    while (depth > outside && nextToken() != null) {
      // Each token is noted on the way.
    }
    return this;
  }
}
