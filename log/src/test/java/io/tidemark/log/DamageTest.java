package io.tidemark.log;

import static io.tidemark.log.Entries.TINY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.SimulatedDisk;
import io.tidemark.log.disk.UnreadableException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class DamageTest {
  private static void overwrite(Disk disk, String name, long offset, byte[] bytes) {
    try (Disk.File file = disk.open(name)) {
      file.write(offset, ByteBuffer.wrap(bytes));
      file.sync();
    }
  }

  @Property(tries = 3000)
  void aFlippedBitIsReportedUnlessItLosesNothing(@ForAll long seed) {
    var random = new Random(seed);
    var disk = new SimulatedDisk(random);
    var before = SegmentedLog.open(disk, TINY, random, 0);
    before.log().saveVote(new Vote(3, "n2"));
    List<LogEntry> written = Entries.fill(before, 3, 30, random);

    disk.flipBit();
    var after = SegmentedLog.open(disk, TINY, random, 0);

    assertIsARunOf(written, Entries.readAll(after.reader()));
    if (after.damage().isEmpty()) {
      assertThat(Entries.readAll(after.reader())).isEqualTo(written);
      assertThat(after.log().vote()).isEqualTo(new Vote(3, "n2"));
    }
  }

  @Property(tries = 3000)
  void noGarbageMakesTheParserReturnAWrongEntry(@ForAll long seed) {
    var random = new Random(seed);
    var disk = new SimulatedDisk(random);
    List<LogEntry> written = Entries.fill(SegmentedLog.open(disk, TINY, random, 0), 1, 30, random);
    for (int i = random.nextInt(1, 4); i > 0; i--) {
      String victim = disk.list().get(random.nextInt(disk.list().size()));
      var garbage = ByteBuffer.allocate(random.nextInt(1, 400));
      switch (random.nextInt(3)) {
        case 0 -> random.nextBytes(garbage.array());
        case 1 -> disk.open(disk.list().getFirst()).read(random.nextInt(300), garbage);
        default -> {}
      }
      if (random.nextInt(8) == 0) {
        disk.create(victim).close();
      }
      overwrite(disk, victim, random.nextInt(1100), garbage.array());
    }

    var after = SegmentedLog.open(disk, TINY, random, 0);
    assertIsARunOf(written, Entries.readAll(after.reader()));

    List<LogEntry> added = Entries.fill(after, 2, 3, random);
    var again = SegmentedLog.open(disk, TINY, random, 0);
    assertThat(again.damage()).isEmpty();
    assertThat(again.log().last()).isEqualTo(added.getLast().lastId());
  }

  private static void assertIsARunOf(List<LogEntry> written, List<LogEntry> read) {
    int start = read.isEmpty() ? 0 : written.indexOf(read.getFirst());
    assertThat(read).isEqualTo(written.subList(start, start + read.size()));
  }

  @Example
  void damageBelowTheEnginesPositionIsFoundOnReadingAndThenTrimmed() {
    var random = new Random(1);
    var disk = new SimulatedDisk(random);
    List<LogEntry> written = Entries.fill(SegmentedLog.open(disk, TINY, random, 0), 1, 40, random);
    overwrite(disk, disk.list().get(1), 300, new byte[] {1, 2, 3, 4});
    long flushed = written.get(35).lastSeqno();

    var after = SegmentedLog.open(disk, TINY, random, flushed);
    assertThat(after.log().last()).isEqualTo(written.getLast().lastId());
    assertThatThrownBy(() -> Entries.readAll(after.reader()))
        .isInstanceOf(DamagedLogException.class)
        .hasMessageContaining("000000000002.seg");

    for (int look = 0; look < Trimmer.LOOKS_UNARCHIVED; look++) {
      after.writer().maintain(flushed, 0, 0);
    }
    assertThat(Entries.readAll(after.reader())).endsWith(written.getLast()).hasSizeBetween(5, 39);
  }

  @Property(tries = 500)
  void damageToFlushedRecordsOfTheNewestSegmentLosesNothingAfterThem(@ForAll long seed) {
    var random = new Random(seed);
    var disk = new SimulatedDisk(random);
    var options = new LogOptions(1 << 20, 0, Long.MAX_VALUE);
    var before = SegmentedLog.open(disk, options, random, 0);
    Entries.fill(before, 1, 1, random);
    long from = before.diskBytes();
    Entries.fill(before, 1, 10, random);
    byte[] garbage = new byte[random.nextInt(1, 300)];
    random.nextBytes(garbage);
    long at = random.nextLong(from, before.diskBytes() - garbage.length);
    long flushed = Entries.fill(before, 1, 1, random).getLast().lastSeqno();
    List<LogEntry> needed = Entries.fill(before, 1, random.nextInt(3), random);
    overwrite(disk, disk.list().getFirst(), at, garbage);

    var after = SegmentedLog.open(disk, options, random, flushed);

    assertThat(after.damage()).isEmpty();
    assertThat(after.reader().read(flushed, Integer.MAX_VALUE)).isEqualTo(needed);
    long last = before.log().last().seqno();
    assertThat(after.log().positionAt(last)).isEqualTo(before.log().positionAt(last));
  }

  @Property(tries = 500)
  void aSectorThatCannotBeReadIsReportedEvenInTheLastWrite(@ForAll long seed) {
    var random = new Random(seed);
    var disk = new SimulatedDisk(random);
    var before = SegmentedLog.open(disk, TINY, random, 0);
    before.log().saveVote(new Vote(1, "a", true));
    List<LogEntry> written = Entries.fill(before, 1, 30, random);
    List<String> files = disk.list().stream().filter(name -> disk.open(name).size() > 0).toList();
    String victim = files.get(random.nextInt(files.size()));
    disk.makeUnreadable(victim, random.nextLong(disk.open(victim).size()));

    var after = SegmentedLog.open(disk, TINY, random, 0);

    if (victim.equals(SyncedMark.NAME)) {
      assertThat(Entries.readAll(after.reader())).isEqualTo(written);
      return;
    }
    assertThat(after.damage()).isNotEmpty();
    assertThat(after.isIntact()).isFalse();
    assertIsARunOf(written, Entries.readAll(after.reader()));
  }

  @Example
  void aSectorThatCannotBeReadCostsOnlyItsOwnRecords() {
    var random = new Random(5);
    var disk = new SimulatedDisk(random);
    var options = new LogOptions(1 << 20, 0, Long.MAX_VALUE);
    var before = SegmentedLog.open(disk, options, random, 0);
    while (before.diskBytes() < 30_000) {
      Entries.fill(before, 1, 10, random);
    }
    long flushed = before.log().last().seqno();
    List<LogEntry> needed = Entries.fill(before, 1, 3, random);
    disk.makeUnreadable(disk.list().getFirst(), 10_000);

    assertThatThrownBy(() -> Entries.readAll(before.reader()))
        .isInstanceOf(DamagedLogException.class);
    var after = SegmentedLog.open(disk, options, random, flushed);
    assertThat(after.damage()).isEmpty();
    assertThat(after.reader().read(flushed, Integer.MAX_VALUE)).isEqualTo(needed);
  }

  @Property
  void aDiskThatIsOutOfReachAtTheStartLosesNothing(@ForAll @IntRange(min = 1, max = 30) int count) {
    var random = new Random(7);
    var disk = new SimulatedDisk(random);
    var before = SegmentedLog.open(disk, TINY, random, 0);
    before.log().saveVote(new Vote(1, "a", true));
    List<LogEntry> written = Entries.fill(before, 1, count, random);
    segmentsOf(disk).forEach(name -> disk.makeUnreadable(name, 0));

    assertThatThrownBy(() -> SegmentedLog.open(disk, TINY, random, 0))
        .isInstanceOf(UnreadableException.class);

    segmentsOf(disk).forEach(name -> disk.makeUnreadable(name, -1));
    var after = SegmentedLog.open(disk, TINY, random, 0);
    assertThat(after.isIntact()).isTrue();
    assertThat(Entries.readAll(after.reader())).isEqualTo(written);
  }

  @Property
  void aDamagedHeaderOfAFlushedSegmentIsNoLoss(@ForAll long seed) {
    var random = new Random(seed);
    var disk = new SimulatedDisk(random);
    var before = SegmentedLog.open(disk, TINY, random, 0);
    before.log().saveVote(new Vote(1, "a", true));
    while (segmentsOf(disk).size() < 4) {
      Entries.fill(before, 1, 10, random);
    }
    long flushed = before.log().last().seqno();
    List<LogEntry> needed = Entries.fill(before, 1, 3, random);
    overwrite(disk, segmentsOf(disk).get(random.nextInt(2)), 0, new byte[8]);

    for (int start = 0; start < 2; start++) {
      var after = SegmentedLog.open(disk, TINY, random, flushed);
      assertThat(after.isIntact()).isTrue();
      assertThat(after.reader().base().seqno()).isBetween(1L, flushed);
      assertThat(Entries.readAll(after.reader())).containsAll(needed);
    }
  }

  private static List<String> segmentsOf(Disk disk) {
    return disk.list().stream().filter(name -> name.endsWith(Segment.SUFFIX)).toList();
  }

  @Example
  void aLongTornTailIsNoDamageThoughTheEngineIsAhead() {
    var random = new Random(6);
    var disk = new SimulatedDisk(random);
    var before = SegmentedLog.open(disk, TINY, random, 0);
    long last = Entries.fill(before, 1, 1, random).getLast().lastSeqno();
    overwrite(disk, disk.list().getFirst(), before.diskBytes(), new byte[200_000]);
    assertThat(SegmentedLog.open(disk, TINY, random, last + 1).damage()).isEmpty();
  }

  @Property(tries = 200)
  void aLogThatHasLostTheEnginesLastEntryGoesOnFromThereAndIsNotIntact(@ForAll long seed) {
    var random = new Random(seed);
    var disk = new SimulatedDisk(random);
    var before = SegmentedLog.open(disk, LogOptions.DEFAULT, random, 0);
    before.log().saveVote(new Vote(1, "a", true));
    Entries.fill(before, 1, 3, random);
    long offset = before.diskBytes();
    long flushed = Entries.fill(before, 2, 1, random).getLast().lastSeqno();
    LogPosition engine = before.reader().positionAt(flushed);
    overwrite(disk, disk.list().getFirst(), offset, new byte[RecordHeader.BYTES]);

    SegmentedLog.open(disk, LogOptions.DEFAULT, random, flushed).skipLostThrough(engine);

    var after = SegmentedLog.open(disk, LogOptions.DEFAULT, random, flushed);
    assertThat(after.log().base()).isEqualTo(engine.id());
    assertThat(after.log().vote().loss()).isNotEmpty();
    assertThat(after.log().positionAt(flushed)).contains(engine);
    assertThat(after.log().vote())
        .usingRecursiveComparison()
        .ignoringFields("loss")
        .isEqualTo(new Vote(2, null, false));
  }

  @Property(tries = 200)
  void aMissingNewestSegmentIsReportedOnce(@ForAll long seed) {
    var random = new Random(seed);
    var disk = new SimulatedDisk(random);
    var before = SegmentedLog.open(disk, TINY, random, 0);
    before.log().saveVote(new Vote(1, "a", true));
    Entries.fill(before, 1, random.nextInt(1, 30), random);
    disk.crash();
    disk.delete(disk.list().stream().filter(name -> name.endsWith(".seg")).toList().getLast());

    var after = SegmentedLog.open(disk, TINY, random, 0);
    assertThat(after.damage()).singleElement().asString().contains("is missing");
    assertThat(after.isIntact()).isFalse();

    after.writer().step();
    assertThat(SegmentedLog.open(disk, TINY, random, 0).damage()).isEmpty();
  }

  @Example
  void aLossIsRememberedAfterTheDamageIsCutAway() {
    var random = new Random(4);
    var disk = new SimulatedDisk(random);
    var before = SegmentedLog.open(disk, TINY, random, 0);
    before.log().saveVote(new Vote(1, "a", true));
    Entries.fill(before, 1, 30, random);
    assertThat(SegmentedLog.open(disk, TINY, random, 0).isIntact()).isTrue();
    overwrite(disk, disk.list().get(1), 300, new byte[] {1, 2, 3, 4});
    var damaged = SegmentedLog.open(disk, TINY, random, 0);
    assertThat(damaged.damage()).isNotEmpty();
    damaged.writer().step();

    var again = SegmentedLog.open(disk, TINY, random, 0);

    assertThat(again.damage()).isEmpty();
    assertThat(again.log().vote())
        .usingRecursiveComparison()
        .ignoringFields("loss")
        .isEqualTo(new Vote(1, "a", false));
  }

  @Example
  void losingTheSegmentThatTruncatedEntriesDoesNotBringThemBack() {
    var random = new Random(2);
    var disk = new SimulatedDisk(random);
    var before = SegmentedLog.open(disk, TINY, random, 0);
    long agreed = Entries.fill(before, 1, 4, random).getFirst().lastSeqno();
    before.log().truncateAfter(agreed);
    long flushed = Entries.fill(before, 2, 30, random).getLast().lastSeqno();
    disk.delete(disk.list().get(1));

    LogReader reader = SegmentedLog.open(disk, TINY, random, flushed).reader();
    assertThatThrownBy(() -> reader.read(agreed, 1)).isInstanceOf(DamagedLogException.class);
  }

  @Example
  void aLaterFormatIsRefusedAndLeftAlone() {
    var disk = new SimulatedDisk(new Random(3));
    disk.replace("000000000001.seg", new FileEnvelope("TMLG", 4, "").wrap(ByteBuffer.allocate(9)));

    assertThatThrownBy(() -> SegmentedLog.open(disk, TINY, new Random(3), 0))
        .isInstanceOf(UnknownFormatException.class)
        .hasMessageContaining("version 4");
    assertThat(disk.list()).containsExactly("000000000001.seg");
  }
}
