package io.tidemark.store.txn.fields;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;

/** The JSON in a stored value, which may follow a few bytes of another kind. */
final class RowShape {
  private static final int MOST_PREFIX_BYTES = 32;

  private final Bytes value;
  private final Bytes json;

  RowShape(byte[] value) {
    this.value = Bytes.wrap(value);
    int start = 0;
    int last = Math.min(value.length, MOST_PREFIX_BYTES);
    while (start < last && value[start] != '{' && value[start] != '[') {
      start++;
    }
    json = start == 0 ? this.value : this.value.slice(start, start < last ? value.length : start);
  }

  Bytes json() {
    return json;
  }

  /** The value itself, and those of its objects and arrays that have one of these lengths. */
  List<Bytes> partsOf(Set<Integer> lengths) {
    List<Bytes> parts = new ArrayList<>(List.of(value));
    Deque<Integer> starts = new ArrayDeque<>();
    visit(
        parser -> {
          int at = (int) parser.currentTokenLocation().getByteOffset();
          if (parser.currentToken().isStructStart()) {
            starts.push(at);
          } else if (parser.currentToken().isStructEnd()) {
            int start = starts.pop();
            if (lengths.contains(at + 1 - start)) {
              parts.add(json.slice(start, at + 1));
            }
          }
        });
    return parts;
  }

  /** The paths of the fields with these names. The elements of an array share theirs. */
  Multiset<List<String>> pathsOf(Set<String> names) {
    Multiset<List<String>> paths = HashMultiset.create();
    visit(
        parser -> {
          if (parser.hasToken(JsonToken.FIELD_NAME) && names.contains(parser.currentName())) {
            List<String> path = new ArrayList<>();
            for (JsonStreamContext in = parser.getParsingContext();
                in != null;
                in = in.getParent()) {
              if (in.inObject()) {
                path.add(in.getCurrentName());
              }
            }
            paths.add(path.reversed());
          }
        });
    return paths;
  }

  private interface Visitor {
    void at(JsonParser token) throws IOException;
  }

  private void visit(Visitor visitor) {
    try (JsonParser parser = Json.parser(json)) {
      while (parser.nextToken() != null) {
        visitor.at(parser);
      }
    } catch (IOException _) {
      // The rest is not JSON, and so has no fields.
    }
  }
}
