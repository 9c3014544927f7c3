package io.tidemark.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidemark.api.TxId;
import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.SimulatedDisk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TrimmedHashesTest {
  private static final LogOptions KEEPS_NOTHING = new LogOptions(20_000, 0, 0);

  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedDisk disk = new SimulatedDisk(random);
  private final List<LogPosition> ends = new ArrayList<>();
  private SegmentedLog log = SegmentedLog.open(disk, KEEPS_NOTHING, random, 0);

  @Test
  void eachTrimmedEntryKeepsItsHashThroughAPowerCut() {
    append(2000);
    trim();
    disk.crash();
    log = SegmentedLog.open(disk, KEEPS_NOTHING, random, ends.getLast().seqno());
    append(2000);
    trim();

    assertThat(trimmed()).hasSizeGreaterThan(3500).allMatch(this::isKept);
    assertThat(trimmed())
        .noneMatch(
            end -> log.reader().trimmedAround(end.seqno()).orElseThrow().has(end.hash() + 1));
  }

  @Test
  void aDamagedBlockSaysNothingAndHidesNoOther() {
    append(2000);
    trim();
    try (Disk.File file = disk.open(files().getFirst())) {
      file.write(file.size() / HashBlock.BYTES / 2 * HashBlock.BYTES + 30, ByteBuffer.allocate(8));
    }

    assertThat(trimmed())
        .filteredOn(end -> !isKept(end))
        .hasSizeBetween(1, HashBlock.MAX_ENTRIES)
        .allMatch(end -> log.reader().trimmedAround(end.seqno()).isEmpty());
  }

  @Test
  void aFullDiskIsTrimmedAllTheSame() {
    append(2000);
    disk.setFull(true);
    trim();

    assertThat(trimmed()).hasSizeGreaterThan(1500);
  }

  @Test
  void segmentsThatAreKeptTwiceAreFoundInEveryFileAndTheOldestFilesGiveWay() {
    append(4000);
    var hashes = new TrimmedHashes(disk, 8 * HashBlock.BYTES);
    for (Segment segment : LogScan.of(disk, 0).chain.segments()) {
      hashes.keep(segment);
      hashes.keep(segment);
    }
    assertThat(ends).allMatch(end -> hashes.around(end.seqno()).orElseThrow().has(end.hash()));
    List<String> all = files();
    assertThat(all).hasSizeGreaterThan(3);

    disk.setFull(true);
    hashes.shrinkToFit();

    assertThat(files()).containsExactly(all.getLast());
  }

  @Test
  void aCheckpointEndsThemOnlyIfItFollowsARecovery() {
    append(2000);
    trim();
    TermHistory terms = log.log().terms();

    reset(new LogPosition(new TxId(1, 10_000), 7, terms));
    assertThat(isKept(ends.getFirst())).isTrue();

    reset(new LogPosition(new TxId(9, 20_000), 8, terms.afterRecovery(9, 15_000, 1)));
    assertThat(files()).isEmpty();
  }

  @Test
  void aCrashDuringThatResetLeavesNoneBesideTheNewLog() {
    append(2000);
    trim();
    var checkpoint =
        new LogPosition(new TxId(9, 20_000), 8, log.log().terms().afterRecovery(9, 15_000, 1));
    int resets = 0;
    for (int changes = 0; changes < 40; changes++) {
      SimulatedDisk failing = disk.copy();
      SegmentedLog old = SegmentedLog.open(failing, KEEPS_NOTHING, random, ends.getLast().seqno());
      old.log().reset(checkpoint);
      failing.failAfter(changes);
      var _ = catchThrowable(old.writer()::step);
      failing.crash();

      SegmentedLog reopened =
          SegmentedLog.open(failing, KEEPS_NOTHING, random, ends.getLast().seqno());
      if (reopened.log().last().equals(checkpoint.id())) {
        resets++;
        assertThat(reopened.reader().trimmedAround(ends.getFirst().seqno())).isEmpty();
      }
    }
    assertThat(resets).isBetween(1, 39);
  }

  private void reset(LogPosition checkpoint) {
    log.log().reset(checkpoint);
    log.writer().step();
  }

  private void append(int entries) {
    for (int i = 0; i < entries; i++) {
      log.log().append(Entries.next(log.log(), 1, random, 10));
      ends.add(log.log().positionAt(log.log().last().seqno()).orElseThrow());
    }
    log.writer().step();
  }

  private void trim() {
    log.writer().maintain(Long.MAX_VALUE, Long.MAX_VALUE);
  }

  private List<LogPosition> trimmed() {
    return ends.stream().filter(end -> end.seqno() <= log.reader().base().seqno()).toList();
  }

  private boolean isKept(LogPosition end) {
    return log.reader().trimmedAround(end.seqno()).filter(kept -> kept.has(end.hash())).isPresent();
  }

  private List<String> files() {
    return disk.list().stream().filter(name -> name.startsWith("hashes-")).toList();
  }
}
