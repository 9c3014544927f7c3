package io.tidemark.replica.tail;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.base.CharMatcher;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;

/** Keeps an application's fields from hiding those that the node adds to an event. */
final class EventFields {
  private static final List<String> NODES = List.of("type", "txid", "cursor");
  private static final CharMatcher UNDERSCORE = CharMatcher.is('_');

  private EventFields() {}

  /**
   * The object, with an underscore after each name that is the node's. If there is one, names like
   * {@code type_} get one more too. Failing instead would let one row stop a stream for good.
   */
  static byte[] renamed(byte[] object) {
    try {
      return hasNodesName(object) ? withUnderscores(object) : object;
    } catch (IOException e) {
      throw new IllegalArgumentException("an event's fields are not sound JSON", e);
    }
  }

  private static boolean hasNodesName(byte[] object) throws IOException {
    try (JsonParser in = Json.parserOfWritten(Bytes.wrap(object))) {
      in.nextToken();
      for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
        if (NODES.contains(name)) {
          return true;
        }
        in.nextToken();
        in.skipChildren();
      }
      return false;
    }
  }

  private static byte[] withUnderscores(byte[] object) throws IOException {
    var renamed = new ByteArrayOutputStream();
    try (JsonParser in = Json.parserOfWritten(Bytes.wrap(object));
        JsonGenerator out = Json.MAPPER.createGenerator(renamed)) {
      while (in.nextToken() != null) {
        if (in.hasToken(JsonToken.FIELD_NAME)
            && in.getParsingContext().getParent().inRoot()
            && NODES.contains(UNDERSCORE.trimTrailingFrom(in.currentName()))) {
          out.writeFieldName(in.currentName() + '_');
        } else {
          out.copyCurrentEventExact(in);
        }
      }
    }
    return renamed.toByteArray();
  }
}
