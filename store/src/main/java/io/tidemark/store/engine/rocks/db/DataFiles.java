package io.tidemark.store.engine.rocks.db;

import com.google.common.primitives.Ints;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.EngineOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.SstFileReader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * RocksDB's table and blob files, which never change, and their checks. Each file has a checksum of
 * all its bytes, unless release 0.1.0 wrote it.
 *
 * <p>RocksDB computes that checksum for an ingested table by reading the file back, so it would
 * vouch for whatever the disk had stored. Only the checksums of a table's blocks are computed from
 * memory, and so every check of a table includes them.
 */
public final class DataFiles {
  private static final Logger LOG = LoggerFactory.getLogger(DataFiles.class);

  /** The Java binding lists table files only, so blob files are read from a description. */
  private static final Pattern BLOB_FILE =
      Pattern.compile("blob_file_number: (\\d+) .*?checksum_value: (\\p{XDigit}*)");

  private static final int READ_BYTES = 1 << 20;

  private static final int WRITE_TRIES = 3;
  private static final String BADLY_STORED = "the disk did not store what it was given: ";

  private DataFiles() {}

  /** The name of each file in use, with the checksum that it was written with. */
  public static Map<String, OptionalInt> recorded(
      RocksDB rocks, Collection<ColumnFamilyHandle> columns) throws RocksDBException {
    Map<String, OptionalInt> files = recordedBlobs(rocks, columns);
    for (LiveFileMetaData file : rocks.getLiveFilesMetaData()) {
      files.put(nameOf(file), decode(file.fileChecksum()));
    }
    return files;
  }

  static Map<String, OptionalInt> recordedBlobs(
      RocksDB rocks, Collection<ColumnFamilyHandle> columns) throws RocksDBException {
    Map<String, OptionalInt> files = new TreeMap<>();
    for (ColumnFamilyHandle column : columns) {
      if (rocks.getLongProperty(column, "rocksdb.num-blob-files") > 0) {
        for (var blob = BLOB_FILE.matcher(rocks.getProperty(column, "rocksdb.sstables"));
            blob.find(); ) {
          files.put(
              String.format(Locale.ROOT, "%06d.blob", Long.parseLong(blob.group(1))),
              decode(HexFormat.of().parseHex(blob.group(2))));
        }
      }
    }
    return files;
  }

  public static String nameOf(SstFileMetaData file) {
    return nameOf(file.fileName());
  }

  static String nameOf(String path) {
    return path.substring(path.lastIndexOf('/') + 1);
  }

  /**
   * Reads a file, and throws {@code DAMAGED} unless it is as it was written.
   *
   * @param progress is told of the bytes read, and may wait or throw
   */
  public static void check(Path file, OptionalInt recorded, LongConsumer progress) {
    try {
      if (recorded.isEmpty()) {
        checkBlocks(file);
        progress.accept(Files.size(file));
      } else if (checksum(file, progress) != recorded.getAsInt()) {
        throw new EngineException(
            EngineException.Kind.DAMAGED, file + " does not match its checksum", null);
      } else if (file.toString().endsWith(".sst")) {
        checkBlocks(file);
      }
    } catch (IOException e) {
      throw EngineFailures.ofReading(e, file);
    }
  }

  /** Whether a file can be read, and passes its {@link #check}. */
  public static boolean isSound(Path file, OptionalInt recorded) {
    try {
      check(file, recorded, _ -> {});
      return true;
    } catch (EngineException _) {
      return false;
    }
  }

  /** Runs a writer of tables again, as long as it fails a {@link #checkJustWritten}. */
  public static void writeUntilSound(Runnable write) {
    for (int tries = 1; ; tries++) {
      try {
        write.run();
        return;
      } catch (EngineException e) {
        if (tries == WRITE_TRIES || !isBadlyStored(e)) {
          throw e;
        }
        LOG.error("A table is written again, as {}", e.getMessage());
      }
    }
  }

  /**
   * Throws {@code FAILED} unless the disk has stored a new table rightly. The state does not have
   * the table yet, so neither the failure nor its cause may say that the state is damaged.
   */
  public static void checkJustWritten(Path table) {
    try {
      checkBlocks(table);
    } catch (EngineException e) {
      throw badlyStored(e);
    }
  }

  /** The same for any other file, whose checksum was computed from memory. */
  public static void checkJustWritten(Path file, int checksum) {
    try {
      check(file, OptionalInt.of(checksum), _ -> {});
    } catch (EngineException e) {
      throw badlyStored(e);
    }
  }

  /** Whether a new file was stored wrongly, and was refused before the state came to need it. */
  public static boolean isBadlyStored(EngineException failure) {
    return String.valueOf(failure.getMessage()).startsWith(BADLY_STORED);
  }

  static EngineException badlyStored(EngineException found) {
    return new EngineException(
        EngineException.Kind.FAILED, BADLY_STORED + found.getMessage(), null);
  }

  /** Whether the damage is in a table that RocksDB does not use, as it failed its first reading. */
  static boolean isInUnusedTable(EngineException damage, RocksDB rocks) {
    String name = Damage.fileOf(damage);
    return name.endsWith(".sst")
        && rocks.getLiveFilesMetaData().stream().noneMatch(file -> nameOf(file).equals(name));
  }

  public static int checksum(Path file, LongConsumer progress) throws IOException {
    CRC32C crc = new CRC32C();
    try (FileChannel in = FileChannel.open(file)) {
      ByteBuffer buffer = ByteBuffer.allocate(READ_BYTES);
      while (in.read(buffer.clear()) > 0) {
        crc.update(buffer.flip());
        progress.accept(buffer.limit());
      }
    }
    return (int) crc.getValue();
  }

  private static void checkBlocks(Path file) {
    if (BlobFiles.isOne(file.toString())) {
      BlobFiles.verify(file);
      return;
    }
    // Under these options, opening reads each part of a filter, which the check itself passes over.
    try (Tuning tuning = new Tuning(EngineOptions.LEAST_MEMORY_BYTES);
        SstFileReader table = new SstFileReader(tuning.file(Column.LARGE))) {
      table.open(file.toString());
      table.verifyChecksum();
    } catch (RocksDBException e) {
      throw EngineFailures.of(e, file);
    }
  }

  static OptionalInt decode(byte @Nullable [] checksum) {
    return checksum == null || checksum.length != Integer.BYTES
        ? OptionalInt.empty()
        : OptionalInt.of(Ints.fromByteArray(checksum));
  }
}
