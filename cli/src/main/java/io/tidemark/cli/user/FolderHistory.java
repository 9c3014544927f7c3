package io.tidemark.cli.user;

import io.tidemark.api.history.HistoryId;
import io.tidemark.log.disk.DiskFullException;
import io.tidemark.server.founding.HistoryPin;
import io.tidemark.server.identity.CertificateAuthority;
import io.tidemark.server.provenance.SignedSince;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.NodeStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Optional;

/**
 * Compares the history that a cluster serves with the one that its folder pins. A folder without a
 * pin, such as an old copy or one from before 0.3.0, learns it here, and can then found no other.
 * An upgraded cluster's folder also learns since when backups are signed.
 */
final class FolderHistory {
  private FolderHistory() {}

  /** Says how the two differ, if they do. */
  static Optional<String> reconcile(FolderOption folder, Collection<NodeStatus> nodes)
      throws IOException {
    var pin = new HistoryPin(folder.path());
    long incarnation = folder.cluster().incarnation();
    for (NodeStatus node : nodes) {
      if (node.getConfirmed()
          && node.getIncarnation() == incarnation
          && !node.getHistory().isEmpty()) {
        var served = new HistoryId(node.getHistory());
        HistoryId pinned =
            pin.isDamaged() ? served : pin.read().map(HistoryPin.Pinned::history).orElse(served);
        if (!pinned.equals(served)) {
          return Optional.of(
              ("%s serves history %s, and this folder's is %s. The cluster was founded again from"
                      + " another copy of the folder, and lacks the writes of that history")
                  .formatted(node.getNode(), served, pinned));
        }
        try {
          pin.pin(served);
          if (node.getSigns() && !CertificateAuthority.namesAKey(node.getClusterId())) {
            new SignedSince(incarnation, Wire.txId(node.getCommitted()))
                .noteBeside(Path.of(folder.cluster().ca()));
          }
        } catch (IOException | UncheckedIOException | DiskFullException _) {
          // Monitoring may use a folder that it cannot write. Nor could `found` pin an order there.
        }
      }
    }
    return Optional.empty();
  }
}
