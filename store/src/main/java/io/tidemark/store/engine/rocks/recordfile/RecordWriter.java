package io.tidemark.store.engine.rocks.recordfile;

import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.batch.BatchReader;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.Halving;
import io.tidemark.store.engine.RecordFileId;
import io.tidemark.store.engine.rocks.db.AtomicWrites;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.db.EngineFailures;
import io.tidemark.store.engine.rocks.db.EngineThreads;
import io.tidemark.store.engine.rocks.db.MetaKey;
import io.tidemark.store.engine.rocks.owner.OwnerFilters;
import io.tidemark.store.engine.rocks.recordformat.RecordRow;
import io.tidemark.store.os.Trees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Appends to the record's files, and makes them durable with the engine's flushes.
 *
 * <p>The drain thread appends, before it publishes those transactions. The flush thread syncs the
 * files, finishes those that were cut, and stores the {@link FileList} with its position. So the
 * files may be ahead of the state but never behind it, and a start drops what is ahead.
 *
 * <p>Invariant: where a file ends follows from the log alone. It is cut after a transaction that
 * seals a period, or fills the file or its index. Only damage to the open file cuts it elsewhere,
 * and the next seal brings such a replica into step again.
 */
public final class RecordWriter implements AutoCloseable {
  /** A start reads the open file, and a checkpoint copies it. Part of the format. */
  private static final int FILE_BYTES = 128 << 20;

  /** The disk gets the rows in steps of this size, so that the log's syncs slip in between. */
  private static final int SYNC_BYTES = 1 << 20;

  private final ExecutorService background = EngineThreads.named("flush-record-", 1);
  private final Path folder;
  private final RecordFiles files;
  private final Queue<String> toDelete = new ConcurrentLinkedQueue<>();
  private volatile long filesAfter = Long.MAX_VALUE;
  private volatile long retiredSeqno;
  private final LongAdder cutWeight = new LongAdder();

  // The drain thread's.
  private final RecordRow row = new RecordRow();
  private @Nullable GrowingFile open;
  private long appendedSeqno;
  private boolean isCutDue;
  private long bytesAtSync;
  private Future<?> syncing = CompletableFuture.completedFuture(true);

  // The flush thread's.
  private FileList durable;
  private FileList staged;

  /** Takes up the files of a state whose last flush was at a sequence number. */
  public RecordWriter(Database database, long seqno) {
    this.folder = database.folder();
    appendedSeqno = seqno;
    durable = FileList.read(database.live());
    staged = durable;
    files = RecordFiles.open(folder, durable, seqno, OwnerFilters.ofFiles(database.live()));
    try {
      tidyFolder();
    } catch (IOException e) {
      throw EngineFailures.of(e, folder);
    }
    if (!files.all().isEmpty()) {
      open = (GrowingFile) files.all().getLast();
      filesAfter = files.all().getFirst().after();
    }
  }

  public RecordFiles files() {
    return files;
  }

  /** Rows after this sequence number belong in the files, and earlier ones in segments. */
  public long filesAfter() {
    return filesAfter;
  }

  /**
   * About how much heap the indexes of all files that were ever cut have taken. A flush frees those
   * that were cut before it began.
   */
  public long cutWeight() {
    return cutWeight.sum();
  }

  /** Is shown batches before they are decoded. The files begin with the first that is dated. */
  public void expect(List<TxBatch> batches) {
    var reader = open == null ? new BatchReader() : null;
    for (int i = 0; reader != null && open == null && i < batches.size(); i++) {
      if (reader.open(batches.get(i)).isDated()) {
        appendedSeqno = batches.get(i).firstSeqno() - 1;
        begin(0);
        filesAfter = appendedSeqno;
      }
    }
  }

