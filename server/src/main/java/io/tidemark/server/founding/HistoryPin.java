package io.tidemark.server.founding;

import io.tidemark.api.history.HistoryId;
import io.tidemark.log.FileEnvelope;
import io.tidemark.log.disk.FileDisk;
import io.tidemark.log.meta.MetaFile;
import io.tidemark.log.meta.Stored;
import io.tidemark.replica.founding.FoundingOrder;
import io.tidemark.server.config.ConfigFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The file by which a cluster's folder remembers its history, so that it never founds another. */
public final class HistoryPin {
  public static final String FILE_NAME = "history";

  private static final FileEnvelope FORMAT = new FileEnvelope("TMHP", 1, "history pin");

  /**
   * The folder's history.
   *
   * @param pending its order, for as long as {@code found} may have to deliver that again
   */
  public record Pinned(HistoryId history, @Nullable FoundingOrder pending) {}

  private final FileDisk folder;
  private final MetaFile<Pinned> file;

  public HistoryPin(Path clusterFolder) {
    folder = new FileDisk(clusterFolder);
    file = named(FILE_NAME);
  }

  /** The pin of the cluster's folder in which a node's configuration lies, if it lies in one. */
  public static Optional<HistoryPin> above(Path configFile) {
    Path folder = ConfigFile.resolve(configFile, Path.of(".."));
    return Files.exists(folder.resolve("cluster.json"))
            || Files.exists(folder.resolve("certs/ca.key"))
        ? Optional.of(new HistoryPin(folder))
        : Optional.empty();
  }

  /** Throws {@link IllegalStateException} if the file is damaged. */
  public Optional<Pinned> read() {
    Stored<Pinned> stored = file.read();
    if (stored.isDamaged()) {
      throw new IllegalStateException(
          file + " is damaged. If the cluster runs, 'tidemark status' writes it again");
    }
    return stored.ifSound();
  }

  public boolean isDamaged() {
    return file.read().isDamaged();
  }

  /** Call it before any node is given the order. */
  public void pinPending(FoundingOrder order) {
    write(new Pinned(order.history(), order));
  }

  /** Forgets the order, so that not even old images of the disks that it named can be given it. */
  public void pin(HistoryId history) {
    var pinned = new Pinned(history, null);
    if (!file.read().ifSound().equals(Optional.of(pinned))) {
      write(pinned);
    }
  }

  /** Nodes and commands may write at the same moment, so each has a draft of its own. */
  private void write(Pinned pinned) {
    String draft = FILE_NAME + "." + UUID.randomUUID();
    named(draft).write(pinned);
    folder.rename(draft, FILE_NAME);
    folder.syncFolder();
  }

  private MetaFile<Pinned> named(String name) {
    return MetaFile.ofText(folder, name, FORMAT, HistoryPin::format, HistoryPin::parse);
  }

  private static String format(Pinned pinned) {
    return pinned.history() + "\n" + (pinned.pending() == null ? "" : pinned.pending().text());
  }

  private static Pinned parse(String text) {
    String[] parts = text.split("\n", 2);
    return new Pinned(
        new HistoryId(parts[0]), parts[1].isEmpty() ? null : FoundingOrder.parse(parts[1]));
  }
}
