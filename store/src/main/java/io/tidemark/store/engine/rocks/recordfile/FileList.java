package io.tidemark.store.engine.rocks.recordfile;

import com.google.common.primitives.Ints;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.FormatException;
import io.tidemark.store.engine.RecordFileId;
import io.tidemark.store.engine.rocks.db.MetaKey;
import io.tidemark.store.engine.rocks.db.RecordSource;
import io.tidemark.store.engine.rocks.recordformat.RecordFrames;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** The record's files as of one flush, which stores this list in the same write as its position. */
public final class FileList {
  /** A hint for when the stored list is damaged. It is not synced, and says how old it is. */
  static final String HINT_NAME = RecordFileId.PREFIX + "reach";

  static final FileList NONE = new FileList(List.of(), null);

  private final List<FinishedFile> finished;
  private final @Nullable OpenPart open;

  FileList(List<FinishedFile> finished, @Nullable OpenPart open) {
    this.finished = finished;
    this.open = open;
  }

  /** Reads it from {@link Column#META}. */
  public static FileList read(RecordSource stored) {
    List<FinishedFile> finished = new ArrayList<>();
    List<OpenPart> open = new ArrayList<>();
    stored.scanMeta(
        MetaKey.RECORD_FILE, (key, value) -> finished.add(FinishedFile.decode(key, value)));
    stored.scanMeta(
        MetaKey.OPEN_RECORD_FILE, (_, value) -> open.add(OpenPart.decode(new ByteReader(value))));
    return open.isEmpty() ? NONE : new FileList(finished, open.getFirst());
  }

  /**
   * Makes it out from the names in a folder. Throws {@code DAMAGED} unless those are known to hold
   * every row up to a sequence number.
   */
  static FileList guess(Path folder, long through) throws IOException {
    List<String> names = RecordFolder.names(folder);
    if (names.isEmpty()) {
      return NONE;
    }
    Path path = folder.resolve(HINT_NAME);
    try (PlainFile file = PlainFile.toRead(path)) {
      var hint = new RecordFrames(file, 0, 0, Ints.saturatedCast(file.size()));
      ByteReader in = hint.next() ? hint.body() : new ByteReader();
      if (in.getNumber() < through) {
        throw new FormatException("it is older than the state");
      }
      long firstAfter = in.getNumber();
      return chain(names, firstAfter, OpenPart.decode(in));
    } catch (FormatException e) {
      throw RecordFolder.unreadable(path, e);
    }
  }

  private static FileList chain(List<String> names, long firstAfter, OpenPart open) {
    Map<Long, RecordFileId> byEnd = new HashMap<>();
    names.forEach(name -> RecordFileId.parse(name).ifPresent(id -> byEnd.put(id.through(), id)));
    List<FinishedFile> newestFirst = new ArrayList<>();
    for (long end = open.after(); end > firstAfter; end = newestFirst.getLast().after()) {
      RecordFileId id = byEnd.remove(end);
      if (id == null) {
        throw new FormatException("the file that ends at " + end + " is missing");
      }
      newestFirst.add(new FinishedFile(open.number() - 1 - newestFirst.size(), id, id.rowBytes()));
    }
    return new FileList(newestFirst.reversed(), open);
  }

  /** Writes what {@link #guess} needs. That takes no new room on a full disk. */
  void writeHint(Path folder, long through) throws IOException {
    OpenPart part = Objects.requireNonNull(open);
    var out = new ByteWriter(128);
    int start = RecordFrames.begin(out);
    out.putNumber(through)
        .putNumber(finished.isEmpty() ? part.after() : finished.getFirst().after());
    RecordFrames.end(part.encode(out), start, 0, 0);
    try (PlainFile file = PlainFile.toWrite(folder.resolve(HINT_NAME))) {
      file.write(0, out.array(), out.size());
    }
  }

  /** The name of each file that a checkpoint must have, with its CRC-32C. */
  public Map<String, OptionalInt> checksums() {
    Map<String, OptionalInt> files = new HashMap<>();
    finished.forEach(file -> files.put(file.name(), OptionalInt.of(FinishedFile.CHECKSUM)));
    if (open != null && open.prefix().bytes() > 0) {
      files.put(open.name(), OptionalInt.of(open.prefix().checksum()));
    }
    return files;
  }

  List<FinishedFile> finished() {
    return finished;
  }

  /** Null until the record's files have begun. */
  @Nullable OpenPart open() {
    return open;
  }
}
