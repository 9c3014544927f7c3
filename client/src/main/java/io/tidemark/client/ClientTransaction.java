package io.tidemark.client;

import static java.util.Objects.requireNonNull;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.api.Order;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Commit;
import io.tidemark.wire.v1.KeyRead;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One try at a transaction that runs in the client. Reads see one version and the transaction's own
 * writes. Writes are sent at the end, and take effect only if everything read, absent keys and
 * ranges included, is still so. Not thread-safe.
 */
public final class ClientTransaction {
  private final Dispatcher dispatcher;
  private final Reads reads;
  private final Commit.Builder commit = Commit.newBuilder();

  /** What the transaction sees under each key that it has touched; empty where there is nothing. */
  private final Map<String, NavigableMap<Bytes, Optional<Bytes>>> seen = new HashMap<>();

  private final Set<TableKey> recorded = new HashSet<>();

  /** What has been added to each key on top of what {@link #seen} has, or will once it is read. */
  private final Map<TableKey, Long> added = new HashMap<>();

  private @Nullable TxId version;

  ClientTransaction(Dispatcher dispatcher, Reads reads) {
    this.dispatcher = dispatcher;
    this.reads = reads;
  }

  public Optional<Bytes> get(String table, Bytes key) {
    return getAll(table, List.of(key)).get(0);
  }

  /** Reads several keys in one round trip. The values come in the order of the keys. */
  public List<Optional<Bytes>> getAll(String table, List<Bytes> keys) {
    Map<Bytes, Optional<Bytes>> known = seen(table);
    List<TableKey> missing =
        keys.stream()
            .filter(key -> !known.containsKey(key))
            .map(key -> new TableKey(table, key))
            .toList();
    if (!missing.isEmpty()) {
      Read<List<Optional<Row>>> read = dispatcher.await(reads.getAll(missing, view()));
      version = read.asOf();
      for (int i = 0; i < missing.size(); i++) {
        remember(missing.get(i), read.value().get(i));
      }
    }
    return keys.stream().map(key -> withAdded(table, key, requireNonNull(known.get(key)))).toList();
  }

  /** Every key in the range, with its value. A key that enters the range later is a conflict. */
  public NavigableMap<Bytes, Bytes> scan(String table, KeyRange range) {
    Rows rows = reads.scan(table, range, Order.FORWARD, view());
    version = rows.asOf();
    rows.forEach(row -> remember(new TableKey(table, row.key()), Optional.of(row)));
    commit.addRanges(Wire.range(table, range));
    added.keySet().stream()
        .filter(key -> key.table().equals(table) && range.contains(key.key()))
        .forEach(key -> seen(table).putIfAbsent(key.key(), Optional.empty()));
    NavigableMap<Bytes, Bytes> found = new TreeMap<>();
    for (var entry : seen(table).tailMap(range.from()).entrySet()) {
      if (!range.contains(entry.getKey())) {
        break;
      }
      withAdded(table, entry.getKey(), entry.getValue())
          .ifPresent(value -> found.put(entry.getKey(), value));
    }
    return found;
  }

  public void put(String table, Bytes key, Bytes value) {
    added.remove(new TableKey(table, key));
    seen(table).put(key, Optional.of(value));
    commit.addMutations(Write.mutation(table, key).setPut(Wire.bytes(value)));
  }

  public void delete(String table, Bytes key) {
    added.remove(new TableKey(table, key));
    seen(table).put(key, Optional.empty());
    commit.addMutations(Write.mutation(table, key).setDelete(true));
  }

  /**
   * Adds to a counter without reading it, so it never conflicts. The transaction is declined if the
   * sum is not from min to max. Reading the key as well gives the sum, and can conflict.
   */
  public void add(String table, Bytes key, long delta, long min, long max) {
    added.merge(new TableKey(table, key), delta, Long::sum);
    commit.addMutations(Write.addition(table, key, delta, min, max));
  }

  /** The version that it reads, once it has read. */
  @Nullable TxId version() {
    return version;
  }

  private View view() {
    return version == null ? View.CURRENT : View.at(version);
  }

  Commit toCommit() {
    return commit.build();
  }

  private void remember(TableKey key, Optional<Row> row) {
    seen(key.table()).putIfAbsent(key.key(), row.map(Row::value));
    if (recorded.add(key)) {
      Limits.require("the number of keys read", recorded.size(), Limits.TRANSACTION_KEYS);
      KeyRead.Builder read =
          KeyRead.newBuilder().setTable(key.table()).setKey(Wire.bytes(key.key()));
      row.ifPresent(found -> read.setVersion(Wire.version(found.version())));
      commit.addReads(read);
    }
  }

  private NavigableMap<Bytes, Optional<Bytes>> seen(String table) {
    return seen.computeIfAbsent(table, absent -> new TreeMap<>());
  }

  private Optional<Bytes> withAdded(String table, Bytes key, Optional<Bytes> value) {
    Long delta = added.get(new TableKey(table, key));
    if (delta == null) {
      return value;
    }
    if (value.isPresent() && value.get().length() != Long.BYTES) {
      throw TidemarkException.badRequest(
          "cannot add to %s in %s: its value is not an 8-byte counter".formatted(key, table));
    }
    return Optional.of(Bytes.ofLong(value.map(Bytes::asLong).orElse(0L) + delta));
  }
}
