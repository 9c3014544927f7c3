package io.tidemark.api.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.deser.ContextualDeserializer;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Binds a field that {@linkplain RefusesNull refuses null}. Jackson's own {@code Nulls.FAIL} also
 * refuses a record's field that is left out.
 */
final class NullRefuser extends JsonDeserializer<Object> implements ContextualDeserializer {
  /** Null until Jackson has said which field this is for. */
  private final @Nullable JsonDeserializer<Object> usual;

  NullRefuser() {
    this(null);
  }

  private NullRefuser(@Nullable JsonDeserializer<Object> usual) {
    this.usual = usual;
  }

  @Override
  public JsonDeserializer<?> createContextual(DeserializationContext context, BeanProperty field)
      throws JsonMappingException {
    return new NullRefuser(context.findContextualValueDeserializer(field.getType(), field));
  }

  @Override
  public Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
    return Objects.requireNonNull(usual).deserialize(parser, context);
  }

  @Override
  public Object getNullValue(DeserializationContext context) throws JsonMappingException {
    throw JsonMappingException.from(context, "null is no value; give one, or leave the field out");
  }

  @Override
  public @Nullable Object getAbsentValue(DeserializationContext context) {
    return null;
  }
}
