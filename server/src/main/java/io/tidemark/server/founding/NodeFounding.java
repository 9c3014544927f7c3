package io.tidemark.server.founding;

import io.tidemark.api.history.HistoryId;
import io.tidemark.log.DataFolder;
import io.tidemark.log.disk.FileDisk;
import io.tidemark.replica.founding.DiskLabel;
import io.tidemark.replica.founding.Founder;
import io.tidemark.replica.founding.FoundingOrder;
import io.tidemark.server.archive.NewArchive;
import io.tidemark.server.config.NodeConfig;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;

/** A node's files of the founding, during one opening of its storage. */
public final class NodeFounding {
  private final NodeConfig config;
  private final DiskLabelFile file;
  private final Optional<HistoryPin> pin;
  private volatile DiskLabel label;

  /** Labels the data folder, if it is a new one. */
  public NodeFounding(Path configFile, NodeConfig config, DataFolder data) {
    this.config = config;
    file = new DiskLabelFile(data);
    pin = HistoryPin.above(configFile);
    label = file.read();
  }

  public DiskLabel label() {
    return label;
  }

  /** The facts for the start decision. The cluster's folder is read only if an order waits. */
  public Founder founder() {
    return label.pending().isPresent() ? founderWithPin() : founder(Optional.empty());
  }

  private Founder founder(Optional<HistoryId> pinned) {
    return new Founder(
        config.lineage(),
        config.name(),
        Set.copyOf(config.memberNames()),
        label,
        pinned.orElse(null));
  }

  Founder founderWithPin() {
    return founder(pin.flatMap(HistoryPin::read).map(HistoryPin.Pinned::history));
  }

  /** Keeps an order for the next start decision. */
  void store(FoundingOrder order) {
    write(label.given(order));
  }

  /**
   * Records that the node has taken its order up. A node that runs from the cluster's folder pins
   * the history there, since no {@code found} may ever be run on it.
   */
  public void spend(FoundingOrder order) {
    pin.filter(own -> own.read().isEmpty()).ifPresent(own -> own.pin(order.history()));
    var notes = new FileDisk(config.data().resolve("archive"));
    notes.list().forEach(notes::delete); // While it waited, it took itself for a joining node.
    NewArchive.permit(config);
    write(label.asUsed());
  }

  private void write(DiskLabel next) {
    file.write(next);
    label = next;
  }
}
