package io.tidemark.store.txn.fields;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.json.StoredReads.Read;
import io.tidemark.store.txn.flat.KeyAccess;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Fails a run that writes a row again without a field that it skipped when it read the row, as an
 * older version of an application would. A row is written again if it is replaced, or if it is
 * deleted and a value of its type is put under another key.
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
    List<KeyAccess> writes = accesses.stream().filter(access -> access.isSet).toList();
    Map<Class<?>, Read> deleted = new LinkedHashMap<>();
    for (KeyAccess write : writes) {
      byte[] before = replacedBy.apply(write);
      Read read = before == null ? null : readInPart.get(Bytes.wrap(before));
      if (read != null && write.value != null) {
        requireKept(read, write, Bytes.wrap(write.value));
      } else if (read != null) {
        deleted.putIfAbsent(read.type(), read);
      }
    }
    for (Read read : deleted.values()) {
      for (KeyAccess write : writes) {
        if (write.value != null && isWrittenBy(read.type(), Bytes.wrap(write.value))) {
          requireKept(read, write, Bytes.wrap(write.value));
        }
      }
    }
  }

  /** A field counts as skipped only if each type to which the run has bound the row skipped it. */
  private static Map<Bytes, Read> readInPart(List<Read> reads) {
    if (reads.stream().allMatch(read -> read.skipped().isEmpty())) {
      return Map.of();
    }
    Map<Bytes, Read> byRow = new HashMap<>();
    for (Read read : reads) {
      byRow.merge(
          Bytes.wrap(read.json()),
          read,
          (one, other) ->
              new Read(
                  one.json(),
                  (one.skipped().size() < other.skipped().size() ? one : other).type(),
                  Set.copyOf(Sets.intersection(one.skipped(), other.skipped()))));
    }
    byRow.values().removeIf(read -> read.skipped().isEmpty());
    return byRow;
  }

  private static void requireKept(Read read, KeyAccess write, Bytes value) {
    Multiset<String> before = fieldsOf(Bytes.wrap(read.json()));
    Multiset<String> after = fieldsOf(value);
    for (String field : read.skipped()) {
      if (after.count(field) < before.count(field)) {
        throw new IllegalStateException(
            """
            writing %1$s would erase the stored field "%2$s", which %3$s lacks. \
            If a newer version wrote it, activate that. \
            If it was dropped, put @JsonIgnoreProperties("%2$s") on the type that had it\
            """
                .formatted(KeyAccess.describe(write.key.bytes()), field, read.type().getName()));
      }
    }
  }

  /** At any depth. A value that is not JSON has none. */
  private static Multiset<String> fieldsOf(Bytes json) {
    Multiset<String> fields = HashMultiset.create();
    try (JsonParser parser = Json.parser(json)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        if (token == JsonToken.FIELD_NAME) {
          fields.add(parser.currentName());
        }
      }
      return fields;
    } catch (IOException _) {
      return HashMultiset.create();
    }
  }

  private static boolean isWrittenBy(Class<?> type, Bytes value) {
    try {
      return !value.isEmpty() && Json.write(Json.readKnown(value, type)).equals(value);
    } catch (RuntimeException _) {
      return false;
    }
  }
}
