package io.tidemark.store.txn.fields;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import io.tidemark.api.Bytes;
import io.tidemark.api.json.StoredReads.Read;
import io.tidemark.store.txn.fields.RowShape.Part;
import io.tidemark.store.txn.fields.RowShape.Path;
import io.tidemark.store.txn.fields.SkippedFields.Skipped;
import io.tidemark.store.txn.flat.KeyAccess;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Fails a run that writes a row again without one of its {@link SkippedFields}, as an older version
 * of an application would. A row is written again if it is replaced, or is among the {@link
 * MovedRows}.
 */
public final class ErasedFields {
  private record Binding(Class<?> type, Path path) {}

  private ErasedFields() {}

  /**
   * Throws if the run's writes erase a field.
   *
   * @param trustsGetters whether no later version than a type's own can have written a row. Only a
   *     getter of the type has then written under that getter's name
   * @param replacedBy gives the value that a write replaces, if the run may have read that
   */
  public static void requireNone(
      List<Read> reads,
      Predicate<Class<?>> trustsGetters,
      List<KeyAccess> accesses,
      Function<KeyAccess, byte @Nullable []> replacedBy) {
    if (reads.stream().allMatch(read -> read.skipped().isEmpty())) {
      return;
    }
    var skipped = new SkippedFields(reads, trustsGetters);
    List<KeyAccess> writes = accesses.stream().filter(access -> access.isSet).toList();
    var moves = new MovedRows(writes, skipped.names());
    for (KeyAccess write : skipped.isEmpty() ? List.<KeyAccess>of() : writes) {
      byte[] replaced = replacedBy.apply(write);
      List<Skipped> fields = replaced == null ? List.of() : skipped.in(Bytes.wrap(replaced));
      if (write.value == null) {
        fields.forEach(moves::noteDeleted);
      } else if (!fields.isEmpty()) {
        requireKept(fields, write);
      }
    }
    moves.requireNoneLost();
  }

  /** Each must stay, and may get another value only from a type that did not skip it. */
  private static void requireKept(List<Skipped> fields, KeyAccess write) {
    ListMultimap<Path, Part> after = Multimaps.index(RowShape.partsOf(write), Part::path);
    Map<Path, Multiset<Bytes>> values = new HashMap<>();
    Map<Binding, Set<String>> stillSkipped = new HashMap<>();
    Multiset<Path> needed = HashMultiset.create();
    for (Skipped each : fields) {
      Path path = each.field().path();
      needed.add(path);
      Multiset<Bytes> left =
          values.computeIfAbsent(
              path, _ -> HashMultiset.create(after.get(path).stream().map(Part::json).toList()));
      if (!left.remove(each.field().json())
          && (needed.count(path) > after.get(path).size()
              || !stillSkipped
                  .computeIfAbsent(
                      new Binding(each.read().type(), each.document().path()),
                      read -> skippedIn(after.get(read.path()), read.type()))
                  .contains(path.name()))) {
        throw each.erasedBy(write);
      }
    }
  }

  private static Set<String> skippedIn(List<Part> documents, Class<?> type) {
    Set<String> names = new HashSet<>();
    documents.forEach(each -> names.addAll(SkippedFields.skippedBy(type, each.json())));
    return names;
  }
}
