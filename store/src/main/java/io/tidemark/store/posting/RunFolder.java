package io.tidemark.store.posting;

import io.tidemark.store.engine.View;
import io.tidemark.store.os.Trees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds out which of the files that an earlier process left can still be used. */
final class RunFolder {
  private static final Logger LOG = LoggerFactory.getLogger(RunFolder.class);

  private RunFolder() {}

  /**
   * Opens the files that cover the state's record from its start, without a gap. It deletes all the
   * others: those of another history or indexer, the damaged, and what a merge had yet to delete.
   */
  static List<RunFile> openSound(Path folder, int indexerVersion, View state, long retiredSeqno)
      throws IOException {
    List<RunFile> found = new ArrayList<>();
    List<RunFile> sound = new ArrayList<>();
    try {
      for (Path path : Trees.list(folder)) {
        openOrDelete(path, found);
      }
      found.sort(Comparator.comparingLong(RunFile::after).thenComparingLong(run -> -run.through()));
      for (RunFile run : found) {
        boolean continues =
            sound.isEmpty()
                ? run.after() <= retiredSeqno && run.through() > retiredSeqno
                : run.after() == sound.getLast().through();
        if (continues
            && run.trailer().indexerVersion() == indexerVersion
            && run.trailer().anchor().isIn(state)) {
          sound.add(run);
        } else {
          Files.delete(run.path());
        }
      }
      found.removeAll(sound);
      return sound;
    } finally {
      for (RunFile unused : found) {
        unused.close();
      }
    }
  }

  private static void openOrDelete(Path path, List<RunFile> found) throws IOException {
    try {
      if (path.toString().endsWith(RunFile.SUFFIX)) {
        found.add(RunFile.open(path));
        return;
      }
    } catch (IOException e) {
      LOG.warn("The index of the record is made again from {} on: {}", path, e.toString());
    }
    Files.delete(path);
  }
}
