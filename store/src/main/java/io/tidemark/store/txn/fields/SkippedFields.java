package io.tidemark.store.txn.fields;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.json.StoredReads;
import io.tidemark.api.json.StoredReads.Read;
import io.tidemark.store.txn.fields.RowShape.Part;
import io.tidemark.store.txn.flat.KeyAccess;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The stored fields that a run does not know: each type to which it has bound the row skipped the
 * field, or one around it. A look at the row as a map or a tree shows no knowledge of any field.
 */
final class SkippedFields {
  /**
   * A field that the run does not know.
   *
   * @param beside the fields of the same object that it does know
   * @param document the part of the row that {@code read} bound
   */
  record Skipped(Part field, Set<String> beside, Part document, Read read) {
    IllegalStateException erasedBy(KeyAccess write) {
      boolean hasGetter = read.skipped().get(field.name()) == StoredReads.Loss.OVERWRITTEN;
      return new IllegalStateException(
          """
          writing %s would erase the stored field "%s", which %s lacks. \
          If a newer version wrote it, activate that. %s\
          """
              .formatted(
                  KeyAccess.describe(write.key.bytes()),
                  field.name(),
                  read.type().getName(),
                  (hasGetter ? IF_DERIVED : IF_DROPPED).formatted(field.name())));
    }
  }

  private static final String IF_DROPPED =
      "If it was dropped, put @JsonIgnoreProperties(\"%s\") on the type that had it";
  private static final String IF_DERIVED =
      """
      If only a getter writes it, put @JsonIgnoreProperties(value = "%s", allowGetters = true) \
      on that getter's type\
      """;

  private final Predicate<Class<?>> trustsGetters;
  private final Map<Bytes, List<Read>> byDocument;
  private final Set<Integer> lengths;

  SkippedFields(List<Read> reads, Predicate<Class<?>> trustsGetters) {
    this.trustsGetters = trustsGetters;
    byDocument =
        reads.stream()
            .filter(read -> !read.skipped().isEmpty() || !isUntyped(read.type()))
            .collect(groupingBy(read -> trimmed(read.json())));
    byDocument.values().removeIf(same -> same.stream().anyMatch(this::skipsNothing));
    lengths = byDocument.keySet().stream().map(Bytes::length).collect(toSet());
  }

  boolean isEmpty() {
    return byDocument.isEmpty();
  }

  Set<String> names() {
    return byDocument.values().stream()
        .flatMap(List::stream)
        .flatMap(read -> read.skipped().keySet().stream())
        .collect(toSet());
  }

  List<Skipped> in(Bytes row) {
    List<Skipped> found = new ArrayList<>();
    for (Part part : RowShape.partsOf(row)) {
      if (lengths.contains(part.end() - part.start())) {
        List<Read> reads = byDocument.getOrDefault(part.json(), List.of());
        if (!reads.isEmpty()) {
          find(part, part, reads, found);
        }
      }
    }
    return found;
  }

  /** The fields that a type skips in a document, so that it cannot be what has written them. */
  static Set<String> skippedBy(Class<?> type, Bytes document) {
    try (var notes = new StoredReads(/* areWanted= */ true)) {
      var _ = Json.readStored(document, type);
      return notes.soFar().stream()
          .flatMap(read -> read.skipped().keySet().stream())
          .collect(toSet());
    } catch (RuntimeException _) {
      return Set.of();
    }
  }

  /** {@code reads} are those that have not skipped the part itself. */
  private void find(Part part, Part document, List<Read> reads, List<Skipped> found) {
    Set<String> known = new HashSet<>();
    for (Part inner : part.parts()) {
      List<Read> knowing =
          reads.stream().filter(read -> !part.isObject() || !skips(read, inner.name())).toList();
      if (knowing.isEmpty()) {
        found.add(new Skipped(inner, known, document, reads.getLast()));
      } else {
        known.add(inner.name());
        find(inner, document, knowing, found);
      }
    }
  }

  private boolean skipsNothing(Read read) {
    return read.skipped().keySet().stream().noneMatch(name -> skips(read, name));
  }

  private boolean skips(Read read, String name) {
    StoredReads.Loss loss = read.skipped().get(name);
    return loss == StoredReads.Loss.LEFT_OUT || (loss != null && !trustsGetters.test(read.type()));
  }

  /** A row that was written by hand may have blanks around its JSON. */
  private static Bytes trimmed(byte[] json) {
    int start = 0;
    int end = json.length;
    while (start < end && Character.isWhitespace(json[start])) {
      start++;
    }
    while (start < end && Character.isWhitespace(json[end - 1])) {
      end--;
    }
    return end - start == json.length ? Bytes.wrap(json) : Bytes.wrap(json).slice(start, end);
  }

  private static boolean isUntyped(Class<?> type) {
    return type == Object.class
        || Map.class.isAssignableFrom(type)
        || Collection.class.isAssignableFrom(type)
        || JsonNode.class.isAssignableFrom(type);
  }
}
