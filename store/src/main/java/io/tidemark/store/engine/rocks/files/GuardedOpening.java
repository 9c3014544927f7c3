package io.tidemark.store.engine.rocks.files;

import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.db.EngineFailures;
import io.tidemark.store.os.Trees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Opens a database so that the opening can be taken back. RocksDB takes a wrong length in its list
 * of files for a torn write, opens an earlier list, and deletes the files that this lacks. So they
 * have second links until what it has opened has been compared with the {@link ReachFile}.
 *
 * <p>The links count only while {@code CURRENT} is among them. Their folder is named after the
 * reach, so that it is not believed once an earlier release has gone on without it.
 */
public final class GuardedOpening {
  private static final String PREFIX = "opening-";
  private static final String CURRENT = "CURRENT";
  private static final Pattern LISTED = Pattern.compile("\\d+\\.(sst|blob)|MANIFEST-\\d+");

  /** The first reading may have been wrong, and the disk sound. */
  private static final int TRIES = 2;

  private final Path folder;
  private final Path links;

  private GuardedOpening(Path folder, ReachFile reached) {
    this.folder = folder;
    this.links = folder.resolve(PREFIX + reached.sequence());
  }

  /** Throws {@code DAMAGED}, and leaves the files as they were, if their list is too old. */
  public static Database open(Path folder, Supplier<Database> opener) {
    ReachFile reached = ReachFile.ifSound(folder).orElse(null);
    if (reached == null) {
      return opener.get();
    }
    var guard = new GuardedOpening(folder, reached);
    try {
      guard.takeBack();
      for (int tries = 0; tries < TRIES; tries++) {
        Database database = guard.tryOpen(opener, reached.sequence());
        if (database != null) {
          return database;
        }
      }
    } catch (IOException e) {
      throw EngineFailures.ofReading(e, folder);
    }
    throw new EngineException(
        EngineException.Kind.DAMAGED, "the list of files in " + folder + " ends too early", null);
  }

  private @Nullable Database tryOpen(Supplier<Database> opener, long sequence) throws IOException {
    linkAll(folder, Files.createDirectory(links));
    StateFolder.sync(folder);
    Database database = null;
    boolean stands = false;
    try {
      database = opener.get();
      if (database.call(db -> db.getLatestSequenceNumber()) >= sequence) {
        dropLinks();
        stands = true;
      }
    } finally {
      if (!stands) {
        if (database != null) {
          database.close();
        }
        takeBack();
      }
    }
    return stands ? database : null;
  }

  /** Undoes an opening that has not been approved. A crash in the middle does no harm. */
  private void takeBack() throws IOException {
    if (Trees.exists(links.resolve(CURRENT))) {
      for (Path file : listedIn(folder)) {
        Files.deleteIfExists(file);
      }
      Path current = folder.resolve(CURRENT + ".back");
      Files.deleteIfExists(current);
      linkListed(links, folder);
      Files.move(
          Files.createLink(current, links.resolve(CURRENT)),
          folder.resolve(CURRENT),
          StandardCopyOption.ATOMIC_MOVE);
      Files.deleteIfExists(current); // Renaming does nothing if both names are of one file.
      StateFolder.sync(folder);
    }
    dropLinks();
  }

  private void dropLinks() throws IOException {
    for (Path each : Trees.list(folder)) {
      if (each.getFileName().toString().startsWith(PREFIX)) {
        Files.deleteIfExists(each.resolve(CURRENT));
        StateFolder.sync(each);
        Trees.delete(each);
      }
    }
  }

  private static void linkAll(Path from, Path to) throws IOException {
    linkListed(from, to);
    Files.createLink(to.resolve(CURRENT), from.resolve(CURRENT));
    StateFolder.sync(to);
  }

  private static void linkListed(Path from, Path to) throws IOException {
    for (Path file : listedIn(from)) {
      Files.createLink(to.resolve(file.getFileName()), file);
    }
    StateFolder.sync(to);
  }

  private static List<Path> listedIn(Path folder) throws IOException {
    return Trees.list(folder).stream()
        .filter(file -> LISTED.matcher(file.getFileName().toString()).matches())
        .toList();
  }
}
