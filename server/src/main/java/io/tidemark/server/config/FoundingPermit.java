package io.tidemark.server.config;

import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tidemark.log.disk.FileDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file by which {@code init} lets a node help to found its cluster, once. It lies beside the
 * configuration, because a wiped data folder looks just like a new one. The node empties it when it
 * is first confirmed. It also expires, since copies of it may be lying about.
 */
public record FoundingPermit(Path file) {
  private static final Logger LOG = LoggerFactory.getLogger(FoundingPermit.class);
  private static final Duration VALIDITY = Duration.ofDays(14);
  private static final String RESTORED = "restored";

  public static FoundingPermit beside(Path configFile) {
    return new FoundingPermit(configFile.resolveSibling("founding"));
  }

  public void issue() throws IOException {
    Instant expiry = Instant.now().plus(VALIDITY).truncatedTo(ChronoUnit.SECONDS);
    Files.writeString(file, expiry + "\n");
  }

  /**
   * Makes it good only together with the data that was just restored. A node that starts without
   * that, as from a copy of its folder, then cannot found an empty cluster.
   *
   * @param data the data folder, as the configuration gives it
   */
  public void tieTo(Path data) throws IOException {
    new FileDisk(ConfigFile.resolve(file, data)).replace(RESTORED, ByteBuffer.allocate(0));
    String expiry = Files.readAllLines(file).getFirst();
    Files.write(file, List.of(expiry, data.resolve(RESTORED).toString()), TRUNCATE_EXISTING, SYNC);
  }

  /** Whether it {@link #isInDate}, and any data that it is tied to is there. */
  public boolean isValid() throws IOException {
    return isInDate()
        && Files.readAllLines(file).stream()
            .skip(1)
            .allMatch(mark -> Files.exists(ConfigFile.resolve(file, Path.of(mark))));
  }

  /** Whether it {@link #isValid}, and this machine does not know it for a copy of another. */
  public boolean isValidFor(NodeConfig node, Logbooks machine) throws IOException {
    if (!isValid()) {
      return false;
    }
    if (!machine.open(node).isBlank()) {
      LOG.warn("{} does not count: {} shows that this node has run", file, machine.fileOf(node));
      return false;
    }
    if (machine.hasRestored(node) && !Files.exists(node.data().resolve(RESTORED))) {
      LOG.warn(
          "{} does not count: this node was restored into another folder than {}. Start it on that"
              + " one, or empty this one and restore into it",
          file,
          node.data());
      return false;
    }
    return true;
  }

  /** Whether it is there, unused and in date. Throws if so, but it could not be spent. */
  public boolean isInDate() throws IOException {
    if (!isUnspent()) {
      return false;
    }
    try {
      if (Instant.parse(Files.readAllLines(file).getFirst().strip()).isBefore(Instant.now())) {
        return false;
      }
    } catch (DateTimeParseException e) {
      throw new IOException(file + " is not as init wrote it", e);
    }
    if (!Files.isWritable(file)) {
      throw new IOException(file + " must be writable, so that it can be used only once");
    }
    return true;
  }

  /** Empties it durably. That needs no space, and no right to change its folder. */
  public void spend() throws IOException {
    if (isUnspent() && Files.isWritable(file)) {
      try (var channel = FileChannel.open(file, WRITE)) {
        channel.truncate(0).force(true);
      }
    }
  }

  /** Whether it is there and unused, in date or not. */
  public boolean isUnspent() throws IOException {
    return Files.exists(file) && Files.size(file) > 0;
  }
}
