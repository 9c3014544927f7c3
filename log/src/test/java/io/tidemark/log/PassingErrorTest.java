package io.tidemark.log;

import static io.tidemark.log.Entries.TINY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidemark.log.disk.SimulatedDisk;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

/** A sector cannot be read for a while, or for good. */
class PassingErrorTest {
  private static final LogOptions ROOMY = new LogOptions(30_000, 0, Long.MAX_VALUE);
  private static final int IN_A_RECORD = 10_000;
  private static final int A_MINUTE = 60;
  private static final int AN_HOUR = 3600;

  @Property(tries = 500)
  void aCutIsTakenBackOnceTheSectorCanBeRead(@ForAll long seed) {
    var node = new Node(TINY, 30, seed);
    String victim = node.breakAnySector();
    for (int starts = node.random.nextInt(1, 4); starts > 0; starts--) {
      node.disk.failAfter(node.random.nextInt(30));
      try {
        node.runUnconfirmed();
      } catch (UncheckedIOException _) {
        // The power has gone.
      }
      node.disk.crash();
      node.disk.makeUnreadable(victim, node.offset);
    }
    node.runUnconfirmed();
    node.mend(victim);

    for (int start = 0; start < 2; start++) {
      SegmentedLog after = node.open(0);
      assertThat(Entries.readAll(after.reader())).isEqualTo(node.written);
      assertThat(after.log().vote())
          .usingRecursiveComparison()
          .ignoringFields("loss")
          .isEqualTo(new Vote(7, null, false));
    }
  }

  @Property(tries = 200)
  void aCutThatMadeTheLogGoOnFromTheEngineIsTakenBack(@ForAll long seed) {
    var node = new Node(TINY, 30, seed);
    long flushed = node.written.get(node.random.nextInt(30)).lastSeqno();
    LogPosition engine = node.log.reader().positionAt(flushed);
    String victim = node.breakAnySector();
    SegmentedLog cut = node.open(flushed);
    cut.skipLostThrough(engine);
    cut.writer().step();
    cut.writer().maintain(flushed, 0, 0);
    node.mend(victim);

    assertThat(Entries.readAll(node.open(flushed).reader())).isEqualTo(node.written);
  }

  @Property(tries = 500)
  void aCutStandsOnceTheNodeHasTakenAnEntryOrIsConfirmed(
      @ForAll long seed, @ForAll boolean isConfirmed, @ForAll boolean passes) {
    var node = new Node(TINY, 30, seed);
    String victim = node.breakAnySector();
    SegmentedLog cut = node.open(0);
    if (isConfirmed) {
      cut.log().saveVote(new Vote(2, "a", true));
      cut.writer().step();
      cut.distrust("it is a copy");
    } else {
      Entries.fill(cut, 2, 1, node.random);
    }
    List<LogEntry> held = Entries.readAll(cut.reader());
    if (passes && node.segments().contains(victim)) {
      node.mend(victim);
    }
    if (node.random.nextBoolean()) {
      cut.writer().maintain(0, 0, 0);
    }

    SegmentedLog after = node.open(0);

    assertThat(after.damage()).isEmpty();
    assertThat(Entries.readAll(after.reader())).isEqualTo(held);
  }

  @Property(tries = 100)
  void aVoteThatCouldNotBeReadAtACutDoesNotComeBackToVouchForIt(@ForAll long seed) {
    var node = new Node(TINY, 30, seed);
    String victim = node.breakAnySector();
    node.disk.makeAllUnreadable(VoteFile.NAME);
    node.open(0).writer().step();
    node.disk.crash();
    node.disk.makeUnreadable(VoteFile.NAME, -1);
    node.mend(victim);

    SegmentedLog after = node.open(0);

    assertThat(after.isIntact()).isFalse();
    assertThat(Entries.readAll(after.reader())).isEqualTo(node.written);
  }

  @Property(tries = 300, seed = "1")
  void readsThatFailNowAndThenCostAStartNeitherEntriesNorItsVote(@ForAll long seed) {
    var node = new Node(TINY, 10, seed);
    node.disk.failReads(0.2);
    for (int start = 0; start < 10; start++) {
      try {
        node.open(0).writer().step();
      } catch (UncheckedIOException | DamagedLogException _) {
        // It is started again.
      }
    }
    node.disk.failReads(0);

    SegmentedLog after = node.open(0);
    assertThat(Entries.readAll(after.reader())).isEqualTo(node.written);
    assertThat(after.isIntact()).isTrue();
  }

