package io.tidemark.store.txn.fields;

import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Multisets;
import com.google.common.collect.Sets;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.json.StoredReads.Read;
import io.tidemark.store.txn.flat.KeyAccess;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Fails a run that writes a row again without a field that it skipped when it read the row, as an
 * older version of an application would. A row is written again if it is replaced. It also is if it
 * is deleted, and another key gets a value of its type or one that contains what was read.
 */
public final class ErasedFields {
  private ErasedFields() {}

  /**
   * Throws if the run's writes erase a field.
   *
   * @param replacedBy gives the value that a write replaces, if the run may have read that
   */
  public static void requireNone(
      List<Read> reads,
      List<KeyAccess> accesses,
      Function<KeyAccess, byte @Nullable []> replacedBy) {
    Map<Bytes, Read> readInPart = readInPart(reads);
    if (readInPart.isEmpty()) {
      return;
    }
    Set<Integer> lengths = lengthsOf(readInPart.keySet());
    List<KeyAccess> writes = accesses.stream().filter(access -> access.isSet).toList();
    Map<Bytes, Read> deleted = new LinkedHashMap<>();
    for (KeyAccess write : writes) {
      byte[] replaced = replacedBy.apply(write);
      if (replaced != null) {
        var before = new RowShape(replaced);
        List<Read> ofRow =
            before.partsOf(lengths).stream().map(readInPart::get).filter(Objects::nonNull).toList();
        if (write.value == null) {
          ofRow.forEach(read -> noteDeleted(read, deleted));
        } else if (!ofRow.isEmpty()) {
          requireKept(ofRow, before, write, new RowShape(write.value));
        }
      }
    }
    if (!deleted.isEmpty()) {
      requireNoneMoved(deleted, writes);
    }
  }

  private static void noteDeleted(Read read, Map<Bytes, Read> deleted) {
    Bytes asRead = rewritten(Bytes.wrap(read.json()), read.type());
    if (asRead != null) {
      deleted.put(asRead, read);
    }
  }

  /** {@code deleted} has the deleted rows by what their types would write of them. */
  private static void requireNoneMoved(Map<Bytes, Read> deleted, List<KeyAccess> writes) {
    Set<Integer> lengths = lengthsOf(deleted.keySet());
    Map<Class<?>, Read> byType = new LinkedHashMap<>();
    deleted.values().forEach(read -> byType.putIfAbsent(read.type(), read));
    for (KeyAccess write : writes) {
      if (write.value == null) {
        continue;
      }
      var after = new RowShape(write.value);
      for (Bytes part : after.partsOf(lengths)) {
        Read read = deleted.get(part);
        if (read != null) {
          requireKept(List.of(read), new RowShape(read.json()), write, new RowShape(part.array()));
        }
      }
      for (Read read : byType.values()) {
        if (!after.json().isEmpty() && after.json().equals(rewritten(after.json(), read.type()))) {
          requireKept(List.of(read), new RowShape(read.json()), write, after);
        }
      }
    }
  }

  /**
   * A field counts as skipped only if each type to which the run has bound the row skipped it. A
   * look at the row as a map or a tree does not show that the run knows any field.
   */
  private static Map<Bytes, Read> readInPart(List<Read> reads) {
    if (reads.stream().allMatch(read -> read.skipped().isEmpty())) {
      return Map.of();
    }
    Map<Bytes, Read> byRow = new HashMap<>();
    for (Read read : reads) {
      if (!read.skipped().isEmpty() || !isUntyped(read.type())) {
        byRow.merge(Bytes.wrap(read.json()), read, ErasedFields::skippedByBoth);
      }
    }
    byRow.values().removeIf(read -> read.skipped().isEmpty());
    return byRow;
  }

  private static boolean isUntyped(Class<?> type) {
    return type == Object.class
        || Map.class.isAssignableFrom(type)
        || Collection.class.isAssignableFrom(type)
        || JsonNode.class.isAssignableFrom(type);
  }

  private static Read skippedByBoth(Read one, Read other) {
    return new Read(
        one.json(),
        (one.skipped().size() < other.skipped().size() ? one : other).type(),
        Set.copyOf(Sets.intersection(one.skipped(), other.skipped())));
  }

  private static void requireKept(
      List<Read> reads, RowShape before, KeyAccess write, RowShape after) {
    Set<String> skipped = reads.stream().flatMap(read -> read.skipped().stream()).collect(toSet());
    var lost = Multisets.difference(before.pathsOf(skipped), after.pathsOf(skipped));
    if (!lost.isEmpty()) {
      throw new IllegalStateException(
          """
          writing %1$s would erase the stored field "%2$s", which %3$s lacks. \
          If a newer version wrote it, activate that. \
          If it was dropped, put @JsonIgnoreProperties("%2$s") on the type that had it\
          """
              .formatted(
                  KeyAccess.describe(write.key.bytes()),
                  lost.iterator().next().getLast(),
                  reads.getFirst().type().getName()));
    }
  }

  private static Set<Integer> lengthsOf(Set<Bytes> documents) {
    return documents.stream().map(Bytes::length).collect(toSet());
  }

  private static @Nullable Bytes rewritten(Bytes json, Class<?> type) {
    try {
      return Json.write(Json.readKnown(json, type));
    } catch (RuntimeException _) {
      return null;
    }
  }
}
