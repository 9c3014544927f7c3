package io.tidemark.api.json;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A map whose keys are strings, as an object. */
record MapCodec(JsonCodec values) implements JsonCodec {
  @Override
  public Object read(JsonDocument in, int token, Strictness strictness) {
    LeftToJackson.unless(in.kind(token) == JsonDocument.Kind.OBJECT);
    Map<String, @Nullable Object> all = new LinkedHashMap<>();
    for (int name = token + 1, end = in.next(token); name < end; name = in.next(name + 1)) {
      String key = in.text(name);
      LeftToJackson.unless(!all.containsKey(key));
      all.put(key, values.readOrNull(in, name + 1, strictness));
    }
    return all;
  }

  @Override
  public void write(Object value, JsonBuffer out) {
    LeftToJackson.unless(PlainTypes.isCollection(value));
    out.put('{');
    for (Map.Entry<?, ?> entry : ((Map<?, ?>) value).entrySet()) {
      out.putString((String) entry.getKey());
      out.put(':');
      values.writeOrNull(entry.getValue(), out);
      out.put(',');
    }
    out.close('}');
  }
}
