package io.tidemark.server.archive;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Copies to the new place of an {@link ArchiveMove} the objects that it lacks or has damaged. */
final class ObjectCopier {
  /** How to find out what the new place needs. */
  enum Pass {
    /** Each object that it has is read. */
    READING,
    /** An earlier pass has found those whole, so their names are enough. */
    BY_NAME
  }

  private enum Outcome {
    COPIED,
    NOT_NEEDED,
    DAMAGED
  }

  /**
   * The only folders that are not copied. The new place gets its own claim and identity, a spare is
   * copied under the name that it stands in for, and a token is of no use afterwards.
   */
  private static final Set<String> NOT_COPIED = Set.of("key", "identity", "spare", "tokens");

  /** These vouch for other objects, and so are copied after them. */
  private static final List<String> COPIED_LAST = List.of("state", "checked", "index");

  private final Archive target;
  private final AtOnce atOnce;
  private final Consumer<String> progress;
  private final Set<String> damaged = new TreeSet<>();
  private long copied;

  ObjectCopier(Archive target, AtOnce atOnce, Consumer<String> progress) {
    this.target = target;
    this.atOnce = atOnce;
    this.progress = progress;
  }

  long copied() {
    return copied;
  }

  List<String> damaged() {
    return List.copyOf(damaged);
  }

  /** It goes by the folders that are there, so that none is forgotten. */
  void copyAll(Archive source, boolean isOwn, Pass pass) throws IOException {
    long own = source.incarnation();
    Epochs epochs = Epochs.of(ArchiveIdentity.read(source));
    List<String> shared = new ArrayList<>(foldersToCopy(source, source.cluster() + "/"));
    for (long incarnation : source.incarnations()) {
      String root = source.in(incarnation).root();
      shared.remove(root);
      if (incarnation < own || (isOwn && epochs.incarnationOf(incarnation) == own)) {
        var kept = KeptHistory.of(source.in(incarnation), target.in(incarnation));
        for (String folder : foldersToCopy(source, root)) {
          copyFolder(source, folder, pass, kept::excludes);
        }
      }
    }
    for (String folder : shared) {
      copyFolder(source, folder, pass, _ -> false);
    }
  }

  private static List<String> foldersToCopy(Archive source, String parent) throws IOException {
    return source.store().folders(parent).stream()
        .filter(kind -> !NOT_COPIED.contains(kind))
        .sorted(Comparator.comparingInt(COPIED_LAST::indexOf))
        .map(kind -> parent + kind + "/")
        .toList();
  }

  private void copyFolder(
      Archive source, String folder, Pass pass, AtOnce.Request<String, Boolean> isExcluded)
      throws IOException {
    source.forEachPage(
        folder,
        names ->
            atOnce.forEach(
                pass == Pass.BY_NAME ? target.store().lacking(folder, names) : names,
                name -> copy(source, name, isExcluded),
                this::note));
  }

  private void note(String name, Outcome outcome) {
    if (outcome == Outcome.DAMAGED) {
      damaged.add(name);
    } else {
      damaged.remove(name);
    }
    if (outcome == Outcome.COPIED) {
      progress.accept("Copied %,d objects, the last being %s".formatted(++copied, name));
    }
  }

  private Outcome copy(Archive source, String name, AtOnce.Request<String, Boolean> isExcluded)
      throws IOException {
    Archive mended = target.mending(() -> true, _ -> {});
    if (mended.hasWhole(name)) {
      return Outcome.NOT_NEEDED;
    }
    ArchiveKey.Content content;
    try {
      if (isExcluded.make(name)) {
        return Outcome.NOT_NEEDED;
      }
      content = source.contentOf(name);
    } catch (DamagedObjectException _) {
      return Outcome.DAMAGED;
    } catch (NoSuchFileException _) {
      // Unless it is still listed, the retention has deleted it.
      return source.store().lists(name) ? Outcome.DAMAGED : Outcome.NOT_NEEDED;
    }
    for (int tries = 1; ; tries++) {
      target.put(name, content);
      try {
        var _ = mended.get(name);
        return Outcome.COPIED;
      } catch (DamagedObjectException e) {
        if (tries == 3) {
          throw e;
        }
      }
    }
  }
}
