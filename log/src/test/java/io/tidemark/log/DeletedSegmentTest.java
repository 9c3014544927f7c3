package io.tidemark.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Somebody deletes segments from a real data folder. Closing the log stands for a crash. */
class DeletedSegmentTest {
  private static final LogOptions SHORT = new LogOptions(1000, 0, 3000);

  private final Random random = new Random(1);
  private final List<LogEntry> written = new ArrayList<>();
  private DataFolder folder;
  private Disk byHand;
  private SegmentedLog log;

  @BeforeEach
  void fill(@TempDir Path path) {
    folder = DataFolder.open(path, "cluster", "node");
    byHand = new FileDisk(folder.logPath());
    log = SegmentedLog.open(folder.logDisk(), SHORT, random, 0);
    written.addAll(Entries.fill(log, 1, 60, random));
    assertThat(segments()).hasSizeGreaterThan(3);
  }

  @AfterEach
  void close() {
    log.close();
    folder.close();
  }

  @Test
  void entriesWrittenBehindADeletedSegmentSurviveACrash() {
    byHand.delete(segments().get(1));
    written.addAll(Entries.fill(log, 1, 1, random));

    assertThat(readAfterACrash(0)).isEqualTo(written);
  }

  @Test
  void aCrashJustAfterAllSegmentsAreDeletedLosesNothing() {
    segments().forEach(byHand::delete);

    assertThat(readAfterACrash(0)).isEqualTo(written);
  }

  @Test
  void theNewestSegmentsComeBackThoughTheirMarkWentTooAndAFlushedOneIsLeft() {
    long flushed = written.get(39).lastSeqno();
    log.writer().maintain(flushed, 0);
    segments().stream().skip(1).forEach(byHand::delete);
    byHand.list().stream().filter(name -> name.startsWith("newest-")).forEach(byHand::delete);

    log.close();
    log = SegmentedLog.open(folder.logDisk(), SHORT, random, flushed);

    assertThat(log.log().last()).isEqualTo(written.getLast().lastId());
  }

  @Test
  void aRunningLogPutsBackItsWholeFolderAndGoesOn() throws IOException {
    List<String> before = segments();
    byHand.list().forEach(byHand::delete);
    Files.delete(folder.logPath());

    log.writer().maintain(0, 0);

    assertThat(segments()).isEqualTo(before);
    written.addAll(Entries.fill(log, 1, 30, random));
    assertThat(readAfterACrash(0)).isEqualTo(written);
  }

  @Test
  void aRunningLogGoesOnWithoutItsSecondLinks() throws IOException {
    var links = new FileDisk(folder.logLinksPath());
    links.list().forEach(links::delete);
    Files.delete(folder.logLinksPath());

    written.addAll(Entries.fill(log, 1, 30, random));

    assertThat(readAfterACrash(0)).isEqualTo(written);
  }

  @Test
  void deletingFlushedSegmentsFreesTheirRoom() {
    long flushed = written.get(39).lastSeqno();
    log.writer().maintain(flushed, 0);
    List<String> before = segments();
    before.forEach(byHand::delete);

    assertThat(readAfterACrash(flushed)).containsSequence(written.subList(40, 60));
    assertThat(segments()).doesNotContain(before.getFirst());
    assertThat(new FileDisk(folder.logLinksPath()).list()).hasSameSizeAs(segments());
  }

  @Test
  void theUnflushedSegmentsOfAnEarlierReleaseAreGuardedFromTheStart() {
    reopenWithoutLinks();
    written.addAll(Entries.fill(log, 1, 30, random));
    assertThat(readAfterACrash(0)).isEqualTo(written);

    segments().forEach(byHand::delete);

    assertThat(readAfterACrash(0)).isEqualTo(written);
  }

  @Test
  void truncatedSegmentsDoNotComeBack() {
    assertThatATruncationLasts();
  }

  @Test
  void segmentsThatAnEarlierReleaseTruncatedDoNotComeBack() {
    reopenWithoutLinks();

    assertThatATruncationLasts();
  }

  /** The segment that overrode the truncated ones is trimmed too, so nothing would hide them. */
  private void assertThatATruncationLasts() {
    TxId kept = written.get(5).lastId();
    log.log().truncateAfter(kept.seqno());
    long flushed = Entries.fill(log, 2, 200, random).getLast().lastSeqno();
    log.writer().maintain(flushed, flushed);
    List<LogEntry> left = Entries.readAll(log.reader());
    List<String> files = segments();

    assertThat(readAfterACrash(flushed)).isEqualTo(left);
    assertThat(segments()).isEqualTo(files);
  }

  private void reopenWithoutLinks() {
    log.close();
    log = SegmentedLog.open(byHand, SHORT, random, 0);
  }

  private List<LogEntry> readAfterACrash(long flushed) {
    log.close();
    log = SegmentedLog.open(folder.logDisk(), SHORT, random, flushed);
    assertThat(log.damage()).isEmpty();
    return Entries.readAll(log.reader());
  }

  private List<String> segments() {
    return byHand.list().stream().filter(name -> name.endsWith(Segment.SUFFIX)).toList();
  }
}
