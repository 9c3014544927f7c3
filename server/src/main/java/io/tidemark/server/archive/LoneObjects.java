package io.tidemark.server.archive;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Gives a second copy to each object that has only one: those of earlier releases, and those that
 * have lost the other. It finds them by their names, and reads no other.
 *
 * @param archive one that mends what it reads
 * @param pace is given each object's size, and may wait
 */
record LoneObjects(Archive archive, IntConsumer pace, Consumer<IOException> onDamage) {
  /** Goes through the whole archive once, which may take days. */
  void copyAll() throws IOException {
    List<String> parents = new ArrayList<>(List.of(archive.cluster() + "/"));
    archive.incarnations().reversed().forEach(each -> parents.add(archive.in(each).root()));
    for (String parent : parents) {
      for (String kind : archive.store().folders(parent)) {
        String folder = parent + kind + "/";
        if (!parents.contains(folder)) {
          archive.forEachPage(folder, page -> copy(archive.store().lackingACopy(folder, page)));
        }
      }
    }
  }

  private void copy(List<String> names) throws IOException {
    for (String name : names) {
      try {
        pace.accept(archive.get(name).length);
      } catch (DamagedObjectException e) {
        onDamage.accept(e);
      } catch (NoSuchFileException _) {
        // The retention has deleted it.
      }
    }
  }
}
