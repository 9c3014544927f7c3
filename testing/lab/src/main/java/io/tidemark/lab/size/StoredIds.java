package io.tidemark.lab.size;

import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.api.RequestId;
import io.tidemark.api.Role;
import io.tidemark.lab.load.traffic.Population;
import io.tidemark.store.Catalog;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.data.Envelope;
import io.tidemark.store.data.Verdict;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.txn.execute.Preparer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;

/** The random request IDs of a long past, which a store has to keep for good. */
final class StoredIds {
  private static final int BATCH_BYTES = 8 << 20;
  private static final int LOOK_UPS = 5_000;

  private final List<Principal> banks;
  private final long count;

  StoredIds(int banks, long count) {
    this.banks =
        IntStream.range(0, banks)
            .mapToObj(i -> new Principal(Population.name(i), Role.MEMBER))
            .toList();
    this.count = count;
  }

  /** Applies one transaction for each ID, through the engine's usual flushes and merges. */
  void load(Engine engine) {
    BatchWriter writer = new BatchWriter();
    for (long number = 0; number < count; ) {
      writer.begin(engine.position().term(), engine.position().seqno() + 1, 0);
      for (; number < count && writer.sizeBytes() < BATCH_BYTES; number++) {
        var envelope = new Envelope(0, bank(number), "", RequestId.pack(id(number)), mix(number));
        writer.describe(envelope, Verdict.RETURNED, Bytes.EMPTY);
        writer.endTransaction();
      }
      engine.apply(List.of(writer.seal()));
      engine.maintain();
    }
    engine.flush();
  }

  /** Finds a sample of the IDs, and returns the 99th percentile of the time. A miss is thrown. */
  double findMillis(Store store) {
    var preparer = new Preparer(Catalog.of(List.of()));
    var random = new SplittableRandom(count);
    long[] nanos = new long[LOOK_UPS];
    for (int i = 0; i < LOOK_UPS; i++) {
      long number = random.nextLong(count);
      long start = System.nanoTime();
      try (Snapshot snapshot = store.snapshot()) {
        var _ = preparer.lookUp(snapshot, bank(number), id(number));
      }
      nanos[i] = System.nanoTime() - start;
    }
    Arrays.sort(nanos);
    return nanos[LOOK_UPS * 99 / 100] / 1e6;
  }

  private Principal bank(long number) {
    return banks.get((int) (number % banks.size()));
  }

  /** A UUID of version 4 that depends only on the number. */
  private static Bytes id(long number) {
    return Bytes.utf8(new UUID((mix(~number) & ~0xF000L) | 0x4000L, mix(number)).toString());
  }

  private static long mix(long number) {
    return new SplittableRandom(number).nextLong();
  }
}
