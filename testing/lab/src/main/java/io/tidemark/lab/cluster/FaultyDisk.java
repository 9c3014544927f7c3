package io.tidemark.lab.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;

/**
 * Makes one node's disk slow, small, full or unreadable, without root and without the node's help:
 * a small C library, preloaded into its process, stands between it and the system calls that read,
 * write and sync. The same library can step the node's wall clock.
 */
public final class FaultyDisk {
  private static final int EIO = 5;
  private static final int ENOSPC = 28;
  private static final int EDQUOT = 122;
  private static final int PATH_PART_BYTES = 64;
  private static final int OPEN_ERROR_OFFSET = 4 * Integer.BYTES;
  private static final int BAD_WRITE_OFFSET = 5 * Integer.BYTES;
  private static final int CLOCK_STEP_OFFSET = 6 * Integer.BYTES + PATH_PART_BYTES;
  private static final int FOLDER_ERROR_OFFSET = CLOCK_STEP_OFFSET + Integer.BYTES;

  private final Path library;
  private final Path data;
  private final Path switchFile;

  FaultyDisk(Path library, Path data) throws IOException {
    this.library = library;
    this.data = data.resolveSibling("").toRealPath().resolve(data.getFileName());
    switchFile = data.resolveSibling("disk.switch");
    mend();
  }

  /** The disk of any process that has its {@link #environment}. Its files lie beside the folder. */
  public static FaultyDisk under(Path folder) throws IOException {
    return new FaultyDisk(compile(folder.resolveSibling("")), folder);
  }

  /** Whether this machine has the C compiler that building the library takes. */
  public static boolean isAvailable() {
    try {
      return new ProcessBuilder("cc", "-dumpversion").start().onExit().join().exitValue() == 0;
    } catch (IOException e) {
      return false;
    }
  }

  /** Builds the library in {@code folder}. */
  static Path compile(Path folder) throws IOException {
    Path library = folder.resolve("faulty-disk.so");
    Process compiler =
        new ProcessBuilder(
                "cc", "-shared", "-fPIC", "-O2", "-x", "c", "-", "-ldl", "-o", library.toString())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    try (InputStream source = FaultyDisk.class.getResourceAsStream("faulty-disk.c");
        OutputStream input = compiler.getOutputStream()) {
      Objects.requireNonNull(source).transferTo(input);
    }
    if (compiler.onExit().join().exitValue() != 0) {
      throw new IOException("cc could not build " + library);
    }
    return library;
  }

  /** Adds this much to every sync. */
  public void slow(Duration delay) throws IOException {
    set(Math.toIntExact(delay.toMillis()), 0, 0, 0, "");
  }

  /** Fails every write that would make a file grow. */
  public void fill() throws IOException {
    fillFor("");
  }

  /** Likewise, for the files that have this in their paths. */
  public void fillFor(String pathPart) throws IOException {
    set(0, ENOSPC, 0, 0, pathPart);
  }

  /** Finds no room for the name of such a file: the sync of its folder fails after its own. */
  public void fillForNamesOf(String pathPart) throws IOException {
    set(0, 0, 0, 0, pathPart);
    setField(FOLDER_ERROR_OFFSET, ENOSPC);
  }

  /** Fails the same writes as a quota does, while the disk shows room. */
  public void exhaustQuota() throws IOException {
    set(0, EDQUOT, 0, 0, "");
  }

  /**
   * Fails every read at an offset, as a bad sector does, in files that have this in their paths.
   */
  public void makeUnreadable(String pathPart) throws IOException {
    set(0, 0, EIO, 0, pathPart);
  }

  /** Fails every opening of such files, as a bad sector that holds their inodes does. */
  public void makeUnopenable(String pathPart) throws IOException {
    set(0, 0, 0, 0, pathPart);
    setField(OPEN_ERROR_OFFSET, EIO);
  }

  /** Stores one bit of the next such file wrongly. It does so once in the life of a process. */
  public void spoilNext(String pathPart, boolean onlyOfACompaction) throws IOException {
    set(0, 0, 0, 0, pathPart);
    setField(BAD_WRITE_OFFSET, onlyOfACompaction ? 2 : 1);
  }

  /** Lets the data folder's files take this much in all. */
  public void shrinkTo(int mebibytes) throws IOException {
    set(0, 0, 0, mebibytes, "");
  }

  /** Sets the node's wall clock forward, until the next change of the disk or {@link #mend}. */
  public void stepClock(Duration step) throws IOException {
    setField(CLOCK_STEP_OFFSET, Math.toIntExact(step.toSeconds()));
  }

  private void setField(int offset, int value) throws IOException {
    var state = ByteBuffer.wrap(Files.readAllBytes(switchFile)).order(ByteOrder.nativeOrder());
    state.putInt(offset, value);
    Files.write(switchFile, state.array(), StandardOpenOption.WRITE);
  }

  /** Ends any fault. */
  public void mend() throws IOException {
    set(0, 0, 0, 0, "");
  }

  public Map<String, String> environment() {
    return Map.of(
        "LD_PRELOAD", library.toString(),
        "FAULTY_DISK_SWITCH", switchFile.toString(),
        "FAULTY_DISK_FOLDER", data.toString());
  }

  private void set(int syncDelayMillis, int writeError, int readError, int capacityMib, String only)
      throws IOException {
    var state =
        ByteBuffer.allocate(8 * Integer.BYTES + PATH_PART_BYTES).order(ByteOrder.nativeOrder());
    state.putInt(syncDelayMillis).putInt(writeError).putInt(readError).putInt(capacityMib);
    state.putInt(0).putInt(0).put(only.getBytes(UTF_8)).put((byte) 0);
    // Never truncated, because the node has it mapped.
    Files.write(switchFile, state.array(), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
  }
}
