package io.tidemark.cli.operate;

import static java.util.stream.Collectors.toSet;

import io.grpc.StatusRuntimeException;
import io.tidemark.admin.ClusterFolder;
import io.tidemark.admin.Inventory;
import io.tidemark.admin.Nodes;
import io.tidemark.api.Principal;
import io.tidemark.api.Row;
import io.tidemark.replica.answer.Revocations;
import io.tidemark.server.identity.Identity;
import io.tidemark.server.identity.Pem;
import io.tidemark.server.provenance.SignatureRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The certificates that a cluster's folder has issued. One that is replaced or revoked is copied to
 * {@code certs/STATE/SERIAL.pem}, so that its serial number is not lost with it.
 */
final class Register {
  /** In the order in which a certificate passes through them. */
  enum State {
    CURRENT("current"),
    REPLACED("replaced"),
    REVOKED("revoked");

    final String word;

    State(String word) {
      this.word = word;
    }
  }

  record Entry(Identity identity, State state, Path file) {
    String name() {
      return identity.principal().name();
    }
  }

  private final Inventory cluster;
  private final ClusterFolder folder;
  private final Path certs;
  private @Nullable Set<String> revokedInCluster;

  Register(Inventory cluster, ClusterFolder folder) {
    this.cluster = cluster;
    this.folder = folder;
    certs = Path.of(cluster.ca()).resolveSibling("");
  }

  /** Every certificate in its latest state, the first to expire first. */
  List<Entry> entries() throws IOException {
    Map<String, Entry> bySerial = new HashMap<>();
    for (State state : State.values()) {
      for (Path file : files(state)) {
        Identity identity = Identity.read(file);
        bySerial.put(identity.serial(), new Entry(identity, state, file));
      }
    }
    return bySerial.values().stream()
        .sorted(Comparator.comparing((Entry e) -> e.identity().expiry()).thenComparing(Entry::name))
        .toList();
  }

  /**
   * Goes by the role too, as a client may have a node's name. A certificate that a recovery has
   * kept in use counts as unrevoked after {@link #catchUp}.
   */
  List<Entry> unrevokedOf(Principal holder) throws IOException {
    return entries().stream()
        .filter(entry -> entry.identity().principal().equals(holder) && !isRevoked(entry))
        .toList();
  }

  /** The entry's state in a word, by the cluster's revocations once it has {@link #catchUp}. */
  String describe(Entry entry) {
    if (revokedInCluster == null) {
      return entry.state().word;
    }
    if (revokedInCluster.contains(entry.identity().serial())
        || revokedInCluster.contains(Revocations.NAME_PREFIX + entry.name())) {
      return State.REVOKED.word;
    }
    return entry.state() == State.REVOKED ? "kept" : entry.state().word;
  }

  /** Takes in this holder's certificate, unless the register has it, or it is somebody else's. */
  void adopt(X509Certificate certificate, Principal holder) throws IOException {
    Identity identity;
    try {
      identity = Identity.of(certificate);
    } catch (CertificateException e) {
      throw new IOException(e);
    }
    if (identity.principal().equals(holder)
        && entries().stream().noneMatch(entry -> entry.identity().equals(identity))) {
      Path replaced = Files.createDirectories(certs.resolve(State.REPLACED.word));
      Pem.writeCertificate(replaced.resolve(identity.serial() + ".pem"), certificate);
    }
  }

  private boolean isRevoked(Entry entry) {
    return entry.state() == State.REVOKED
        && (revokedInCluster == null || revokedInCluster.contains(entry.identity().serial()));
  }

  /** Notes that the certificate in {@code file} is now replaced, or revoked. */
  void note(Path file, State state) throws IOException {
    Path copy =
        Files.createDirectories(certs.resolve(state.word))
            .resolve(Identity.read(file).serial() + ".pem");
    Files.copy(file, copy, StandardCopyOption.REPLACE_EXISTING);
    if (state == State.REVOKED) {
      SignatureRecord.beside(Path.of(cluster.ca()))
          .noteRevoked(List.of(Identity.read(file).serial()));
    }
  }

  /**
   * Learns what was revoked elsewhere, before this folder revokes. That confirms the checks of
   * files whose signers have lasted until now. A failure confirms none, and holds nothing up.
   */
  void catchUp(Nodes nodes) {
    try {
      List<Row> rows = nodes.revocations();
      revokedInCluster = rows.stream().map(row -> row.key().asUtf8()).collect(toSet());
      SignatureRecord.beside(Path.of(cluster.ca())).noteTable(rows);
    } catch (IOException | StatusRuntimeException e) {
      System.err.println(
          "tidemark: warning: the earlier revocations were not copied to the cluster's folder: "
              + e.getMessage());
    }
  }

  private List<Path> files(State state) throws IOException {
    var files = new ArrayList<Path>();
    Path holder = state == State.CURRENT ? certs : certs.resolve(state.word);
    if (Files.isDirectory(holder)) {
      try (var found = Files.newDirectoryStream(holder, "*.pem")) {
        found.forEach(files::add);
      }
    }
    if (state == State.CURRENT) {
      files.remove(Path.of(cluster.ca()));
      cluster.names().stream()
          .map(node -> folder.tls(node).cert())
          .filter(Files::exists)
          .forEach(files::add);
    }
    return files;
  }
}
