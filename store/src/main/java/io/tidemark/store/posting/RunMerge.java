package io.tidemark.store.posting;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges neighbouring files into one, a slice at a time. A sum costs a look into each file that
 * follows its mark, so their number must grow far more slowly than the record does.
 */
final class RunMerge implements AutoCloseable {
  /** This many files that have been merged equally often become one. */
  static final int WIDTH = Integer.SIZE;

  private static final long MOST_BYTES = 16L << 30;
  private static final int PAGES_IN_READ = 16;
  private static final int GROUPS_IN_SLICE = 2048;
  private static final long ENDED = Long.MAX_VALUE;

  private final List<RunFile> inputs;
  private final RunWriter out;
  private final RunCursor[] cursors;

  /** The hash of each cursor's group, or {@link #ENDED}. */
  private final long[] hashes;

  /** A bit for each cursor that may still be on the key that is being written. */
  private int due;

  private RunMerge(List<RunFile> inputs, Path folder) throws IOException {
    this.inputs = inputs;
    cursors = new RunCursor[inputs.size()];
    hashes = new long[inputs.size()];
    for (int i = 0; i < cursors.length; i++) {
      cursors[i] = new RunCursor(inputs.get(i), 0, PAGES_IN_READ);
      advance(i);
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
    for (int i = 0; i < GROUPS_IN_SLICE; i++) {
      boolean isNewKey = due == 0;
      if (isNewKey && !beginLeastKey()) {
        return out.finish();
      }
      int oldest = Integer.numberOfTrailingZeros(due);
      long hash = hashes[oldest];
      boolean hasKey = isNewKey || cursors[oldest].hasKeyOf(out);
      if (hasKey) {
        cursors[oldest].copyPostingsTo(out);
        advance(oldest);
      }
      if (!hasKey || hashes[oldest] != hash) {
        due &= due - 1;
      }
    }
    return null;
  }

  /** Begins the next key, with the oldest cursor that has it as the first that is due. */
  private boolean beginLeastKey() {
    long hash = ENDED;
    for (long each : hashes) {
      hash = Math.min(hash, each);
    }
    if (hash == ENDED) {
      return false;
    }
    int tied = 0;
    for (int i = 0; i < hashes.length; i++) {
      tied |= (hashes[i] == hash ? 1 : 0) << i;
    }
    int least = Integer.numberOfTrailingZeros(tied);
    for (int others = tied & (tied - 1); others != 0; others &= others - 1) {
      int other = Integer.numberOfTrailingZeros(others);
      least = cursors[other].compareKey(cursors[least]) < 0 ? other : least;
    }
    cursors[least].beginKeyIn(out);
    due = tied & (-1 << least);
    return true;
  }

  private void advance(int cursor) {
    hashes[cursor] = cursors[cursor].nextGroup() ? cursors[cursor].hash() : ENDED;
  }

  @Override
  public void close() throws IOException {
    out.close();
  }
}
