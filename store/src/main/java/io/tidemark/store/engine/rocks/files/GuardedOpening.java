package io.tidemark.store.engine.rocks.files;

import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.rocks.db.CheckedList;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.db.EngineFailures;
import io.tidemark.store.os.Trees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Opens a database so that the opening can be taken back. RocksDB takes a wrong length in its list
 * of files for a torn write, opens an earlier list, and deletes the files that this lacks. So they
 * have second links until what it has opened has been compared with the {@link ReachFile}.
 *
 * <p>After a crash or a badly stored file, the newest list may have files of values that were not
 * read back. The {@link CheckedList} is then opened in its place, and the log supplies the rest.
 *
 * <p>The links count only while {@code CURRENT} is among them. Their folder is named after the
 * reach, so that it is not believed once an earlier release has gone on without it.
 */
public final class GuardedOpening {
  interface Opener {
    Database open() throws IOException;
  }

  private static final String PREFIX = "opening-";
  private static final String CURRENT = "CURRENT";
  private static final Pattern LISTED = Pattern.compile("\\d+\\.(sst|blob)|MANIFEST-\\d+");

  /** The first reading may have been wrong, and the disk sound. */
  private static final int TRIES = 2;

  private final Path folder;
  private final Path links;
  private final Consumer<Database> lastStep;

  private GuardedOpening(Path folder, ReachFile reached, Consumer<Database> lastStep) {
    this.lastStep = lastStep;
    this.folder = folder;
    this.links = folder.resolve(PREFIX + reached.sequence());
  }

  /** Undoes an opening that a crash broke off. Until then the folder may lack any of its files. */
  static void takeBackUnfinished(Path folder) {
    ReachFile reached = ReachFile.ifSound(folder).orElse(null);
    try {
      if (reached != null) {
        new GuardedOpening(folder, reached, _ -> {}).takeBack();
      }
    } catch (IOException e) {
      throw EngineFailures.ofReading(e, folder);
    }
  }

  /** Throws {@code DAMAGED}, and leaves the files as they were, if their list is too old. */
  public static Database open(Path folder, Supplier<Database> opener) {
    ReachFile reached = ReachFile.ifSound(folder).orElse(null);
    return reached == null ? opener.get() : open(folder, reached, opener::get, _ -> {});
  }

  /** The last step is made on the database that has passed, and is taken back with the opening. */
  static Database open(Path folder, ReachFile reached, Opener opener, Consumer<Database> lastStep) {
    var guard = new GuardedOpening(folder, reached, lastStep);
    try {
      guard.takeBack();
      Predicate<Database> isRecent =
          opened -> opened.call(db -> db.getLatestSequenceNumber()) >= reached.sequence();
      for (int tries = 0; tries < TRIES; tries++) {
        Database database = guard.tryChecked(opener, isRecent);
        if (database == null) {
          database = guard.tryOpen(opener, isRecent);
        }
        if (database != null) {
          return database;
        }
      }
    } catch (IOException e) {
      throw EngineFailures.ofReading(e, folder);
    }
    throw endsTooEarly(folder);
  }

  static EngineException endsTooEarly(Path folder) {
    return new EngineException(
        EngineException.Kind.DAMAGED, "the list of files in " + folder + " ends too early", null);
  }

  /** Null if there is no checked list, or if it is of no use, as when a release has ignored it. */
  private @Nullable Database tryChecked(Opener opener, Predicate<Database> isRecent)
      throws IOException {
    CheckedList checked = CheckedList.in(folder).orElse(null);
    if (checked == null) {
      return null;
    }
    Predicate<Database> isChecked = isRecent.and(checked::vouchesFor);
    Database newest = tryOpen(opener, isChecked);
    if (newest != null) {
      return newest;
    }
    try {
      return tryOpen(
          () -> {
            checked.reinstate(folder);
            return opener.open();
          },
          isChecked.and(this::hasItsFiles));
    } catch (NoSuchFileException _) {
      return null;
    } catch (EngineException e) {
      if (e.kind() != EngineException.Kind.DAMAGED || EngineFailures.mayPass(e)) {
        throw e;
      }
      return null;
    }
  }

  private boolean hasItsFiles(Database database) {
    return database.files().keySet().stream().map(folder::resolve).noneMatch(Files::notExists);
  }

  private @Nullable Database tryOpen(Opener opener, Predicate<Database> isRight)
      throws IOException {
    linkAll(folder, Files.createDirectory(links));
    StateFolder.sync(folder);
    Database database = null;
    boolean stands = false;
    try {
      database = opener.open();
      if (isRight.test(database)) {
        lastStep.accept(database);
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
