package io.tidemark.server.archive;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a cluster's folder has seen of the archive. An archive cannot show that it was emptied or
 * has lost its end, so {@code init --from} hands this on, and the restore compares the two.
 *
 * @param reached a restore from the archive could once reach this ID
 * @param url null if the cluster has no archive
 */
public record SeenArchive(TxId reached, @Nullable URI url) {
  /** In a cluster's folder: an ID, and after a space the URL. */
  public static final String OWN = "archive.seen";

  /** The same of the parent, beside the configuration of each node of a successor. */
  public static final String PARENTS = "parent-archive.seen";

  /** Notes this in a cluster's folder, unless that has seen more. */
  public void noteIn(Path folder) throws IOException {
    if (reached.compareTo(reachedBy(folder)) > 0) {
      write(folder.resolve(OWN));
    }
  }

  /** Leaves what the parent's folder has seen beside the configuration of a successor's node. */
  public static void handOn(Path parentFolder, @Nullable URI parentUrl, Path configFile)
      throws IOException {
    new SeenArchive(reachedBy(parentFolder), parentUrl).write(configFile.resolveSibling(PARENTS));
  }

  /** What {@link #handOn} left, if anything. */
  public static Optional<SeenArchive> ofParent(Path configFile) throws IOException {
    return read(configFile.resolveSibling(PARENTS));
  }

  /** Whether a URL may name this archive's place. A bucket can have several endpoints. */
  public boolean mayBeAt(URI other) throws IOException {
    return url != null
        && Objects.equals(url.getAuthority(), other.getAuthority())
        && placeOf(url).equals(placeOf(other));
  }

  private static Path placeOf(URI url) throws IOException {
    Path path = Path.of("/", url.getPath()).normalize();
    return url.getAuthority() == null ? path.toFile().getCanonicalFile().toPath() : path;
  }

  private static TxId reachedBy(Path folder) throws IOException {
    return read(folder.resolve(OWN)).map(SeenArchive::reached).orElse(TxId.ZERO);
  }

  private static Optional<SeenArchive> read(Path file) throws IOException {
    if (Files.notExists(file)) {
      return Optional.empty();
    }
    String[] words = Files.readString(file).strip().split(" ", 2);
    try {
      return Optional.of(
          new SeenArchive(TxId.parse(words[0]), words.length == 1 ? null : URI.create(words[1])));
    } catch (IllegalArgumentException | TidemarkException e) {
      throw new IOException(
          file + " is damaged; delete it to forget how far the archive has reached", e);
    }
  }

  /** Several commands may run at once, so each has a draft of its own. */
  private void write(Path file) throws IOException {
    Path draft = Path.of(file + "." + UUID.randomUUID());
    try {
      String line = reached + (url == null ? "" : " " + url) + "\n";
      Files.writeString(draft, line, StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
    }
  }
}
