package io.tidemark.store.os;

import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Folders with all that they hold. */
public final class Trees {
  private Trees() {}

  /** Deletes a file or a whole folder, if it exists. */
  public static void delete(Path path) throws IOException {
    if (Files.exists(path)) {
      MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  /** The size of all files under a path, less any that go meanwhile. */
  public static long bytesOf(Path path) {
    return Streams.stream(com.google.common.io.Files.fileTraverser().breadthFirst(path.toFile()))
        .filter(File::isFile)
        .mapToLong(File::length)
        .sum();
  }
}