  @Example
  void severalFlushedSegmentsThatCannotBeReadEndTheStart() {
    var node = new Node(ROOMY, 600, 1);
    List<String> oldest = node.segments().subList(0, 2);
    oldest.forEach(name -> node.disk.makeUnreadable(name, 0));

    assertThatThrownBy(() -> node.open(node.last())).isInstanceOf(UncheckedIOException.class);

    oldest.forEach(node::mend);
    assertThat(Entries.readAll(node.open(node.last()).reader())).isEqualTo(node.written);
  }

  @Example
  void oneFlushedSegmentDoesNotEndTheStartThoughBothItsEndsCannotBeRead() {
    var node = new Node(new LogOptions(100_000, 0, Long.MAX_VALUE), 2000, 1);
    node.disk.makeAllUnreadable(node.segments().get(1));

    SegmentedLog after = node.open(node.last());

    assertThat(after.isIntact()).isTrue();
    assertThat(Entries.readAll(after.reader())).endsWith(node.written.getLast());
  }

  @Example
  void aLoneSegmentThatCannotBeReadEndsTheStartAndIsNamed() {
    var node = new Node(new LogOptions(1 << 20, 0, Long.MAX_VALUE), 1000, 1);
    node.disk.makeAllUnreadable(node.segments().getFirst());

    assertThatThrownBy(() -> node.open(node.last()))
        .isInstanceOf(UncheckedIOException.class)
        .cause()
        .hasMessageContaining(node.segments().getFirst());
  }

  @Example
  void anErrorThatPassesTrimsNothing() {
    var node = new Node(ROOMY, 600, 1);
    String victim = node.segments().get(1);
    for (int errors = 0; errors < AN_HOUR; errors++) {
      node.meetABadSectorIn(victim);
      node.maintain(1, Long.MAX_VALUE);
      node.mend(victim);
      node.maintain(1, Long.MAX_VALUE);
    }

    assertThat(Entries.readAll(node.log.reader())).isEqualTo(node.written);
  }

  @Example
  void readsThatGiveAWrongBitForAWhileTrimNothing() {
    var node = new Node(ROOMY, 600, 1);
    String victim = node.segments().get(1);
    node.flipABitIn(victim);
    assertThatThrownBy(() -> Entries.readAll(node.log.reader()))
        .isInstanceOf(DamagedLogException.class);

    node.maintain(A_MINUTE, 0);
    node.flipABitIn(victim);
    node.maintain(AN_HOUR, 0);

    assertThat(Entries.readAll(node.log.reader())).isEqualTo(node.written);
  }

  @Example
  void aDiskThatIsOutOfReachTrimsNothingHoweverLong() {
    var node = new Node(ROOMY, 600, 1);
    node.disk.failReads(1);
    assertThatThrownBy(() -> node.log.reader().read(0, 1)).isInstanceOf(DamagedLogException.class);

    node.maintain(AN_HOUR, Long.MAX_VALUE);

    node.disk.failReads(0);
    node.maintain(1, Long.MAX_VALUE);
    assertThat(Entries.readAll(node.log.reader())).isEqualTo(node.written);
  }

  @Example
  void theLogSaysThatItsDiskIsOutOfReachForAsLongAsThatLasts() {
    var node = new Node(ROOMY, 600, 1);
    node.disk.failReads(1);
    assertThatThrownBy(() -> node.log.reader().read(0, 1)).isInstanceOf(DamagedLogException.class);

    node.maintain(1, 0);
    assertThat(node.log.isOutOfReach()).isFalse();
    node.maintain(A_MINUTE, 0);
    assertThat(node.log.isOutOfReach()).isTrue();

    node.disk.failReads(0);
    node.maintain(1, 0);
    assertThat(node.log.isOutOfReach()).isFalse();
  }

