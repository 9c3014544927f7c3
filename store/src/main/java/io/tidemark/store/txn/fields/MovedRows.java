package io.tidemark.store.txn.fields;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.store.txn.fields.RowShape.Part;
import io.tidemark.store.txn.fields.SkippedFields.Skipped;
import io.tidemark.store.txn.flat.KeyAccess;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells a row that a run has moved from one that it has only deleted. It has moved if any write has
 * an object with the fields that the run knows, or one that the row's type would write.
 */
final class MovedRows {
  private record Value(String name, Bytes json) {
    Value(Part field) {
      this(field.name(), field.json());
    }
  }

  private final List<KeyAccess> writes;
  private final Set<String> skippedNames;
  private final Map<Set<String>, Skipped> goneByShape = new HashMap<>();
  private final Map<Class<?>, Skipped> goneByType = new LinkedHashMap<>();
  private @Nullable Multiset<Value> written;

  MovedRows(List<KeyAccess> writes, Set<String> skippedNames) {
    this.writes = writes;
    this.skippedNames = skippedNames;
  }

  void noteDeleted(Skipped skipped) {
    if (!written().remove(new Value(skipped.field()))) {
      goneByShape.putIfAbsent(skipped.beside(), skipped);
      goneByType.putIfAbsent(skipped.read().type(), skipped);
    }
  }

  /** Throws if a row has moved, and no write has a field that was skipped in it. */
  void requireNoneLost() {
    for (KeyAccess write : goneByType.isEmpty() ? List.<KeyAccess>of() : writes) {
      for (Part part : RowShape.partsOf(write)) {
        Skipped lost = part.isObject() && !part.parts().isEmpty() ? lostFrom(part) : null;
        if (lost != null) {
          throw lost.erasedBy(write);
        }
      }
    }
  }

  private @Nullable Skipped lostFrom(Part object) {
    Set<String> names = object.fieldNames();
    return goneByType.values().stream()
        .filter(gone -> !Collections.disjoint(names, gone.document().fieldNames()))
        .filter(gone -> names.equals(namesAsWrittenBy(gone.read().type(), object)))
        .findFirst()
        .orElse(goneByShape.get(names));
  }

  private static Set<String> namesAsWrittenBy(Class<?> type, Part object) {
    try {
      Bytes again = Json.write(Json.readKnown(object.json(), type));
      return RowShape.partsOf(again).getLast().fieldNames();
    } catch (RuntimeException _) {
      return Set.of();
    }
  }

  private Multiset<Value> written() {
    if (written == null) {
      written =
          HashMultiset.create(
              writes.stream()
                  .flatMap(write -> RowShape.partsOf(write).stream())
                  .filter(part -> skippedNames.contains(part.name()))
                  .map(Value::new)
                  .toList());
    }
    return written;
  }
}
