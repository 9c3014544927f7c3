package io.tidemark.store.data.batch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.api.RequestId;
import io.tidemark.api.Role;
import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.store.data.ByteSlice;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Envelope;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.FormatException;
import io.tidemark.store.data.RequestKeys;
import io.tidemark.store.data.RequestRow;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.Stamp;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.Verdict;
import io.tidemark.store.data.VersionSlice;
import io.tidemark.store.data.Versioned;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BatchFormatTest {
  private static final Space TABLE = new Space(Family.SMALL, "t");

  /** What release 0.1.0 made of {@link #sample}. */
  private static final String FIRST_FORMAT =
      "01e807" + "09000300740001610331303501a146020001300500016203" + "6e6577000002000162" + "00";

  @Test
  void theFormatIsFrozen() {
    assertThat(HexFormat.of().formatHex(payments().payload()))
        .isEqualTo(
            "02e80724010100056e6f727468010370617911000000000003e7700180000000000000020000"
                + "0000000000030b030074000102610901a146311d03047000010505736f757468000470616964"
                + "0064010100010401726566000000000000000321313131313131313131313131313131313131"
                + "3131313131313131313131313131310b0102610901a246311d010500047061696400");
  }

  @Test
  void anEntryOfTheFirstReleaseIsStillRead() {
    TxBatch old = new TxBatch(2, 9000, 3, HexFormat.of().parseHex(FIRST_FORMAT));
    assertThat(describe(old)).isEqualTo(describe(sample()));
  }

  @Test
  void aTransactionComesBackTheSameWhateverBatchItWasIn() {
    BatchReader together = new BatchReader().open(payments());
    for (int i = 0; i < 2; i++) {
      BatchWriter writer = new BatchWriter();
      writer.begin(2, 9000 + i, 77L * i);
      pay(writer, i);
      BatchReader alone = new BatchReader().open(writer.seal());
      assertThat(together.nextTransaction() && alone.nextTransaction()).isTrue();
      assertThat(together.envelope()).isEqualTo(alone.envelope()).isEqualTo(envelope(i));
      assertThat(together.body()).isEqualTo(alone.body()).isEqualTo(result(i));
      RequestRow row = RequestRow.of(envelope(i), Verdict.RETURNED, result(i), 9000 + i);
      List<Bytes> expected = new ArrayList<>();
      expected.add(Bytes.wrap(RequestKeys.of("north", envelope(i).packedId())));
      expected.add(row.value());
      if (row.bodyKey() != null) {
        expected.addAll(List.of(Bytes.wrap(row.bodyKey()), result(i)));
      }
      expected.addAll(List.of(Bytes.wrap(key("north/a")), Bytes.ofLong(-5)));
      expected.addAll(List.of(Bytes.wrap(paymentKey(i)), Bytes.utf8("paid")));
      assertThat(keysAndValues(together)).isEqualTo(keysAndValues(alone)).isEqualTo(expected);
    }
    assertThat(together.nextTransaction()).isFalse();
  }

  @Test
  void anyKeyValueAndPriorComeBackWithMoreNamesThanHaveCodes() {
    Random random = new Random(2);
    long[] numbers = {0, -1, 1L << 47, 1L << 48, Long.MIN_VALUE, Long.MAX_VALUE};
    BatchWriter writer = new BatchWriter();
    writer.begin(2, 9000, 0);
    List<Bytes> written = new ArrayList<>();
    for (int i = 0; i < 5000; i++) {
      var caller = new Principal("n" + random.nextInt(100, 999), Role.MEMBER);
      writer.describe(new Envelope(i, caller, "", Bytes.EMPTY, 0), Verdict.RETURNED, Bytes.EMPTY);
      byte[] key = key("n%d/n%d/".formatted(random.nextInt(999), i % 7).repeat(random.nextInt(3)));
      Bytes value = Bytes.ofLong(numbers[random.nextInt(numbers.length)]);
      Bytes prior = Bytes.ofLong(numbers[random.nextInt(numbers.length)]);
      writer.replace(key, value.array(), new Versioned(1, 7, prior.array()));
      writer.endTransaction();
      written.addAll(List.of(Bytes.utf8(caller.name()), Bytes.wrap(key), value, prior));
    }
    List<Bytes> read = new ArrayList<>();
    for (BatchReader reader = new BatchReader().open(writer.seal()); reader.next(); ) {
      ByteWriter prior = new ByteWriter(8);
      appendPrior(reader, prior);
      read.add(Bytes.utf8(reader.envelope().caller().name()));
      read.addAll(List.of(Bytes.wrap(reader.copyKey()), Bytes.wrap(reader.copyValue())));
      read.add(Bytes.wrap(prior.toArray()));
    }
    assertThat(read).isEqualTo(written);
  }

  @Test
  void writesComeBackWithTheirTransactionsAndPriors() {
    assertThat(describe(sample()))
        .containsExactly(
            "9000 a=105 PRESENT 100@1.7", "9000 b=new ABSENT", "9002 b deleted UNKNOWN");
  }

  @Test
  void readingOneFamilyGivesItsWritesWhateverLiesBetweenThem() {
    Random random = new Random(3);
    List<Family> families = List.of(Family.SMALL, Family.LARGE, Family.RECORD);
    BatchWriter writer = new BatchWriter();
    writer.begin(2, 9000, 0);
    for (int seqno = 9000; seqno < 10_000; seqno++) {
      for (int left = random.nextInt(5), appended = 0; left > 0; left--) {
        Family family = families.get(random.nextInt(families.size()));
        var space = new Space(family, "t" + random.nextInt(9));
        Bytes key = Bytes.utf8(("n" + random.nextInt(99) + "/").repeat(random.nextInt(4)));
        byte[] value = new byte[random.nextBoolean() ? Long.BYTES : random.nextInt(200)];
        if (family == Family.RECORD) {
          writer.insert(space.key(RecordKey.of(key, seqno, appended++)), value);
        } else if (random.nextBoolean()) {
          writer.replace(space.key(key), value, new Versioned(1, 7, Bytes.ofLong(left).array()));
        } else {
          writer.write(space.key(key), random.nextBoolean() ? value : null);
        }
      }
      writer.endTransaction();
    }
    TxBatch batch = writer.seal();

    for (Family family : families) {
      BatchReader all = new BatchReader().open(batch);
      BatchReader one = new BatchReader().openCold(batch);
      while (all.nextTransaction() && one.nextTransaction()) {
        while (all.nextWrite()) {
          if (Family.ofKey(all.keyArray()) == family) {
            assertThat(one.nextWriteIn(family)).isTrue();
            assertThat(one.copyKey()).isEqualTo(all.copyKey());
            assertThat(one.copyValue()).isEqualTo(all.copyValue());
          }
        }
        assertThat(one.nextWriteIn(family)).isFalse();
      }
      assertThat(one.seqno()).isEqualTo(batch.lastSeqno());
    }
  }

  @Test
  void aBatchCanBeCutAfterAnyTransaction() {
    assertThat(describe(BatchReader.prefix(sample(), 9001)))
        .isEqualTo(describe(sample()).subList(0, 2));
    assertThat(BatchReader.prefix(sample(), 9002).payload()).isEqualTo(sample().payload());
  }

  @Test
  void aBatchMayNameAnyNumberOfTables() {
    BatchWriter writer = new BatchWriter();
    writer.begin(1, 1, 0);
    List<Bytes> written = new ArrayList<>();
    for (int i = 0; i < 600; i++) {
      written.add(Bytes.wrap(new Space(Family.LARGE, "t" + i % 300).key(Bytes.ofLong(i))));
      writer.write(written.getLast().array(), null);
    }
    writer.endTransaction();
    List<Bytes> read = new ArrayList<>();
    for (BatchReader reader = new BatchReader().open(writer.seal()); reader.next(); ) {
      read.add(Bytes.wrap(reader.copyKey()));
    }
    assertThat(read).isEqualTo(written);
  }

  @Test
  void namesOfAnyLengthComeBackThoughOneIsAnotherWithZerosAfterIt() {
    BatchWriter writer = new BatchWriter();
    writer.begin(2, 9000, 1000);
    List<Bytes> written = new ArrayList<>();
    for (int length = 0; length < 120; length++) {
      String name = "abc" + "\0".repeat(length % 60);
      var table = new Space(Family.SMALL, "t".repeat(1 + length % 40));
      byte[] key = table.key(Bytes.utf8(name + "/" + name + "/" + "k".repeat(2 * length)));
      writer.insert(key, text("v"));
      written.addAll(List.of(Bytes.wrap(key), Bytes.utf8("v")));
    }
    writer.endTransaction();

    BatchReader reader = new BatchReader().open(writer.seal());
    assertThat(reader.nextTransaction()).isTrue();
    assertThat(keysAndValues(reader)).isEqualTo(written);
  }

  @Test
  void aCounterComesBackWithItsPriorHoweverLargeItIs() {
    for (long value : List.of(7L, 1L << 48, Long.MIN_VALUE)) {
      var prior = new CounterVersion();
      prior.set(VersionSlice.of(new Versioned(1, 3, Bytes.ofLong(value - 9).array())));
      ByteSlice key = ByteSlice.of(key("north/a"));
      BatchWriter writer = new BatchWriter();
      writer.begin(2, 9000, 1000);
      writer.replaceCounter(key, KeyShape.of(key), value, prior);
      writer.endTransaction();

      BatchReader reader = new BatchReader().open(writer.seal());
      assertThat(reader.next()).isTrue();
      assertThat(reader.number()).isEqualTo(value);
      byte[] told = new byte[reader.priorLength()];
      reader.copyPriorValue(told, 0);
      assertThat(told).isEqualTo(Bytes.ofLong(value - 9).array());
      assertThat(reader.priorSeqno()).isEqualTo(3);
      assertThat(reader.copyValue()).isEqualTo(Bytes.ofLong(value).array());
    }
  }

  @Test
  void anAppendedRowGetsItsStampAndItsDateAlsoIfItIsAsLongAsACounter() {
    for (int length = Long.BYTES; length <= Long.BYTES + 1; length++) {
      ByteSlice key = ByteSlice.of(Stamp.restamped(paymentKey(0), Stamp.UNSEQUENCED, 0));
      BatchWriter writer = new BatchWriter();
      writer.beginDated(2, 9000, 1234, false);
      writer.append(key, KeyShape.of(key), ByteSlice.of(new byte[length]), 1);
      writer.endTransaction();
      byte[] dated = new byte[length];
      LedgerTime.writeDate(dated, 1, 1234);

      BatchReader reader = new BatchReader().open(writer.seal());
      assertThat(reader.nextTransaction()).isTrue();
      assertThat(keysAndValues(reader))
          .containsExactly(Bytes.wrap(paymentKey(0)), Bytes.wrap(dated));
    }
  }

  @Test
  void anUnknownFormatIsRefusedByNumber() {
    assertThatThrownBy(() -> describe(new TxBatch(1, 1, 1, new byte[] {9, 0, 0})))
        .isInstanceOf(FormatException.class)
        .hasMessageContaining("format 9");
  }

  @Test
  void malformedBytesFailOnlyAsAFormatError() {
    Random random = new Random(1);
    int refused = 0;
    for (int i = 0; i < 100_000; i++) {
      TxBatch whole = i % 2 == 0 ? sample() : payments();
      byte[] payload = whole.payload();
      payload[random.nextInt(payload.length)] = (byte) random.nextInt();
      int length = random.nextBoolean() ? payload.length : 1 + random.nextInt(payload.length + 3);
      try {
        describe(new TxBatch(2, 9000, whole.count(), Arrays.copyOf(payload, length)));
      } catch (FormatException expected) {
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }

  private static TxBatch payments() {
    BatchWriter writer = new BatchWriter();
    writer.begin(2, 9000, 1000);
    pay(writer, 0);
    pay(writer, 1);
    return writer.seal();
  }

  private static void pay(BatchWriter writer, int number) {
    writer.describe(envelope(number), Verdict.RETURNED, result(number));
    var before = new Versioned(1, 7, Bytes.ofLong(20).array());
    writer.replace(key("north/a"), Bytes.ofLong(-5).array(), before);
    writer.insert(paymentKey(number), text("paid"));
    writer.endTransaction();
  }

  private static Envelope envelope(int number) {
    Bytes id = number == 0 ? RequestId.uuid7(999, 1, 2) : Bytes.utf8("ref");
    return new Envelope(999, new Principal("north", Role.MEMBER), "pay", RequestId.pack(id), 3);
  }

  private static Bytes result(int number) {
    return Bytes.utf8("1".repeat(number * (RequestRow.LONGEST_BODY + 1)));
  }

  private static byte[] paymentKey(int number) {
    return new Space(Family.RECORD, "p")
        .key(RecordKey.of(Bytes.utf8("north/south/"), 9000 + number, 0));
  }

  private static List<Bytes> keysAndValues(BatchReader reader) {
    List<Bytes> all = new ArrayList<>();
    while (reader.nextWrite()) {
      all.addAll(List.of(Bytes.wrap(reader.copyKey()), Bytes.wrap(reader.copyValue())));
    }
    return all;
  }

  private static TxBatch sample() {
    BatchWriter writer = new BatchWriter();
    writer.begin(2, 9000, 1000);
    writer.replace(key("a"), text("105"), new Versioned(1, 7, text("100")));
    writer.insert(key("b"), text("new"));
    writer.endTransaction();
    writer.endTransaction();
    writer.write(key("b"), null);
    writer.endTransaction();
    return writer.seal();
  }

  private static List<String> describe(TxBatch batch) {
    List<String> writes = new ArrayList<>();
    for (BatchReader reader = new BatchReader().open(batch); reader.next(); ) {
      String line = reader.seqno() + " " + Space.userKey(reader.copyKey()).asUtf8();
      line += reader.isDelete() ? " deleted" : "=" + new String(reader.copyValue(), UTF_8);
      line += " " + reader.prior();
      if (reader.prior() == BatchReader.Prior.PRESENT) {
        ByteWriter out = new ByteWriter(16);
        appendPrior(reader, out);
        String version = reader.priorTerm() + "." + reader.priorSeqno();
        line += " " + new String(out.array(), 0, reader.priorLength(), UTF_8) + "@" + version;
      }
      writes.add(line);
    }
    return writes;
  }

  private static byte[] key(String name) {
    return TABLE.key(Bytes.utf8(name));
  }

  private static byte[] text(String text) {
    return text.getBytes(UTF_8);
  }

  private static void appendPrior(BatchReader reader, ByteWriter out) {
    int offset = out.skip(reader.priorLength());
    reader.copyPriorValue(out.array(), offset);
  }
}
