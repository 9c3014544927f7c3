package io.tidemark.lab.drill;

import io.tidemark.lab.cluster.LocalCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** What can happen to a stopped node's data folder. It knows the folders, but no file's format. */
enum Damage {
  /** Nothing is left. */
  EMPTY,
  /** It is put back from a copy that {@link #backUp} made. */
  RESTORED,
  /** The newest log file has lost its end, synced or not. */
  TORN,
  /**
   * One bit is wrong in the newest log file, and one each in the store's largest table and file of
   * the record.
   */
  FLIPPED;

  /** Smaller files of the log hold no entries. */
  private static final long LEAST_SEGMENT_BYTES = 64 << 10;

  static void backUp(Path data) throws IOException {
    LocalCluster.delete(backupOf(data));
    try (Stream<Path> paths = Files.walk(data)) {
      for (Path path : paths.toList()) {
        Files.copy(path, backupOf(data).resolve(data.relativize(path)));
      }
    }
  }

  void applyTo(Path data, RandomGenerator random) throws IOException {
    switch (this) {
      case EMPTY -> LocalCluster.delete(data);
      case RESTORED -> {
        LocalCluster.delete(data);
        Files.move(backupOf(data), data);
      }
      case TORN -> spoil(newestSegment(data), random, true);
      case FLIPPED -> {
        spoil(newestSegment(data), random, false);
        for (String kind : List.of(".*\\.sst", "record-\\d.*")) {
          Optional<File> largest =
              files(data.resolve("engine"))
                  .filter(file -> file.getName().matches(kind) && file.length() > 0)
                  .max(Comparator.comparingLong(File::length));
          if (largest.isPresent()) {
            spoil(largest.get().toPath(), random, false);
          }
        }
      }
    }
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Zeroes a file from some point in the second half of what was written, or flips a bit there. */
  private static void spoil(Path file, RandomGenerator random, boolean zeroTheRest)
      throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int end = bytes.length;
    while (end > 1 && bytes[end - 1] == 0) {
      end--;
    }
    int at = random.nextInt(end / 2, end);
    if (zeroTheRest) {
      Arrays.fill(bytes, at, end, (byte) 0);
    } else {
      bytes[at] = (byte) (bytes[at] ^ 1 << random.nextInt(Byte.SIZE));
    }
    Files.write(file, bytes, StandardOpenOption.WRITE);
  }

  private static Path newestSegment(Path data) throws IOException {
    return files(data.resolve("log"))
        .filter(file -> !file.getName().startsWith("hashes-"))
        .filter(file -> file.length() >= LEAST_SEGMENT_BYTES)
        .max(Comparator.comparingLong(File::lastModified))
        .orElseThrow(() -> new IOException("no log to damage in " + data))
        .toPath();
  }

  private static Stream<File> files(Path folder) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths.map(Path::toFile).filter(File::isFile).toList().stream();
    }
  }

  private static Path backupOf(Path data) {
    return data.resolveSibling("backup");
  }
}
