package io.tidemark.replica.tail;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.base.CharMatcher;
import io.tidemark.api.Json;
import io.tidemark.api.json.JsonDocument;
import io.tidemark.api.json.WrittenJson;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Keeps an application's fields from hiding those that the node adds to an event. */
final class EventFields {
  private static final List<String> NODES = List.of("type", "txid", "cursor");
  private static final byte[][] NODES_IN_ASCII =
      NODES.stream().map(name -> name.getBytes(US_ASCII)).toArray(byte[][]::new);
  private static final CharMatcher UNDERSCORE = CharMatcher.is('_');

  private static final ClassValue<Boolean> HARMLESS_TYPES =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return WrittenJson.namesOf(type, Json.MAPPER)
              .filter(names -> Collections.disjoint(names, NODES))
              .isPresent();
        }
      };

  private EventFields() {}

  /** An event's fields as an object, {@link #renamed} unless their type rules a clash out. */
  static byte[] of(Object fields) {
    byte[] object = Json.write(fields).array();
    if (object[0] != '{') {
      throw new IllegalArgumentException("an event's fields must be a record or a map");
    }
    return HARMLESS_TYPES.get(fields.getClass()) ? object : renamed(object);
  }

  /**
   * The object, with an underscore after each name that is the node's. If there is one, names like
   * {@code type_} get one more too. Failing instead would let one row stop a stream for good.
   */
  static byte[] renamed(byte[] object) {
    if (isHarmless(JsonDocument.scan(object))) {
      return object;
    }
    List<Integer> starts = new ArrayList<>();
    boolean hasNodesName = false;
    try (JsonParser in = WrittenJson.tokensOf(object)) {
      in.nextToken();
      while (in.nextToken() == JsonToken.FIELD_NAME) {
        hasNodesName |= NODES.contains(in.currentName());
        if (NODES.contains(UNDERSCORE.trimTrailingFrom(in.currentName()))) {
          starts.add(WrittenJson.offsetOf(in));
        }
        in.nextToken();
        in.skipChildren();
      }
    } catch (IOException e) {
      throw new IllegalArgumentException("an event's fields are not sound JSON", e);
    }
    return hasNodesName ? withUnderscores(object, starts) : object;
  }

  /** Spares nearly all events the full parser, which takes twice as long as writing them. */
  private static boolean isHarmless(JsonDocument object) {
    if (!object.hasTokens()) {
      return false;
    }
    int end = object.next(JsonDocument.ROOT);
    for (int name = JsonDocument.ROOT + 1; name < end; name = object.next(name + 1)) {
      for (byte[] nodes : NODES_IN_ASCII) {
        if (object.hasText(name, nodes)) {
          return false;
        }
      }
    }
    return true;
  }

  /** Takes the offsets of the opening quotes of names that have no quote in them. */
  private static byte[] withUnderscores(byte[] object, List<Integer> starts) {
    var renamed = new ByteArrayOutputStream();
    int copied = 0;
    for (int start : starts) {
      int end = start + 1;
      while (object[end] != '"') {
        end++;
      }
      renamed.write(object, copied, end - copied);
      renamed.write('_');
      copied = end;
    }
    renamed.write(object, copied, object.length - copied);
    return renamed.toByteArray();
  }
}
