package io.tidemark.store.posting;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Merges neighbouring files into one, a slice at a time. A sum costs a look into each file that
 * follows its mark, so their number must grow far more slowly than the record does.
 */
final class RunMerge implements AutoCloseable {
  /** This many files that have been merged equally often become one. */
  static final int WIDTH = 16;

  private static final long MOST_BYTES = 16L << 30;
  private static final int PAGES_IN_READ = 16;
  private static final int GROUPS_IN_SLICE = 2048;

  private final List<RunFile> inputs;
  private final RunWriter out;
  private final PriorityQueue<RunCursor> cursors = new PriorityQueue<>(RunCursor::compareGroup);

  private RunMerge(List<RunFile> inputs, Path folder) throws IOException {
    this.inputs = inputs;
    for (RunFile input : inputs) {
      var cursor = new RunCursor(input, 0, PAGES_IN_READ);
      if (cursor.nextGroup()) {
        cursors.add(cursor);
      }
    }
    RunPages.Trailer last = inputs.getLast().trailer();
    out =
        new RunWriter(
            folder,
            new RunPages.Trailer(
                last.indexerVersion(),
                inputs.getFirst().after(),
                last.through(),
                last.merges() + 1,
                last.anchor()));
  }

  /** Begins the oldest merge that is due, and for which the disk has ample room. */
  static @Nullable RunMerge beginDue(List<RunFile> files, Path folder) throws IOException {
    for (int from = 0, to = 1; to <= files.size(); to++) {
      if (files.get(to - 1).trailer().merges() != files.get(from).trailer().merges()) {
        from = to - 1;
      }
      if (to - from == WIDTH) {
        List<RunFile> inputs = List.copyOf(files.subList(from++, to));
        long bytes = inputs.stream().mapToLong(RunFile::bytes).sum();
        if (bytes <= MOST_BYTES && folder.toFile().getUsableSpace() > 4 * bytes) {
          return new RunMerge(inputs, folder);
        }
      }
    }
    return null;
  }

  List<RunFile> inputs() {
    return inputs;
  }

  /** Does the next slice, and returns the new file once there is no more to do. */
  @Nullable RunFile step() throws IOException {
    for (int i = 0; i < GROUPS_IN_SLICE && !cursors.isEmpty(); i++) {
      RunCursor cursor = cursors.remove();
      cursor.copyGroupTo(out);
      if (cursor.nextGroup()) {
        cursors.add(cursor);
      }
    }
    return cursors.isEmpty() ? out.finish() : null;
  }

  @Override
  public void close() throws IOException {
    out.close();
  }
}
