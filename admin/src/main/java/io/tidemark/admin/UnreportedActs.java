package io.tidemark.admin;

import com.google.common.io.MoreFiles;
import io.grpc.StatusRuntimeException;
import io.tidemark.api.Json;
import io.tidemark.server.founding.HistoryPin;
import io.tidemark.server.identity.CertificateAuthority;
import io.tidemark.server.identity.Credential;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.ReportActRequest;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.stream.Gatherers;

/**
 * What was done in a cluster's folder, such as issuing a certificate, and is not in the cluster's
 * audit trail yet. Such acts need no running cluster, so each waits in a file of its own.
 */
public record UnreportedActs(Path clusterFolder) {
  private static final String FOLDER_NAME = "unreported";
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  /**
   * Notes an act, and reports all that wait, unless the cluster has never run.
   *
   * @throws IOException if some still wait. The act itself is done, so that is only a warning
   */
  public void report(
      String act, Map<String, String> details, Inventory cluster, Inventory.KeyFiles admin)
      throws IOException {
    add(act, details);
    var pin = new HistoryPin(clusterFolder);
    // A cluster that began before 0.3.0 has run although its folder may have no pin.
    boolean hasRun =
        pin.isDamaged()
            || pin.read()
                .map(pinned -> pinned.pending() == null)
                .orElse(!CertificateAuthority.namesAKey(cluster.cluster()));
    if (!hasRun) {
      return;
    }
    try (var nodes =
        new Nodes(() -> cluster, Credential.read(Path.of(admin.cert()), Path.of(admin.key())))) {
      if (!tryDeliver(nodes)) {
        throw new IOException(
            "this is not in the audit trail yet; run 'tidemark audit-log' as an administrator once the cluster takes writes");
      }
    }
  }

  /** Adds to the details when it was done, and from which login. */
  private void add(String act, Map<String, String> details) throws IOException {
    Instant now = Instant.now();
    Map<String, String> all = new TreeMap<>(details);
    all.put("done_at", now.toString());
    all.put("login", System.getProperty("user.name"));
    Path folder = Files.createDirectories(clusterFolder.resolve(FOLDER_NAME));
    Path draft = folder.resolve(now.toEpochMilli() + "-" + UUID.randomUUID());
    Files.write(
        draft,
        List.of(act, Json.write(all).asUtf8()),
        StandardOpenOption.CREATE_NEW,
        StandardOpenOption.SYNC);
    Files.move(draft, Path.of(draft + ".act"), StandardCopyOption.ATOMIC_MOVE);
  }

  /** Has a cluster that is restored from this one report them too. */
  public void copyTo(Path successorFolder) throws IOException {
    for (Path file : files()) {
      Path folder = Files.createDirectories(successorFolder.resolve(FOLDER_NAME));
      Files.copy(file, folder.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
    }
  }

  public int count() throws IOException {
    return files().size();
  }

  /** Reports each act, oldest first, and forgets it unless {@code report} throws. */
  public void deliver(BiConsumer<String, String> report) throws IOException {
    if (count() == 0) {
      return;
    }
    Path lockFile = clusterFolder.resolve(FOLDER_NAME, "lock");
    try (var lock =
            FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        var _ = lock.lock()) {
      for (Path file : files()) {
        List<String> lines = Files.readAllLines(file);
        if (lines.size() != 2) {
          throw new IOException(file + " is damaged");
        }
        report.accept(lines.getFirst(), lines.getLast());
        Files.delete(file);
      }
    }
  }

  /** Reports them to a node that takes writes. Returns false if some are left. */
  public boolean tryDeliver(Nodes nodes) throws IOException {
    if (count() == 0) {
      return true;
    }
    Optional<String> writable =
        nodes.names().stream()
            .gather(
                Gatherers.mapConcurrent(
                    nodes.names().size(),
                    name -> Optional.of(name).filter(node -> takesWrites(nodes, node))))
            .flatMap(Optional::stream)
            .findFirst();
    try {
      if (writable.isPresent()) {
        deliver(
            (act, details) -> {
              var request = ReportActRequest.newBuilder().setAct(act).setDetails(details).build();
              var _ = nodes.stub(writable.get(), PATIENCE.multipliedBy(3)).reportAct(request);
            });
      }
      return writable.isPresent();
    } catch (StatusRuntimeException _) {
      return false;
    }
  }

  private static boolean takesWrites(Nodes nodes, String node) {
    return nodes.statusWithin(PATIENCE, node).filter(NodeStatus::getWritable).isPresent();
  }

  private List<Path> files() throws IOException {
    Path folder = clusterFolder.resolve(FOLDER_NAME);
    return Files.isDirectory(folder)
        ? MoreFiles.listFiles(folder).stream()
            .filter(file -> file.toString().endsWith(".act"))
            .sorted()
            .toList()
        : List.of();
  }
}
