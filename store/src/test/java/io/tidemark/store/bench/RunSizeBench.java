package io.tidemark.store.bench;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Decline;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.embedded.EmbeddedStore;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.ObjIntConsumer;

/**
 * The time of one transaction in the embedded store, from one key to the largest that is allowed.
 * It shows whether the cost stays in proportion to the size. Its argument is a folder for the
 * store.
 */
public final class RunSizeBench {
  private static final Table COUNTERS = Table.of("counters", Table.Layout.SMALL);
  private static final Table VALUES = Table.of("values", Table.Layout.LARGE);
  private static final Bound FUNDED = Bound.atLeast(0, new Decline("insufficient_funds"));
  private static final int ROUNDS = 15;

  private RunSizeBench() {}

  public static void main(String[] args) {
    try (EmbeddedStore store = EmbeddedStore.open(Path.of(args[0]), COUNTERS, VALUES)) {
      time(store, "put", 20_000, (tx, n) -> tx.put(COUNTERS, key(n), Bytes.ofLong(n)));
      for (int adds : new int[] {4, 100, 10_000, 50_000}) {
        time(store, adds + " adds", Math.max(1, 40_000 / adds), (tx, n) -> add(tx, n, adds));
      }
      for (int bytes : new int[] {1300, 1 << 20}) {
        Bytes first = Bytes.wrap(new byte[bytes]);
        time(store, "rewrite " + bytes, (8 << 20) / bytes, (tx, n) -> rewrite(tx, n, first));
      }
      System.out.println("us");
    }
  }

  private static void add(Transaction tx, int number, int adds) {
    for (int i = 0; i < adds; i++) {
      tx.add(COUNTERS, key(number * adds + i), 1, FUNDED);
    }
  }

  private static void rewrite(Transaction tx, int number, Bytes first) {
    Bytes key = key(first.length() + number % 64);
    tx.put(VALUES, key, Objects.requireNonNullElse(tx.get(VALUES, key), first));
  }

  private static Bytes key(int number) {
    return Bytes.utf8("bank/" + number);
  }

  /** Prints the median of the rounds. Commits are not timed. */
  private static void time(
      EmbeddedStore store, String name, int count, ObjIntConsumer<Transaction> body) {
    long[] nanos = new long[ROUNDS];
    for (int round = 0; round < ROUNDS; round++) {
      long start = System.nanoTime();
      for (int i = 0; i < count; i++) {
        int number = i;
        store.update(tx -> body.accept(tx, number));
      }
      nanos[round] = System.nanoTime() - start;
      store.commit();
    }
    Arrays.sort(nanos);
    System.out.printf("%s %.1f, ", name, nanos[ROUNDS / 2] / 1e3 / count);
  }
}
