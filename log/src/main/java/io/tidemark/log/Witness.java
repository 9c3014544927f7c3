package io.tidemark.log;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A note that outlives the process but not the machine, and that no restore of the data folder can
 * roll back. If it matches the disk at the next start, the disk is not an old one.
 *
 * <p>It is a mapped file in memory-backed storage, so an update makes no system call. Updates go to
 * two slots in turn: a process killed during one had not yet acted on it, and the other slot holds.
 * One thread at a time may use it.
 */
public final class Witness {
  private static final Logger LOG = LoggerFactory.getLogger(Witness.class);
  private static final FileEnvelope FORMAT = new FileEnvelope("TMWT", 1, "witness");
  private static final Set<String> MEMORY_BACKED = Set.of("tmpfs", "ramfs");
  private static final int SLOT_BYTES = 512;
  private static final int FILE_BYTES = 2 * SLOT_BYTES;

  private final ByteBuffer slots;
  private long updates;

  Witness(ByteBuffer slots) {
    this.slots = slots;
    this.updates = newest().map(ByteBuffer::getLong).orElse(0L);
  }

  /**
   * Opens this node's witness in {@code folder}. If the folder is on a disk, which could be
   * restored together with the data, this warns and returns a witness that ends with the process:
   * restarts are then slower, and as safe.
   */
  public static Witness open(Path folder, String clusterId, String nodeName) {
    try {
      var ownerOnly = PosixFilePermissions.fromString("rwx------");
      Files.createDirectories(folder, PosixFilePermissions.asFileAttribute(ownerOnly));
      String fileSystem = Files.getFileStore(folder).type();
      if (!MEMORY_BACKED.contains(fileSystem)) {
        LOG.warn(
            "The witness folder {} is on {}, not in memory, and is not used. After each restart"
                + " this node must be confirmed by its peers",
            folder,
            fileSystem);
        return new Witness(ByteBuffer.allocate(FILE_BYTES));
      }
      Path file = folder.resolve(clusterId + "." + nodeName + ".witness");
      try (var channel = FileChannel.open(file, CREATE, READ, WRITE)) {
        if (channel.size() < FILE_BYTES) {
          // Takes the space now; a store into a hole of a full file system would crash the JVM.
          channel.write(ByteBuffer.allocate(FILE_BYTES), 0);
        }
        return new Witness(channel.map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES));
      }
    } catch (IOException e) {
      LOG.warn(
          "Cannot keep a witness in {}: {}. After each restart this node must be confirmed by its"
              + " peers",
          folder,
          e.toString());
      return new Witness(ByteBuffer.allocate(FILE_BYTES));
    }
  }

  /** The last update, by this process or an earlier one, unless it has been cleared since. */
  public Optional<WitnessState> read() {
    return newest()
        .map(body -> body.position(Long.BYTES))
        .filter(ByteBuffer::hasRemaining)
        .map(WitnessState::decode);
  }

  /** Call this before sending any message that relies on {@code state}. */
  public void update(WitnessState state) {
    write(state.encode());
  }

  /** Call this before starting a new boot. */
  public void clear() {
    write(new byte[0]);
  }

  private void write(byte[] state) {
    updates++;
    var body = ByteBuffer.allocate(Long.BYTES + state.length).putLong(updates).put(state);
    slot((int) (updates & 1)).put(FORMAT.wrap(body.flip()));
    VarHandle.storeStoreFence();
  }

  private Optional<ByteBuffer> newest() {
    Optional<ByteBuffer> even = FORMAT.unwrap(slot(0));
    Optional<ByteBuffer> odd = FORMAT.unwrap(slot(1));
    if (even.isEmpty() || odd.isEmpty()) {
      return even.or(() -> odd);
    }
    return even.get().getLong(0) > odd.get().getLong(0) ? even : odd;
  }

  private ByteBuffer slot(int index) {
    return slots.slice(index * SLOT_BYTES, SLOT_BYTES);
  }
}
