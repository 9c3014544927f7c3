package io.tidemark.log;

import static io.tidemark.log.Entries.TINY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.log.LogWriter.Step;
import io.tidemark.log.disk.FileDisk;
import io.tidemark.log.disk.SimulatedDisk;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentedLogTest {
  private final Random random = new Random(1);
  private final SimulatedDisk disk = new SimulatedDisk(random);

  @Test
  void aFullDiskDelaysWritesAndLosesNone() {
    var opened = SegmentedLog.open(disk, TINY, random, 0);
    List<LogEntry> written = Entries.fill(opened, 1, 2, random);
    disk.setFull(true);
    written.addAll(Entries.fill(opened, 1, 20, random));
    assertThat(opened.writer().step()).isEqualTo(Step.DISK_FULL);
    assertThat(opened.log().durable()).isEqualTo(written.get(1).lastId());

    disk.setFull(false);
    assertThat(opened.writer().step()).isEqualTo(Step.SYNCED);
    assertThat(Entries.readAll(opened.reader())).isEqualTo(written);
  }

  @Test
  void theNextSegmentIsFilledInAdvanceSoThatItsFileDoesNotGrow() {
    var opened = SegmentedLog.open(disk, TINY, random, 0);
    List<LogEntry> written = new ArrayList<>();
    String second = Segment.fileName(2, Segment.SUFFIX);
    while (disk.lacks(second)) {
      var _ = opened.writer().fillSpare();
      written.addAll(Entries.fill(opened, 1, 1, random));
    }

    try (var file = disk.open(second)) {
      assertThat(file.size()).isEqualTo(TINY.segmentBytes());
    }
    var reopened = SegmentedLog.open(disk, TINY, random, 0);
    assertThat(reopened.damage()).isEmpty();
    assertThat(Entries.readAll(reopened.reader())).isEqualTo(written);
  }

  @Test
  void twoNodesThatWriteTheSameEntriesBeginTheirNextSegmentsAtDifferentOnes() {
    assertThat(entriesInFirstSegment(1)).isNotEqualTo(entriesInFirstSegment(2));
  }

  private static long entriesInFirstSegment(long seed) {
    var salts = new Random(seed);
    var own = new SimulatedDisk(salts);
    var opened = SegmentedLog.open(own, new LogOptions(16 << 20, 0, 1L << 30), salts, 0);
    byte[] noise = new byte[16 << 10];
    salts.nextBytes(noise);
    for (int seqno = 1; seqno <= 1100; seqno++) {
      opened.log().append(new LogEntry(1, seqno, 1, LogEntry.Kind.DATA, noise));
    }
    assertThat(opened.writer().step()).isEqualTo(Step.SYNCED);
    try (var first = own.open(Segment.fileName(1, Segment.SUFFIX))) {
      return first.size() / noise.length;
    }
  }

  @Test
  void aLogThatIsNotWrittenGetsNoSpareSegment() {
    var opened = SegmentedLog.open(disk, TINY, random, 0);

    assertThat(opened.writer().fillSpare()).isFalse();

    assertThat(disk.list()).noneMatch(name -> name.endsWith(Trimmer.SPARE_SUFFIX));
  }

  @Test
  void aLogThatIsWrittenInLargeSyncsGetsNoSpareSegment() {
    var opened = SegmentedLog.open(disk, new LogOptions(1 << 20, 0, 1L << 30), random, 0);
    byte[] noise = new byte[300 << 10];
    random.nextBytes(noise);
    opened.log().append(new LogEntry(1, 1, 1, LogEntry.Kind.DATA, noise));
    assertThat(opened.writer().step()).isEqualTo(Step.SYNCED);

    assertThat(opened.writer().fillSpare()).isFalse();

    assertThat(disk.list()).noneMatch(name -> name.endsWith(Trimmer.SPARE_SUFFIX));
  }

  @Test
  void aFailedSyncIsNeverRetried() {
    var opened = SegmentedLog.open(disk, TINY, random, 0);
    LogEntry first = Entries.fill(opened, 1, 1, random).getFirst();
    opened.log().append(Entries.next(opened.log(), 1, random));
    disk.failAfter(1);
    assertThatThrownBy(opened.writer()::step).isInstanceOf(UncheckedIOException.class);

    disk.failAfter(100);
    assertThatThrownBy(opened.writer()::step).isInstanceOf(UncheckedIOException.class);
    assertThat(opened.log().durable()).isEqualTo(first.lastId());
  }

  @Test
  void committedEntriesCannotBeTruncatedEvenAfterARestart() {
    var opened = SegmentedLog.open(disk, TINY, random, 0);
    List<LogEntry> written = Entries.fill(opened, 1, 10, random);
    opened.log().release(written.get(7).lastSeqno());
    Entries.fill(opened, 1, 1, random);

    Log log = SegmentedLog.open(disk, TINY, random, 0).log();
    assertThat(log.released()).isEqualTo(written.get(7).lastSeqno());
    assertThatThrownBy(() -> log.truncateAfter(written.get(6).lastSeqno()))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void trimmingWaitsForTheBudgetTheEngineAndOtherReplicas() {
    var roomy = SegmentedLog.open(disk, TINY, random, 0);
    long flushed = Entries.fill(roomy, 1, 60, random).get(30).lastSeqno();
    roomy.writer().maintain(flushed, Long.MAX_VALUE);
    var opened = SegmentedLog.open(disk, TINY.withRetention(1000), random, 0);
    opened.writer().maintain(flushed, 0);
    assertThat(opened.reader().base().seqno()).isZero();

    opened.writer().maintain(flushed, Long.MAX_VALUE);
    assertThat(opened.reader().base().seqno()).isBetween(1L, flushed);
    assertThat(disk.list()).anyMatch(name -> name.endsWith(".spare"));
    assertThatThrownBy(() -> opened.reader().read(0, 1)).isInstanceOf(TrimmedException.class);
  }

  @Test
  void theMembersFollowTruncationAndOutliveTrimming() {
    var opened = SegmentedLog.open(disk, TINY.withRetention(0), random, 0);
    Log log = opened.log();
    Membership kept = Membership.founders(List.of("a", "b", "c"));
    Membership undone = kept.with(new NodeId("c", 1), Membership.Suffrage.JOINING);
    log.append(new LogEntry(1, 1, 1, LogEntry.Kind.MEMBERS, kept.encode()));
    long flushed = Entries.fill(opened, 1, 30, random).getLast().lastSeqno();
    log.append(new LogEntry(1, flushed + 1, 1, LogEntry.Kind.MEMBERS, undone.encode()));
    opened.writer().step();
    opened.writer().maintain(flushed, Long.MAX_VALUE);

    var again = SegmentedLog.open(disk, TINY, random, flushed);
    assertThat(again.reader().base().seqno()).isPositive();
    assertThat(again.log().members().latest()).contains(undone);
    assertThat(again.reader().positionAt(flushed).members().latest()).contains(kept);
    again.log().truncateAfter(flushed);
    assertThat(again.log().members().latest()).contains(kept);
  }

  /** With a copy of the terms for each entry, these would take 25 GB. */
  @Test
  void entriesInMemoryShareOneTermHistory() {
    var recent = new RecentEntries(LogPosition.ORIGIN);
    for (int term = 1; term <= 50_000; term++) {
      recent.add(new LogEntry(term, term, 1, LogEntry.Kind.LEADER, new byte[0]));
    }
    assertThat(recent.positionAt(7).orElseThrow().terms().size()).isEqualTo(7);
  }

  @Test
  void onAShortDiskOtherReplicasGiveWayButTheEngineDoesNot() {
    var opened = SegmentedLog.open(disk, TINY.withRetention(1 << 20), random, 0);
    long flushed = Entries.fill(opened, 1, 60, random).get(30).lastSeqno();

    disk.setFull(true);
    opened.writer().maintain(flushed, 0);

    assertThat(opened.reader().base().seqno()).isBetween(1L, flushed);
  }

  @Test
  void largeAndEmptyEntriesSurviveOnRealFiles(@TempDir Path folder) {
    List<LogEntry> written = new ArrayList<>();
    try (var opened = SegmentedLog.open(new FileDisk(folder), LogOptions.DEFAULT, random, 0)) {
      for (int bytes : new int[] {0, 3 << 20, 65_536 - RecordHeader.BYTES, 1, 200_000, 0}) {
        written.add(Entries.next(opened.log(), 1, random, bytes));
        opened.log().append(written.getLast());
      }
      opened.writer().step();
    }
    try (var opened = SegmentedLog.open(new FileDisk(folder), LogOptions.DEFAULT, random, 0)) {
      assertThat(Entries.readAll(opened.reader())).isEqualTo(written);
      assertThat(opened.log().entriesAfter(0, Integer.MAX_VALUE)).isEqualTo(written);
    }
  }

  @Test
  void readersRacingTruncationAndReuseNeverSeeDamageOrAMix() {
    var opened = SegmentedLog.open(disk, TINY.withRetention(0), random, 0);
    var done = new AtomicBoolean();
    var writing =
        CompletableFuture.runAsync(
            () -> {
              while (opened.writer().step() != Step.IDLE || !done.get()) {
                Thread.onSpinWait();
              }
            },
            Thread.ofPlatform()::start);
    var reading =
        CompletableFuture.supplyAsync(
            () -> readUntil(done, opened.reader()), Thread.ofPlatform()::start);

    Log log = opened.log();
    for (int term = 1; term <= 2000; term++) {
      for (int i = 0; i < 12; i++) {
        byte[] payload = new byte[100];
        Arrays.fill(payload, (byte) term);
        log.append(new LogEntry(term, log.last().seqno() + 1, 1, LogEntry.Kind.DATA, payload));
      }
      log.truncateAfter(log.last().seqno() - 3);
      log.release(log.last().seqno());
      opened.writer().maintain(log.durable().seqno(), Long.MAX_VALUE);
      // Far ahead of the writer there would be nothing to trim, and so nothing to race with.
      // A few bursts are let through, so that truncations also meet a deep backlog.
      long mostAhead = term % 500 < 450 ? 100 : Long.MAX_VALUE;
      while (log.last().seqno() - log.durable().seqno() > mostAhead && !writing.isDone()) {
        Thread.onSpinWait();
      }
    }
    done.set(true);
    writing.join();
    assertThat(reading.join()).as("entries read").isPositive();
    assertThat(opened.reader().base().seqno()).as("entries trimmed").isGreaterThan(10_000);
    assertThat(log.durable()).isEqualTo(log.last());
  }

  private static long readUntil(AtomicBoolean done, LogReader reader) {
    long entries = 0;
    while (!done.get()) {
      try {
        long seqno = reader.base().seqno();
        for (LogEntry entry : reader.read(seqno, 10_000)) {
          assertThat(entry.firstSeqno()).isEqualTo(++seqno);
          assertThat(entry.payload()).containsOnly((byte) entry.term());
          entries++;
        }
      } catch (TrimmedException overtaken) {
        Thread.onSpinWait();
      }
    }
    return entries;
  }
}
