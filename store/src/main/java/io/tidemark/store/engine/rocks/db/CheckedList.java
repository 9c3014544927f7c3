package io.tidemark.store.engine.rocks.db;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.tidemark.store.os.Trees;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The last list of a database's files in which every file of values had been read back. RocksDB
 * only appends to its list, so a length describes an earlier one. That file has a second link,
 * since RocksDB deletes it when it begins another.
 *
 * <p>The record is overwritten in place, so that it needs no room on a full disk.
 *
 * @param number that of the {@code MANIFEST}
 * @param valueFiles a hash of the names of its files of values
 */
public record CheckedList(long number, long bytes, long valueFiles) {
  private static final String NAME = "checked";
  private static final String MANIFEST = "MANIFEST-";
  private static final int BODY_BYTES = 3 * Long.BYTES;

  static CheckedList of(List<String> files, long bytes) {
    String list = files.stream().filter(name -> name.startsWith(MANIFEST)).findAny().orElseThrow();
    return new CheckedList(Long.parseLong(list.substring(MANIFEST.length())), bytes, hashOf(files));
  }

  /** Empty after a clean stop, in a checkpoint, or if the record is damaged. */
  public static Optional<CheckedList> in(Path folder) throws IOException {
    if (!Trees.exists(folder.resolve(NAME))) {
      return Optional.empty();
    }
    return SmallRecord.read(folder.resolve(NAME), BODY_BYTES)
        .map(in -> new CheckedList(in.getLong(), in.getLong(), in.getLong()));
  }

  /** Whether a database has just the files of values that were checked. */
  public boolean vouchesFor(Database database) {
    return hashOf(database.files().keySet()) == valueFiles;
  }

  /** Makes it the list that the next opening reads. It replaces files, and changes none. */
  public void reinstate(Path folder) throws IOException {
    String name = fileName();
    replace(folder.resolve(name), MoreFiles.asByteSource(linkIn(folder)).slice(0, bytes).read());
    replace(folder.resolve("CURRENT"), (name + "\n").getBytes(UTF_8));
  }

  /** Records it durably, in the place of the one before. */
  void write(Path folder, @Nullable CheckedList before) throws IOException {
    boolean isAnotherFile = before == null || before.number != number;
    if (isAnotherFile) {
      Files.deleteIfExists(linkIn(folder));
      Files.createLink(linkIn(folder), folder.resolve(fileName()));
      try (var names = FileChannel.open(folder)) {
        names.force(true);
      }
    }
    SmallRecord.write(folder.resolve(NAME), number, bytes, valueFiles);
    if (isAnotherFile) {
      for (Path file : Trees.list(folder)) {
        if (file.getFileName().toString().startsWith(NAME + "-") && !file.equals(linkIn(folder))) {
          Files.delete(file);
        }
      }
    }
  }

  void delete(Path folder) throws IOException {
    Files.deleteIfExists(folder.resolve(NAME));
    Files.deleteIfExists(linkIn(folder));
  }

  private String fileName() {
    return String.format(Locale.ROOT, "%s%06d", MANIFEST, number);
  }

  private Path linkIn(Path folder) {
    return folder.resolve(NAME + "-" + number);
  }

  private static void replace(Path file, byte[] content) throws IOException {
    Files.deleteIfExists(file);
    Files.write(file, content, StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
  }

  private static long hashOf(Collection<String> files) {
    Hasher hash = Hashing.sha256().newHasher();
    files.stream().filter(BlobFiles::isOne).sorted().forEach(hash::putUnencodedChars);
    return hash.hash().asLong();
  }
}