  /** Writes rows, so that they can be read. After a failure, it skips those that it already has. */
  public void append(NewRows rows) {
    write();
    for (int entry = 0; open != null && entry < rows.count(); entry++) {
      if (rows.seqno(entry) <= appendedSeqno) {
        continue;
      }
      if (rows.load(entry, row)) {
        open.add(row);
      } else {
        isCutDue = true;
      }
      if (rows.endsTransaction(entry)) {
        appendedSeqno = row.seqno();
        isCutDue |= open.rowBytes() >= FILE_BYTES || open.indexWeight() >= FILE_BYTES / 8;
        if (isCutDue || open.isWriteDue()) {
          write();
        }
      }
    }
    write();
  }

  /**
   * Cuts the open file if it is damaged, and asks for a flush. After that flush every damaged file
   * has a name by which it can be made again.
   */
  public void cutIfDamaged(AtomicWrites writes) {
    isCutDue |= open != null && files.isDamaged(open);
    write();
    askForFlush(writes);
  }

  /** Lets the files go that have nothing after a sequence number, with the next flush. */
  public void retire(AtomicWrites writes, long seqno) {
    retiredSeqno = seqno;
    if (!files.all().isEmpty() && files.all().getFirst().through() <= seqno) {
      askForFlush(writes);
    }
  }

  /** Deletes a file or two that are no longer listed, or all of them if room is short. */
  public void deleteSome(boolean isHurried) {
    for (int i = 0; !toDelete.isEmpty() && (isHurried || i < 2); i++) {
      Path file = folder.resolve(toDelete.remove());
      background.execute(() -> file.toFile().delete()); // Or else the next start does.
    }
  }

  /** Flush thread: makes the rows up to a sequence number durable, and gathers their list. */
  public void stage(long seqno, AtomicWrites writes) {
    if (durable.open() == null && seqno <= filesAfter) {
      return;
    }
    List<FinishedFile> finished = new ArrayList<>(durable.finished());
    Map<Long, OwnerFilters.Owners> owners = new HashMap<>();
    OpenPart listed = durable.open();
    try {
      RecordFile file = files.numbered(listed == null ? 0 : listed.number()).orElseThrow();
      for (; file.through() <= seqno; file = files.numbered(file.number() + 1).orElseThrow()) {
        finished.add(finish(file));
        finished.getLast().put(writes);
        owners.put(file.number(), ownersOf(file));
      }
      var growing = (GrowingFile) file;
      growing.sync();
      OpenPart part = growing.partThrough(seqno);
      writes.put(Column.META, MetaKey.OPEN_RECORD_FILE.key(), part.encode(new ByteWriter(80)));
      files.filters().put(owners, writes);
      staged = new FileList(withoutRetired(finished, writes), part);
      staged.writeHint(folder, seqno);
    } catch (IOException e) {
      throw EngineFailures.of(e, folder);
    }
  }

  /** Flush thread: what was staged last has become durable. */
  public void flushed() {
    durable = staged;
    for (RecordFile old : files.adopt(durable)) {
      if (old instanceof GrowingFile growing) {
        background.execute(growing::close);
        var _ = folder.resolve(old.name()).toFile().delete(); // Its final name stays.
      }
      RecordFileId id = Objects.requireNonNull(old.id());
      if (files.numbered(old.number()).isEmpty()) {
        toDelete.add(id.fileName());
      }
    }
  }

  /**
   * Flush thread, between flushes: links the durable files into a checkpoint.
   *
   * @return copies the open file's durable part, which any thread may then do
   */
  public Runnable linkInto(Path checkpoint) {
    OpenPart part = durable.open();
    durable.finished().forEach(file -> link(file.name(), checkpoint.resolve(file.name())));
    boolean hasRows = part != null && part.prefix().bytes() > 0;
    Path source = checkpoint.resolve((part == null ? "" : part.name()) + "-source");
    if (part != null && hasRows) {
      link(part.name(), source);
    }
    return () -> {
      try {
        if (part != null && hasRows) {
          RecordFolder.copy(source, part.prefix(), checkpoint.resolve(part.name()));
          Files.delete(source);
        }
        RecordFolder.sync(checkpoint);
      } catch (IOException e) {
        throw EngineFailures.of(e, checkpoint);
      } catch (EngineException e) {
        var _ = files.noteDamage(e);
        throw e;
      }
    };
  }

