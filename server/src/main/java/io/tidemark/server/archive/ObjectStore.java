package io.tidemark.server.archive;

import com.google.common.collect.Comparators;
import io.tidemark.log.disk.UnreadableException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Named byte arrays. Names are ASCII, with slashes between their parts. Thread-safe. */
public interface ObjectStore extends AutoCloseable {
  /** Opens {@code file:///FOLDER} or {@code s3://BUCKET/PREFIX}. Nothing is contacted yet. */
  static ObjectStore open(URI url) {
    return open(url, "");
  }

  /**
   * The same, where a file system must hold the folder {@code landmark}. An empty mount point then
   * counts as an outage, and is not filled as if it were a new store.
   */
  static ObjectStore open(URI url, String landmark) {
    return "s3".equals(url.getScheme())
        ? new S3Store(url)
        : new FolderStore(Path.of(url), landmark);
  }

  /** Makes the landmark, for an archive that is meant to be new. */
  default void create() throws IOException {}

  /**
   * Stores the whole object durably or not at all, in place of any other of that name. A store that
   * does not overwrite throws {@link RefusedException}.
   */
  void put(String name, byte[] content) throws IOException;

  /** Stores the same bytes under each name in turn, and stops at the first that fails. */
  default void putEach(List<String> names, byte[] content) throws IOException {
    for (String name : names) {
      put(name, content);
    }
  }

  /** Throws {@link NoSuchFileException} if there is none. */
  byte[] get(String name) throws IOException;

  /** Checks an object's bytes, and throws {@link DamagedObjectException} if they are not whole. */
  interface Opener<T> {
    T open(byte[] stored) throws IOException;
  }

  /** Opens an object. One that lies on a bad sector counts as damaged. */
  default <T> T read(String name, Opener<T> opener) throws IOException {
    return opener.open(getPatiently(name));
  }

  private byte[] getPatiently(String name) throws IOException {
    for (int triesLeft = 2; ; triesLeft--) {
      try {
        return get(name);
      } catch (IOException e) {
        if (!UnreadableException.isCauseOf(e)) {
          throw e;
        }
        if (triesLeft == 0) {
          throw DamagedObjectException.unreadable(name, e);
        }
      }
    }
  }

  /** The same store, where {@link #read} also replaces any bad copy of the object. */
  default ObjectStore mending(
      BooleanSupplier mayWrite,
      AtOnce.Request<String, Boolean> isGivenUp,
      Consumer<IOException> onDamage) {
    return this;
  }

  /** Those of a folder's listed names of which it has fewer copies than it should. */
  default List<String> lackingACopy(String folder, List<String> page) throws IOException {
    return List.of();
  }

  /** Some bytes from an offset within the object on. They are fewer only at its end. */
  default byte[] get(String name, int offset, int length) throws IOException {
    byte[] whole = get(name);
    return Arrays.copyOfRange(
        whole, Math.min(offset, whole.length), Math.min(offset + length, whole.length));
  }

  /**
   * The first names, in order, that sort after {@code after}.
   *
   * @param folder what they start with, which ends in a slash
   * @param limit at most 1,000
   */
  List<String> list(String folder, String after, int limit) throws IOException;

  /** Those of these sorted names that a folder does not list. */
  default List<String> lacking(String folder, List<String> names) throws IOException {
    var lacking = new TreeSet<>(names);
    String after = names.isEmpty() ? "" : names.getFirst().replaceFirst(".$", "");
    while (!lacking.isEmpty() && after.compareTo(lacking.last()) < 0) {
      List<String> present = list(folder, after, Math.min(Archive.PAGE, 16 * names.size()));
      if (present.isEmpty()) {
        break;
      }
      present.forEach(lacking::remove);
      after = present.getLast();
    }
    return List.copyOf(lacking);
  }

  default boolean lists(String name) throws IOException {
    return lacking(name.substring(0, name.lastIndexOf('/') + 1), List.of(name)).isEmpty();
  }

  /** The last parts of the names of the folders that lie directly in one and hold an object. */
  default List<String> folders(String parent) throws IOException {
    List<String> found = new ArrayList<>();
    for (List<String> next = list(parent, "", 1); !next.isEmpty(); ) {
      String name = next.getFirst().substring(parent.length());
      if (name.contains("/")) {
        found.add(name.substring(0, name.indexOf('/')));
      }
      next = list(parent, parent + Comparators.max(name, name.replaceFirst("/.*", "/~")), 1);
    }
    return found.stream().distinct().toList();
  }

  /** Does nothing if there is no such object. */
  void delete(String name) throws IOException;

  @Override
  default void close() {}
}
