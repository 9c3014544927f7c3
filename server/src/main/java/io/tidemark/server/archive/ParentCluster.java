package io.tidemark.server.archive;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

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
}
