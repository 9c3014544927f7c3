package io.tidemark.server.archive;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * What a cluster's folder knew of it when {@code init --from} made a successor. It lies beside the
 * configuration of each of the successor's nodes.
 *
 * @param incarnation its number
 * @param peers the addresses at which its nodes are told of a take-over
 * @param committed the last ID that a command in that folder had seen Committed
 * @param recoveryTerm the first term of that ID's epoch
 */
public record ParentCluster(
    long incarnation, List<String> peers, TxId committed, long recoveryTerm) {
  public static final String FILE = "parent.json";
  private static final ParentCluster UNKNOWN = new ParentCluster(0, List.of(), TxId.ZERO, 0);

  /** Reads the note beside any of a node's files. */
  public static ParentCluster beside(Path nodesFile) throws IOException {
    Path file = nodesFile.resolveSibling(FILE);
    try {
      return Files.notExists(file)
          ? UNKNOWN
          : Json.read(Bytes.wrap(Files.readAllBytes(file)), ParentCluster.class);
    } catch (TidemarkException e) {
      throw new IOException(
          file + " is damaged; copy it from another node's folder, or delete it", e);
    }
  }

  public void writeBeside(Path nodesFile) throws IOException {
    Files.write(nodesFile.resolveSibling(FILE), Json.write(this).array());
  }

  /** Refuses an archive that ends here, if it never heard of the cluster's last recovery. */
  public void requireItsEpochAt(TxId archivesEnd) throws IOException {
    if (archivesEnd.term() < recoveryTerm) {
      throw new IOException(
          ("the old cluster was recovered in term %d, and this archive ends before that, at %s. It"
                  + " lacks all that was Committed since, and may hold what the recovery gave up. Give"
                  + " --to the last ID to keep")
              .formatted(recoveryTerm, archivesEnd));
    }
  }

  /** What is known to be lost with an archive that ends here. */
  public Optional<String> lossAfter(TxId archivesEnd) {
    return committed.compareTo(archivesEnd) <= 0
        ? Optional.empty()
        : Optional.of(
            ("The old cluster had Committed through at least %s, so the transactions after %s are LOST."
                    + " If an old node or a newer copy of the archive is left, restore from that instead.")
                .formatted(committed, archivesEnd));
  }
}
