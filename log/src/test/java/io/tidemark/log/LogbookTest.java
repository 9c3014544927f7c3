package io.tidemark.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.TxId;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.HistoryId;
import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.FileDisk;
import io.tidemark.log.disk.SimulatedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.channels.NonWritableChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogbookTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @AutoClose
  private final SegmentedLog files =
      SegmentedLog.open(new SimulatedDisk(random), LogOptions.DEFAULT, random, 0);

  private final Log log = files.log();

  @TempDir Path root;

  @Test
  void onlyWhatIsCommittedAndSyncedOnAConfirmedDiskIsHeld() {
    append(1);
    append(1);
    log.release(1);
    files.writer().step();
    assertThat(Logbook.heldIn(log, null)).isEmpty();

    log.saveVote(log.vote().trusted());
    files.writer().step();
    assertThat(Logbook.heldIn(log, null)).contains(bare(1, 1));

    append(1);
    log.release(3);
    assertThat(Logbook.heldIn(log, null)).contains(bare(1, 2));
  }

  @Test
  void theNextProcessFindsTheHighestCommitThatWasNoted() {
    Logbook logbook = open();
    logbook.note(bare(1, 1));
    assertThat(open().held().ifSound()).contains(new TxId(1, 1));

    logbook.note(bare(1, 5));
    logbook.note(bare(1, 1));
    assertThat(open().held().ifSound()).contains(new TxId(1, 5));
  }

  @Test
  void aFolderThatCannotBeMadeOrGoesMissingCostsOnlyTheNotesMeanwhile() throws IOException {
    Path folder = Files.createFile(root.resolve("books"));
    Logbook logbook = open();
    logbook.note(bare(1, 1));
    assertThat(open().isBlank()).isTrue();

    Files.delete(folder);
    logbook.note(bare(1, 1));
    Files.delete(folder.resolve("a"));
    logbook.note(bare(1, 2));
    logbook.note(bare(1, 2));
    assertThat(open().isBlank()).isFalse();
  }

  /** No permission stops the user root, so the refusals are played. */
  @Test
  void aLogbookThatCannotBeWrittenStillShowsThatALogIsOld() {
    open().note(bare(1, 5));
    var folder = new FileDisk(root.resolve("books"));
    InvocationHandler refusing =
        (_, method, arguments) -> {
          if (!Set.of("lacks", "openToRead").contains(method.getName())) {
            throw new UncheckedIOException(new IOException("Read-only file system"));
          }
          return method.invoke(folder, arguments);
        };
    var readOnly =
        (Disk)
            Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, refusing);

    assertThat(new Logbook(() -> readOnly, "a").held().ifSound()).contains(new TxId(1, 5));
    try (Disk.File file = folder.openToRead("a")) {
      assertThatThrownBy(() -> file.write(0, ByteBuffer.allocate(1)))
          .isInstanceOf(NonWritableChannelException.class);
    }
  }

  @Test
  void aHeadIsKeptUntilALaterHeadReplacesIt() {
    Logbook logbook = open();
    logbook.note(bare(3, 24));
    logbook.note(withHead(3, 24));
    logbook.note(bare(4, 6));
    assertThat(open().head()).contains(head(3, 24));

    logbook.note(withHead(4, 30));
    assertThat(open().head()).contains(head(4, 30));
  }

  @Test
  void aFlippedBitCostsNothingAndAnEmptiedFileIsDamagedUntilTheNextNote() {
    for (int offset : List.of(0, 9, 20, 60, 4096, 4120)) {
      var disk = new SimulatedDisk(random);
      new Logbook(() -> disk, "a").note(withHead(3, 24));
      try (Disk.File file = disk.open("a")) {
        file.write(offset, ByteBuffer.wrap(new byte[] {-1}));
      }
      assertThat(new Logbook(() -> disk, "a").head()).contains(head(3, 24));
    }

    new FileDisk(root.resolve("books")).create("a").close();
    assertThat(open().held().isDamaged()).isTrue();
    open().note(bare(1, 1));
    assertThat(open().held().ifSound()).contains(new TxId(1, 1));
  }

  @Test
  void theLogbookInTheFormerFolderCountsUntilTheFirstHead() {
    var release020 = new FileEnvelope("TMLB", 1, "logbook");
    var cache = new SimulatedDisk(random);
    var lasting = new SimulatedDisk(random);
    cache.replace("a", release020.wrap(ByteBuffer.allocate(16).putLong(2).putLong(7).flip()));

    var logbook = new Logbook(() -> lasting, "a", () -> cache);
    assertThat(logbook.held().ifSound()).contains(new TxId(2, 7));
    logbook.note(bare(2, 9));
    assertThat(new Logbook(() -> lasting, "a", () -> cache).held().ifSound())
        .contains(new TxId(2, 9));

    logbook.note(withHead(2, 10));
    assertThat(cache.list()).isEmpty();
    assertThat(new Logbook(() -> lasting, "a").head()).contains(head(2, 10));
  }

  private static Logbook.Note bare(long term, long seqno) {
    return new Logbook.Note(new TxId(term, seqno), null);
  }

  private static Logbook.Note withHead(long term, long seqno) {
    return new Logbook.Note(new TxId(term, seqno), head(term, seqno));
  }

  private static Head head(long term, long seqno) {
    var epoch = new Epoch(HistoryId.of(new byte[HistoryId.BYTES]), 0);
    return new Head(epoch, new TxId(term, seqno), 11, 1, 12);
  }

  private Logbook open() {
    return new Logbook(() -> new FileDisk(root.resolve("books")), "a");
  }

  private void append(long term) {
    log.append(new LogEntry(term, log.last().seqno() + 1, 1, LogEntry.Kind.DATA, new byte[1]));
  }
}
