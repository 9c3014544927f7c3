package io.tidemark.store.txn.fields;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.store.txn.flat.KeyAccess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds the JSON in a stored value, which may stand among bytes of another kind. */
final class RowShape {
  /** The names that lead to a part, from the last. The elements of an array share its path. */
  record Path(@Nullable Path outer, String name) {}

  /** An object, an array, or the value of a field. A field that is null does not count. */
  record Part(Bytes row, Path path, int start, int end, List<Part> parts) {
    Bytes json() {
      return row.slice(start, end);
    }

    boolean isObject() {
      return row.byteAt(start) == '{';
    }

    String name() {
      return path.name();
    }

    Set<String> fieldNames() {
      return parts.stream().map(Part::name).collect(Collectors.toSet());
    }
  }

  private static final Path TOP = new Path(null, "");

  /** A value with so many brackets that begin no JSON is of another kind altogether. */
  private static final int MOST_FALSE_STARTS = 100;

  private RowShape() {}

  static List<Part> partsOf(KeyAccess write) {
    return write.value == null ? List.of() : partsOf(Bytes.wrap(write.value));
  }

  /** Each part at any depth, after those that it contains. */
  static List<Part> partsOf(Bytes row) {
    JsonFactory parsers = Json.MAPPER.getFactory().copy(); // As in Json.parser.
    List<Part> all = new ArrayList<>();
    int falseStarts = 0;
    for (int at = 0; at + 1 < row.length() && falseStarts < MOST_FALSE_STARTS; at++) {
      // Jackson takes a bracket before a zero for UTF-16.
      if ((row.byteAt(at) == '{' || row.byteAt(at) == '[') && row.byteAt(at + 1) != 0) {
        int known = all.size();
        try (JsonParser parser = parsers.createParser(row.array(), at, row.length() - at)) {
          parser.nextToken();
          at = read(parser, row, at, TOP, all).end() - 1;
        } catch (IOException _) {
          all.subList(known, all.size()).clear();
          falseStarts++;
        }
      }
    }
    return all;
  }

  private static Part read(JsonParser parser, Bytes row, int offset, Path path, List<Part> all)
      throws IOException {
    int start = offset + (int) parser.currentTokenLocation().getByteOffset();
    List<Part> parts = List.of();
    if (parser.currentToken().isStructStart()) {
      parts = new ArrayList<>();
      while (!Objects.requireNonNull(parser.nextToken()).isStructEnd()) {
        if (parser.currentToken().isStructStart()) {
          parts.add(read(parser, row, offset, path, all));
        } else if (parser.hasToken(JsonToken.FIELD_NAME)) {
          var field = new Path(path, parser.currentName());
          if (parser.nextToken() != JsonToken.VALUE_NULL) {
            parts.add(read(parser, row, offset, field, all));
          }
        }
      }
    }
    parser.finishToken();
    var part =
        new Part(row, path, start, offset + (int) parser.currentLocation().getByteOffset(), parts);
    all.add(part);
    return part;
  }
}