  @Property
  void aPassingErrorThatAStartMeetsCostsNoEntries(
      @ForAll @IntRange(max = 3) int segment, @ForAll boolean isInTheHeader) {
    var node = new Node(ROOMY, 900, 1);
    String victim = node.segments().get(segment);
    node.disk.makeUnreadable(victim, isInTheHeader ? 0 : IN_A_RECORD);
    node.log = node.open(node.last());
    var _ = catchThrowable(() -> Entries.readAll(node.log.reader()));
    List<LogEntry> added = Entries.fill(node.log, 1, 1, node.random);
    node.maintain(A_MINUTE, 0);
    node.mend(victim);

    assertThat(Entries.readAll(node.open(node.last()).reader()))
        .containsAll(node.written)
        .containsAll(added);
  }

  @Example
  void aBadSectorIsTrimmedSoonIfTheArchiveHasItsEntries() {
    var node = new Node(ROOMY, 120, 1);
    String victim = node.segments().getLast();
    node.meetABadSectorIn(victim);
    node.maintain(A_MINUTE, Long.MAX_VALUE);
    List<LogEntry> added = Entries.fill(node.log, 1, 1, node.random);

    node.maintain(1, Long.MAX_VALUE);

    assertThat(Entries.readAll(node.log.reader())).isEqualTo(added);
  }

  @Example
  void aBadSectorIsTrimmedInTheEndThoughTheArchiveLacksItsEntries() {
    var node = new Node(ROOMY, 600, 1);
    String victim = node.segments().get(1);
    node.meetABadSectorIn(victim);

    node.maintain(A_MINUTE, 0);
    assertThat(node.log.reader().base().seqno()).isZero();

    node.maintain(AN_HOUR, 0);
    assertThat(node.segments()).doesNotContain(victim);
    assertThat(Entries.readAll(node.log.reader())).endsWith(node.written.getLast());
  }

  @Example
  void aFileWhoseHeaderCannotBeReadDoesNotOutliveTheNext() {
    var node = new Node(ROOMY, 600, 1);
    node.disk.makeUnreadable(node.segments().getFirst(), 0);
    SegmentedLog after =
        SegmentedLog.open(node.disk, new LogOptions(30_000, 0, 0), node.random, node.last());

    after.writer().maintain(node.last(), node.last());

    assertThat(node.segments()).hasSize(1);
  }

  private static final class Node {
    final Random random;
    final SimulatedDisk disk;
    final LogOptions options;
    final List<LogEntry> written;
    SegmentedLog log;
    long offset;

    Node(LogOptions options, int entries, long seed) {
      this.options = options;
      random = new Random(seed);
      disk = new SimulatedDisk(random);
      log = SegmentedLog.open(disk, options, random, 0);
      log.log().saveVote(new Vote(1, "a", true));
      written = Entries.fill(log, 1, entries, random);
    }

    SegmentedLog open(long flushed) {
      return SegmentedLog.open(disk, options, random, flushed);
    }

    long last() {
      return written.getLast().lastSeqno();
    }

    List<String> segments() {
      return disk.list().stream().filter(name -> name.endsWith(Segment.SUFFIX)).toList();
    }

    String breakAnySector() {
      String victim = segments().get(random.nextInt(segments().size()));
      offset = random.nextLong(disk.open(victim).size());
      disk.makeUnreadable(victim, offset);
      return victim;
    }

    void meetABadSectorIn(String segment) {
      disk.makeUnreadable(segment, IN_A_RECORD);
      assertThatThrownBy(() -> Entries.readAll(log.reader()))
          .isInstanceOf(DamagedLogException.class);
    }

    void flipABitIn(String segment) {
      assertThat(segments()).contains(segment);
      try (var file = disk.open(segment)) {
        var one = ByteBuffer.allocate(1);
        file.read(IN_A_RECORD, one);
        file.write(IN_A_RECORD, one.put(0, (byte) (one.get(0) ^ 1)).rewind());
      }
    }

    void mend(String segment) {
      assertThat(segments()).contains(segment);
      disk.makeUnreadable(segment, -1);
    }

    void runUnconfirmed() {
      SegmentedLog cut = open(0);
      cut.log().saveVote(cut.log().vote().withBallot(7, null));
      cut.writer().step();
      cut.writer().maintain(0, 0, 0);
    }

    void maintain(int seconds, long archived) {
      for (int second = 0; second < seconds; second++) {
        log.writer().maintain(last(), 0, archived);
      }
    }
  }
}
