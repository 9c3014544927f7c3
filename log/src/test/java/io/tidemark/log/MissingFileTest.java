package io.tidemark.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.log.disk.SimulatedDisk;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file is deleted under a running log, and no second link is left to put it back from. */
class MissingFileTest {
  private static final LogOptions SHORT = new LogOptions(1000, 0, 3000);

  private final Random random = new Random(1);
  private final SimulatedDisk disk = new SimulatedDisk(random);
  private final SegmentedLog log = SegmentedLog.open(disk, SHORT, random, 0);
  private final List<LogEntry> written = Entries.fill(log, 1, 60, random);
  private final long flushed = written.getLast().lastSeqno();

  @Test
  void aReadFindsDamageWhichIsThenTrimmed() {
    disk.delete(disk.list().get(1));

    assertThatThrownBy(() -> Entries.readAll(log.reader())).isInstanceOf(DamagedLogException.class);

    for (int second = 0; second < 60; second++) {
      log.writer().maintain(flushed, 0);
    }
    assertThat(Entries.readAll(log.reader())).endsWith(written.getLast());
  }

  @Test
  void trimmingPassesOverIt() {
    disk.delete(disk.list().getFirst());

    log.writer().maintain(flushed, flushed);

    assertThat(Entries.readAll(log.reader())).endsWith(written.getLast());
  }

  @Test
  void nothingBecomesDurableOnceTheNewestSegmentIsGone() {
    for (int fill = 0; fill < 20; fill++) { // So that some are full, and would be closed.
      var own = new SimulatedDisk(random);
      var running = SegmentedLog.open(own, SHORT, random, 0);
      LogEntry last = Entries.fill(running, 1, 10 + fill, random).getLast();
      own.delete(segmentsOf(own).getLast());

      assertThatThrownBy(() -> Entries.fill(running, 1, 1, random))
          .isInstanceOf(DamagedLogException.class);

      assertThat(running.log().durable()).isEqualTo(last.lastId());
    }
  }

  @Test
  void aLogThatTakesNoWritesFindsThatOutToo() {
    segmentsOf(disk).forEach(disk::delete);

    assertThatThrownBy(() -> log.writer().maintain(flushed, 0))
        .isInstanceOf(DamagedLogException.class);
  }

  @Test
  void aStartDistrustsALogThatLacksAnUnflushedSegment() {
    log.log().saveVote(log.log().vote().trusted());
    var _ = log.writer().step();
    assertThat(log.isIntact()).isTrue();
    disk.delete(segmentsOf(disk).get(1));
    disk.syncFolder();
    disk.crash();

    var after = SegmentedLog.open(disk, SHORT, random, 0);

    assertThat(after.damage()).isNotEmpty();
    assertThat(after.isIntact()).isFalse();
  }

  private static List<String> segmentsOf(SimulatedDisk disk) {
    return disk.list().stream().filter(name -> name.endsWith(Segment.SUFFIX)).toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {".spare", "newest-"})
  void writingGoesOnWithout(String part) {
    log.writer().maintain(flushed, flushed);
    List<String> victims = disk.list().stream().filter(name -> name.contains(part)).toList();
    assertThat(victims).isNotEmpty().allSatisfy(disk::delete);

    List<LogEntry> added = Entries.fill(log, 1, 20, random);

    assertThat(Entries.readAll(log.reader())).containsAll(added);
    assertThat(disk.list()).anyMatch(name -> name.startsWith("newest-"));
  }
}
