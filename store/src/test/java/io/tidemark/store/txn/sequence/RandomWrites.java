package io.tidemark.store.txn.sequence;

import io.tidemark.api.Bytes;
import io.tidemark.api.Row;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Decline;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.txn.Mutation;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;

/** Requests that use all that a run can hold, on so few keys and request IDs that they collide. */
final class RandomWrites {
  private static final Table SMALL = Table.of("small", Table.Layout.SMALL);
  static final Table PLAIN = Table.of("plain", Table.Layout.LARGE);
  private static final Table EVENTS = Table.of("events", Table.Layout.RECORD);
  private static final Table SETTINGS = Table.settings("random");
  private static final List<Bound> BOUNDS =
      List.of(
          Bound.NONE,
          Bound.NONE,
          Bound.atLeast(0, new Decline("short")).namingShortfall(),
          Bound.atLeast(-3, new Decline("short")).namingShortfall(),
          Bound.atLeast(-9, new Decline("short")),
          Bound.NONE.mustExist(new Decline("missing")),
          new Bound(-20, 12, new Decline("capped"), null));

  record Steps(long seed, String text) {}

  static final Application APP =
      new Leader.App(
          "random",
          List.of(SMALL, EVENTS, SETTINGS),
          List.of(new Procedure<>("steps", Steps.class, RandomWrites::run)));

  private RandomWrites() {}

  static Request request(Random random, Store store) {
    if (random.nextInt(3) > 0) {
      return Request.of(Leader.ADMIN, operation(random, store));
    }
    int id = random.nextInt(40);
    Operation operation =
        switch (random.nextInt(12)) {
          case 0 -> new Operation.Cancel();
          case 1 -> operation(random, store);
          default -> call(new Random(id * 7919L));
        };
    return new Request(Leader.ADMIN, Bytes.utf8("id" + id), 0, operation);
  }

  private static Operation operation(Random random, Store store) {
    return switch (random.nextInt(6)) {
      case 0 -> commit(random, store);
      case 1 -> Leader.call("script", new Script(random.nextLong()));
      default -> call(random);
    };
  }

  private static Operation call(Random random) {
    String text = Long.toHexString(random.nextLong()).repeat(random.nextInt(20));
    return Leader.call("steps", new Steps(random.nextLong(), text));
  }

  private static Operation commit(Random random, Store store) {
    List<Operation.Read> reads = new ArrayList<>();
    try (Snapshot snapshot = store.snapshot()) {
      for (int left = random.nextInt(3); left > 0; left--) {
        Bytes key = key(random);
        Row row = snapshot.row(PLAIN, key);
        reads.add(new Operation.Read(PLAIN.name(), key, row == null ? null : row.version()));
      }
    }
    Mutation mutation =
        switch (random.nextInt(3)) {
          case 0 -> new Mutation.Put(PLAIN.name(), key(random), Bytes.ofLong(random.nextInt(3)));
          case 1 -> new Mutation.Delete(PLAIN.name(), key(random));
          default -> new Mutation.Add(PLAIN.name(), key(random), amount(random), bound(random));
        };
    return new Operation.Commit(reads, List.of(), List.of(mutation));
  }

  private static Object run(Transaction tx, Steps steps) {
    var random = new Random(steps.seed());
    Bytes text = Bytes.utf8(steps.text());
    int digest = 0;
    for (int left = 1 + random.nextInt(random.nextInt(12) == 0 ? 90 : 4); left > 0; left--) {
      Table table = random.nextInt(3) == 0 ? PLAIN : SMALL;
      Bytes key = left > 6 ? Bytes.utf8("many/" + random.nextInt(200)) : key(random);
      switch (random.nextInt(14)) {
        case 0, 1 -> digest = 31 * digest + String.valueOf(tx.get(table, key)).hashCode();
        case 2 -> tx.put(table, key, Bytes.ofLong(digest % 10));
        case 3 -> tx.delete(table, key);
        case 4 -> tx.put(PLAIN, key, random.nextInt(9) == 0 ? Bytes.wrap(new byte[20_000]) : text);
        case 5 ->
            tx.put(PLAIN, key, key.concat(Objects.requireNonNullElse(tx.get(PLAIN, key), text)));
        case 6 -> tx.append(EVENTS, key, text);
        case 7 -> tx.appendDated(EVENTS, key, Bytes.wrap(new byte[8 + random.nextInt(2)]), 1);
        case 8 -> digest += useSettingsOrTime(tx, random);
        case 9 -> tx.add(table, key, amount(random), bound(random));
        default -> tx.add(SMALL, key, amount(random), left > 6 ? Bound.NONE : bound(random));
      }
    }
    if (random.nextInt(20) == 0) {
      throw new Decline("no");
    }
    return random.nextInt(3) == 0 ? null : (digest + ".").repeat(random.nextBoolean() ? 600 : 1);
  }

  private static int useSettingsOrTime(Transaction tx, Random random) {
    if (random.nextInt(20) == 0) {
      tx.put(SETTINGS, key(random), Bytes.ofLong(random.nextInt(3)));
    }
    Object seen = random.nextBoolean() ? tx.now() : tx.get(SETTINGS, key(random));
    for (int i = random.nextInt(20); i > 0; i--) {
      var _ = tx.get(SETTINGS, Bytes.ofLong(random.nextLong()));
    }
    return String.valueOf(seen).hashCode();
  }

  private static Bytes key(Random random) {
    return Bytes.utf8("owner/" + random.nextInt(8));
  }

  private static long amount(Random random) {
    return random.nextInt(40) == 0 ? Long.MAX_VALUE - 2 : random.nextInt(13) - 6;
  }

  private static Bound bound(Random random) {
    return BOUNDS.get(random.nextInt(BOUNDS.size()));
  }
}
