package io.tidemark.store.engine.rocks.flush;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.rocks.db.AtomicWrites;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.DataFiles;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.db.EngineFailures;
import io.tidemark.store.engine.rocks.db.MetaKey;
import io.tidemark.store.engine.rocks.files.StateFolder;
import io.tidemark.store.engine.rocks.files.TableSpans;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The table files of one flush, on their way into RocksDB, which ingests one column at a time.
 *
 * <p>Invariant: the files are durable before the record that names them, which is flushed with the
 * position, and they stay until a later flush has replaced that record. So a start after a crash
 * ingests them all again. That does no harm, because RocksDB holds nothing newer.
 *
 * @param columns that of each file. Release 0.2.0 knows only one file for a column
 */
public record StagedFiles(long number, List<Column> columns) {
  private static final String PREFIX = "staged-";

  /** It includes the tables of a merge that a crash of release 0.5.0 has broken off. */
  private static final Pattern NAME = Pattern.compile(PREFIX + "\\d+-\\w+|merged-\\d+");

  /** Finishes the last flush, and returns its number. */
  public static long recover(Database database) {
    byte[] record = database.live().get(Column.META, MetaKey.STAGED_FILES.key());
    StagedFiles last = record == null ? new StagedFiles(0, List.of()) : decode(record);
    last.deleteOthers(database.folder());
    // Ingesting gives a file a new checksum, of whatever it holds by now.
    for (Path file : last.paths(database.folder())) {
      DataFiles.check(file, OptionalInt.empty(), _ -> {});
    }
    last.ingest(database);
    return last.number;
  }

  /**
   * Has a writer write and sync its files, and deletes them if it fails. It asks the function for
   * the path of each column's.
   */
  static StagedFiles write(
      Database database, long number, Consumer<Function<Column, Path>> writer) {
    List<Column> columns = new ArrayList<>();
    StagedFiles files = new StagedFiles(number, columns);
    try {
      writer.accept(
          column -> {
            synchronized (columns) {
              columns.add(column);
              return files.paths(database.folder()).getLast();
            }
          });
      StateFolder.sync(database.folder());
      return files;
    } catch (IOException e) {
      throw EngineFailures.of(e, database.folder());
    } catch (EngineException e) {
      // A full disk gets its space back.
      files.paths(database.folder()).forEach(file -> file.toFile().delete());
      throw e;
    }
  }

  void put(AtomicWrites writes) {
    ByteWriter out = new ByteWriter(16).putNumber(number).putNumber(columns.size());
    columns.forEach(column -> out.putSized(column.storedName(), 0, column.storedName().length));
    writes.put(Column.META, MetaKey.STAGED_FILES.key(), out);
  }

  /**
   * Hands the files to RocksDB, and writes that none is left. That is durable only with the next
   * flush, checkpoint or close.
   */
  void ingest(Database database) {
    Path link = database.folder().resolve(PREFIX + "link");
    for (int file = 0; file < columns.size(); file++) {
      try {
        // RocksDB takes away the name that it is given.
        Files.deleteIfExists(link);
        Files.createLink(link, paths(database.folder()).get(file));
      } catch (IOException e) {
        throw EngineFailures.of(e, database.folder());
      }
      database.ingest(columns.get(file), List.of(link));
    }
    if (!columns.isEmpty()) {
      database.write(
          writes -> {
            new StagedFiles(number, List.of()).put(writes);
            TableSpans.mark(database, number, writes);
          });
    }
  }

  /** Deletes the files of all other flushes, finished or not. */
  void deleteOthers(Path folder) {
    List<Path> kept = paths(folder);
    try {
      for (Path file : MoreFiles.listFiles(folder)) {
        if (NAME.matcher(file.getFileName().toString()).matches() && !kept.contains(file)) {
          Files.delete(file);
        }
      }
    } catch (IOException e) {
      throw EngineFailures.of(e, folder);
    }
  }

  private List<Path> paths(Path folder) {
    List<Path> paths = new ArrayList<>();
    for (Column column : columns) {
      int earlier = Collections.frequency(columns.subList(0, paths.size()), column);
      paths.add(folder.resolve(nameOf(number, column) + (earlier == 0 ? "" : earlier)));
    }
    return paths;
  }

  static String nameOf(long number, Column column) {
    return PREFIX + number + "-" + new String(column.storedName(), UTF_8);
  }

  private static StagedFiles decode(byte[] record) {
    ByteReader in = new ByteReader(record);
    long number = in.getNumber();
    int count = in.getLength();
    return new StagedFiles(
        number,
        Stream.generate(() -> Column.named(in.getBytes(in.getLength()))).limit(count).toList());
  }
}
