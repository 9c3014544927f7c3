package io.tidemark.api.json;

import java.util.Collection;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A list or a set, as an array.
 *
 * @param factory makes the collection that Jackson would, given the number of items
 */
record CollectionCodec(JsonCodec items, IntFunction<Collection<@Nullable Object>> factory)
    implements JsonCodec {
  @Override
  public Object read(JsonDocument in, int token, Strictness strictness) {
    LeftToJackson.unless(in.kind(token) == JsonDocument.Kind.ARRAY);
    Collection<@Nullable Object> all = factory.apply(in.size(token));
    for (int item = token + 1, end = in.next(token); item < end; item = in.next(item)) {
      all.add(items.readOrNull(in, item, strictness));
    }
    return all;
  }

  @Override
  public void write(Object value, JsonBuffer out) {
    LeftToJackson.unless(PlainTypes.isCollection(value));
    out.put('[');
    for (Object item : (Collection<?>) value) {
      items.writeOrNull(item, out);
      out.put(',');
    }
    out.close(']');
  }
}