  @Override
  public void close() {
    deleteSome(true);
    background.close();
    files.close();
  }

  private void link(String name, Path link) {
    Path file = folder.resolve(name);
    try {
      Files.createLink(link, file);
    } catch (IOException e) {
      EngineException failure = EngineFailures.of(e, file);
      var _ = Files.notExists(file) && files.noteDamage(failure);
      throw failure;
    }
  }

  private void begin(long number) {
    Path path = folder.resolve(GrowingFile.nameAfter(appendedSeqno));
    open = new GrowingFile(path, number, appendedSeqno);
    files.add(open);
    bytesAtSync = 0;
  }

  private void write() {
    GrowingFile file = open;
    if (file == null) {
      return;
    }
    file.write();
    if (file.bytes() - bytesAtSync >= SYNC_BYTES && syncing.isDone()) {
      bytesAtSync = file.bytes();
      syncing = background.submit(file::sync); // The flush's own sync reports any failure.
    }
    if (isCutDue && file.bytes() > 0) {
      var _ = file.cut(appendedSeqno);
      cutWeight.add(file.indexWeight());
      begin(file.number() + 1);
    }
    isCutDue = false;
  }

  /** Until the flush is durable, a start needs the file under its old name too. */
  private FinishedFile finish(RecordFile file) throws IOException {
    if (!(file instanceof GrowingFile growing)) {
      return (FinishedFile) file;
    }
    FinishedFile finished = growing.finish();
    Path named = folder.resolve(finished.name());
    Files.deleteIfExists(named);
    try {
      Files.createLink(named, folder.resolve(growing.name()));
    } catch (NoSuchFileException e) {
      var _ = files.noteDamage(EngineFailures.of(e, named));
    }
    RecordFolder.sync(folder);
    return finished;
  }

  /** A file that was found damaged at the start has no index yet, and so may have any owner. */
  private static OwnerFilters.Owners ownersOf(RecordFile file) {
    if (!(file instanceof GrowingFile growing)) {
      return OwnerFilters.Owners.all();
    }
    var owners = new OwnerFilters.Owners();
    growing.index().forEachOwner(marked -> owners.add(marked, marked.length));
    return owners;
  }

  private List<FinishedFile> withoutRetired(List<FinishedFile> finished, AtomicWrites writes) {
    long seqno = retiredSeqno;
    int retired = Halving.firstMatch(finished, file -> file.through() > seqno);
    if (retired > 0) {
      files.filters().deleteBefore(finished.get(retired - 1).number() + 1, writes);
      finished.subList(0, retired).forEach(file -> file.delete(writes));
      finished.subList(0, retired).clear();
    }
    return finished;
  }

  /** The engine flushes only what has been written to. No file has this number. */
  private static void askForFlush(AtomicWrites writes) {
    writes.delete(Column.META, MetaKey.RECORD_FILE.key(-1));
  }

  /** Deletes the files that no flush has listed, and notes those that are missing. */
  private void tidyFolder() throws IOException {
    Set<String> missing = new HashSet<>(durable.checksums().keySet());
    OpenPart part = durable.open();
    for (String name : RecordFolder.names(folder)) {
      if (!missing.remove(name) && (part == null || !name.equals(FileList.HINT_NAME))) {
        Files.delete(folder.resolve(name));
      }
    }
    for (String name : missing) {
      var _ =
          files.noteDamage(
              new EngineException(
                  EngineException.Kind.DAMAGED, folder.resolve(name) + " is missing", null));
    }
    if (part == null) {
      return;
    }
    Path path = folder.resolve(part.name());
    if (Trees.exists(path)) {
      switch (files.numbered(part.number()).orElseThrow()) {
        case GrowingFile _ -> RecordFolder.unshare(path, part.prefix());
        // What is left of it may still help to make it again.
        case FinishedFile damaged -> Files.createLink(folder.resolve(damaged.name()), path);
      }
    }
    durable.writeHint(folder, appendedSeqno);
  }
}
