package io.tidemark.server.archive;

import io.tidemark.log.LogEntry;
import io.tidemark.log.TermHistory;
import io.tidemark.replica.Batches;
import io.tidemark.store.data.FormatException;
import io.tidemark.store.engine.RecordFileId;
import io.tidemark.store.engine.rocks.recordfile.RecordRebuild;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * The record's files in the archive. Each follows from the log, so it is not stored while the
 * archive has its log: a copy of the state only names it, and a restore makes it again. Where that
 * log is missing or damaged, or the retention is about to delete it, the file is stored itself.
 */
public final class ArchivedRecord {
  private static final int READ_BYTES = 8 << 20;

  /** A committed log. */
  @FunctionalInterface
  public interface Entries {
    /** The next few that end after a sequence number, or none if it lacks them. */
    List<LogEntry> after(long seqno) throws IOException;
  }

  private final Archive archive;

  public ArchivedRecord(Archive archive) {
    this.archive = archive;
  }

  /**
   * Makes a file in a folder from a log. Its hash shows whether that was the right one.
   *
   * @throws NoSuchFileException if the log lacks an entry
   */
  public static Path replay(RecordFileId id, Entries log, Path folder) throws IOException {
    try (var rebuild = new RecordRebuild(folder, id)) {
      while (rebuild.seqno() < id.through()) {
        List<LogEntry> entries = log.after(rebuild.seqno());
        if (entries.isEmpty()) {
          throw new NoSuchFileException(
              id.fileName(),
              null,
              "its log after sequence number " + rebuild.seqno() + " is missing");
        }
        entries.forEach(entry -> rebuild.add(Batches.of(entry)));
      }
      return rebuild.finish();
    } catch (FormatException e) {
      throw new DamagedObjectException("the log of " + id.fileName(), e);
    }
  }

  /** Puts a file of one history into a folder, unless a sound one is there already. */
  public Path fetch(RecordFileId id, TermHistory terms, Path folder) throws IOException {
    Path file = folder.resolve(id.fileName());
    if (RecordRebuild.isSound(file)) {
      return file;
    }
    var log = new ArchivedLog(archive, _ -> {});
    for (Archive part : log.parts()) {
      if (new ArchivedRecord(part).download(file) && RecordRebuild.isSound(file)) {
        return file;
      }
    }
    return replay(id, seqno -> log.read(terms, seqno, READ_BYTES), folder);
  }

  /** Whether {@link #fetch} would find a file or its log, going by the names. */
  static boolean lists(StateCopy.Named file, ArchivedLog log, TermHistory terms)
      throws IOException {
    RecordFileId id = file.id();
    boolean isListed =
        LogReach.ofLog(log, terms).wholeAfter(id.after(), id.through()) >= id.through();
    for (Archive part : isListed ? List.<Archive>of() : log.parts()) {
      isListed |= !part.listAll(part.folder("record") + file.name() + "/").isEmpty();
    }
    return isListed;
  }

  /** Stores a file itself, if it matches its checksum, and reads it back. */
  void store(Path file) throws IOException {
    RecordRebuild.requireSound(file); // A bad sector must show as the engine's damage.
    var summed = SummedFile.of(file);
    RecordRebuild.requireSound(file);
    List<String> names = pieceNames(file.getFileName().toString(), Files.size(file));
    for (int i = 0; i < names.size(); i++) {
      archive.put(names.get(i), summed.piece(i));
      var _ = archive.get(names.get(i));
    }
  }

  /**
   * By their names, the objects that hold each of some files: its own pieces, or else the chunks of
   * its log. A file of which the archive has neither is left out.
   */
  Map<StateCopy.Named, List<String>> holdersOf(List<StateCopy.Named> files) throws IOException {
    Map<StateCopy.Named, List<String>> holders = new HashMap<>();
    Set<String> stored = files.isEmpty() ? Set.of() : Set.copyOf(archive.listAll(folder()));
    var chunks = new ChunkListing();
    for (StateCopy.Named file : files) {
      List<String> pieces = pieceNames(file.name(), file.bytes());
      List<String> found = stored.containsAll(pieces) ? pieces : chunks.covering(file.id());
      if (!found.isEmpty()) {
        holders.put(file, found);
      }
    }
    return holders;
  }

  /** The names that a file has if it is stored itself. */
  List<String> pieceNames(String fileName, long bytes) {
    return LongStream.range(0, Math.ceilDiv(bytes, StateCopy.PIECE_BYTES))
        .mapToObj(index -> String.format(Locale.ROOT, "%s%s/%04d", folder(), fileName, index))
        .toList();
  }

  /** Deletes the stored files that pass a test. */
  void deleteIf(Predicate<RecordFileId> isUnused) throws IOException {
    for (String name : archive.listAll(folder())) {
      String fileName = name.substring(folder().length()).replaceFirst("/.*", "");
      if (RecordFileId.parse(fileName).filter(isUnused).isPresent()) {
        archive.store().delete(name);
      }
    }
  }

  private boolean download(Path file) throws IOException {
    List<String> pieces = archive.listAll(folder() + file.getFileName() + "/");
    if (pieces.isEmpty()) {
      return false;
    }
    Files.deleteIfExists(file); // It may be a link to a file of the state.
    try (OutputStream out = Files.newOutputStream(file)) {
      for (String piece : pieces) {
        out.write(archive.get(piece));
      }
      return true;
    } catch (DamagedObjectException | NoSuchFileException _) {
      return false; // Its log may still be there.
    }
  }

  private String folder() {
    return archive.folder("record");
  }

  /** Finds the chunks of files that follow one another, with one listing for many of them. */
  private final class ChunkListing {
    private final NavigableMap<Long, Archive.Span> byEnd = new TreeMap<>();

    /** Empty if they have a hole. */
    List<String> covering(RecordFileId file) throws IOException {
      List<String> names = new ArrayList<>();
      byEnd.headMap(file.after()).clear();
      for (long reached = file.after(); reached < file.through(); ) {
        Optional<Archive.Span> chunk = holding(reached + 1);
        if (chunk.isEmpty()) {
          for (Archive.Span span : archive.chunksFrom(reached + 1, Archive.PAGE)) {
            byEnd.putIfAbsent(span.last(), span);
          }
          chunk = holding(reached + 1);
        }
        if (chunk.isEmpty()) {
          return List.of();
        }
        names.add(archive.nameOf(chunk.get()));
        reached = chunk.get().last();
      }
      return names;
    }

    private Optional<Archive.Span> holding(long seqno) {
      return byEnd.tailMap(seqno).values().stream()
          .filter(span -> span.first() <= seqno)
          .findFirst();
    }
  }
}
