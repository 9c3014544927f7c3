package io.tidemark.store.os;

import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;

/** Folders with all that they hold. */
public final class Trees {
  private Trees() {}

  /** Unlike {@link Files#exists}, it throws if it cannot tell. */
  public static boolean exists(Path path) throws IOException {
    try {
      path.getFileSystem().provider().checkAccess(path);
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** What a folder holds, which is nothing if there is no such folder. */
  public static List<Path> list(Path folder) throws IOException {
    try {
      return MoreFiles.listFiles(folder);
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  /** Deletes a file or a whole folder, if it exists. */
  public static void delete(Path path) throws IOException {
    if (exists(path)) {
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
