package io.tidemark.store.engine.rocks.files;

import com.google.common.io.MoreFiles;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.StateFile;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.DataFiles;
import io.tidemark.store.engine.rocks.db.EngineFailures;
import io.tidemark.store.engine.rocks.db.MetaKey;
import io.tidemark.store.engine.rocks.db.Platform;
import io.tidemark.store.engine.rocks.db.RecordSource;
import io.tidemark.store.engine.rocks.db.StateHeader;
import io.tidemark.store.engine.rocks.db.Tuning;
import io.tidemark.store.engine.rocks.recordfile.FileList;
import io.tidemark.store.engine.rocks.values.ValueList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Predicate;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.DBOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** Looks into a database that nobody has open, and changes nothing. */
public final class Checkpoints {
  static {
    Platform.prepare();
  }

  private record Contents(StateHeader head, Map<String, OptionalInt> files) {}

  private Checkpoints() {}

  /** Opens it with the engine's own settings, so it fails wherever the engine's opening would. */
  public static StateHeader headOf(Path folder) {
    return open(folder).head;
  }

  /** Reads every data file, and throws {@code DAMAGED} unless all are as they were written. */
  public static StateHeader verify(Path folder) {
    return verifyAllBut(folder, _ -> false);
  }

  /** The same, without reading some of the files. */
  public static StateHeader verifyAllBut(Path folder, Predicate<Path> isLeftOut) {
    ManifestFile.verifyFinished(folder);
    Contents contents = open(folder);
    contents.files.forEach(
        (name, sum) -> {
          if (!isLeftOut.test(folder.resolve(name))) {
            DataFiles.check(folder.resolve(name), sum, _ -> {});
          }
        });
    return contents.head;
  }

  /**
   * Every file, by name. Only those that have no recorded checksum are read. Data files among them
   * are checked first, or the checksum would vouch for their damage.
   */
  public static List<StateFile> filesOf(Path folder) {
    ManifestFile.verifyFinished(folder);
    Map<String, OptionalInt> recorded = open(folder).files;
    List<StateFile> files = new ArrayList<>();
    try {
      for (Path file : MoreFiles.listFiles(folder).stream().sorted().toList()) {
        String name = file.getFileName().toString();
        OptionalInt sum = recorded.getOrDefault(name, OptionalInt.empty());
        if (sum.isEmpty() && recorded.containsKey(name)) {
          DataFiles.check(file, sum, _ -> {});
        }
        int crc = sum.isPresent() ? sum.getAsInt() : DataFiles.checksum(file, _ -> {});
        files.add(new StateFile(name, Files.size(file), crc));
      }
    } catch (IOException e) {
      throw EngineFailures.ofReading(e, folder);
    }
    return files;
  }

  /** Scans {@link Column#META}, forwards. */
  private static RecordSource metaOf(RocksDB rocks, Path folder) {
    return (_, range, _, visitor) -> {
      try (RocksIterator records = rocks.newIterator()) {
        records.seek(range.from());
        while (records.isValid()
            && range.compare(records.key(), range.to()) < 0
            && visitor.visit(records.key(), records.value())) {
          records.next();
        }
        records.status();
      } catch (RocksDBException e) {
        throw EngineFailures.of(e, folder);
      }
    };
  }

  private static Contents open(Path folder) {
    try (Tuning tuning = new Tuning(EngineOptions.LEAST_MEMORY_BYTES);
        Options plain = new Options()) {
      List<byte[]> names = RocksDB.listColumnFamilies(plain, folder.toString());
      if (names.isEmpty()) {
        throw new EngineException(EngineException.Kind.DAMAGED, folder + " holds no state", null);
      }
      // A checkpoint of an earlier release has fewer columns, and one of a later release more.
      List<ColumnFamilyDescriptor> wanted =
          Column.stored().stream()
              .filter(
                  column ->
                      names.stream().anyMatch(name -> Arrays.equals(name, column.storedName())))
              .map(column -> new ColumnFamilyDescriptor(column.storedName(), tuning.column(column)))
              .toList();
      List<ColumnFamilyHandle> columns = new ArrayList<>();
      DBOptions options = tuning.database(false);
      try (RocksDB rocks = RocksDB.openReadOnly(options, folder.toString(), wanted, columns)) {
        if (rocks.getLatestSequenceNumber()
            < ReachFile.ifSound(folder).map(ReachFile::sequence).orElse(0L)) {
          throw GuardedOpening.endsTooEarly(folder);
        }
        StateHeader head = StateHeader.decode(rocks.get(MetaKey.HEAD.key()));
        Map<String, OptionalInt> files = DataFiles.recorded(rocks, columns);
        files.putAll(FileList.read(metaOf(rocks, folder)).checksums());
        files.putAll(ValueList.read(metaOf(rocks, folder)).checksums());
        return new Contents(head, files);
      }
    } catch (RocksDBException e) {
      throw EngineFailures.of(e, folder);
    }
  }
}
