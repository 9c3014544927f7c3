package io.tidemark.store.window;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Principal;
import io.tidemark.api.RequestId;
import io.tidemark.api.Role;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.store.data.Envelope;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.RequestKeys;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.Verdict;
import io.tidemark.store.data.batch.BatchWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Transactions with every kind of write, and keys and spans that are likely to meet them. */
final class RandomBatches {
  private static final Principal CALLER = new Principal("bank", Role.MEMBER);
  private static final Space COUNTERS = new Space(Family.SMALL, "counters");
  private static final List<Space> RECORDS =
      List.of(new Space(Family.RECORD, "paid"), new Space(Family.RECORD, "held"));
  private static final int COUNTER_KEYS = 40;
  private static final int OWNERS = 3;
  private static final int MOST_APPENDS = 3;

  private final Random random;

  RandomBatches(Random random) {
    this.random = random;
  }

  /** An undone transaction's successor has the same request ID, as a resend would. */
  void writeTransaction(long seqno, BatchWriter writer) {
    if (random.nextInt(4) > 0) {
      Bytes result = Bytes.wrap(bytes(random.nextInt(40)));
      writer.describe(
          new Envelope(0, CALLER, "pay", idOf(seqno), random.nextLong()), Verdict.RETURNED, result);
    }
    for (int key : random.ints(random.nextInt(3), 0, COUNTER_KEYS).distinct().toArray()) {
      writer.write(COUNTERS.key(Bytes.ofLong(key)), random.nextInt(5) == 0 ? null : value());
    }
    List<Integer> numbers =
        new ArrayList<>(IntStream.range(0, random.nextInt(MOST_APPENDS + 1)).boxed().toList());
    if (random.nextInt(8) == 0) {
      Collections.shuffle(numbers, random);
    }
    numbers.forEach(number -> writer.insert(recordKey(seqno, number), value()));
    if (seqno > 1 && random.nextInt(20) == 0) { // No release does this, but the format allows it.
      writer.write(recordKey(Math.max(1, seqno - 1 - random.nextInt(3)), 0), value());
    }
    writer.endTransaction();
  }

  /** A key that the transaction may have written. */
  StoredKey keyOf(long seqno) {
    return new StoredKey(
        switch (random.nextInt(6)) {
          case 0 -> COUNTERS.key(Bytes.ofLong(random.nextInt(COUNTER_KEYS)));
          case 1 -> RequestKeys.of(CALLER.name(), idOf(seqno));
          case 2 -> RequestKeys.result(seqno);
          default -> recordKey(seqno, random.nextInt(MOST_APPENDS));
        });
  }

  Span span() {
    Space record = RECORDS.get(random.nextInt(RECORDS.size()));
    return switch (random.nextInt(4)) {
      case 0 -> Span.of(COUNTERS);
      case 1 -> Span.of(record);
      default -> Span.of(record, KeyRange.prefix(owner()));
    };
  }

  Spans spans() {
    return Spans.of(IntStream.rangeClosed(0, random.nextInt(3)).mapToObj(_ -> span()).toList());
  }

  private byte[] recordKey(long seqno, int number) {
    return RECORDS.get(random.nextInt(RECORDS.size())).key(RecordKey.of(owner(), seqno, number));
  }

  private Bytes owner() {
    return Bytes.utf8("bank-" + random.nextInt(OWNERS) + "/");
  }

  /** A batch spells a small number of eight bytes in fewer. */
  private byte[] value() {
    return random.nextInt(3) == 0
        ? Bytes.ofLong(random.nextInt()).array()
        : bytes(random.nextInt(300));
  }

  private byte[] bytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private static Bytes idOf(long seqno) {
    return RequestId.pack(Bytes.utf8("request-" + seqno));
  }
}
