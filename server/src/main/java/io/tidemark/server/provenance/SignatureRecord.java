package io.tidemark.server.provenance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;

import com.google.common.hash.Hashing;
import io.tidemark.api.Bytes;
import io.tidemark.api.Row;
import io.tidemark.replica.answer.Revocations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * A file beside the authority's certificate, which lists the revoked certificates, and the backups
 * and exports that were seen in time. A thief can date a signature as it likes, so only this tells
 * what a node signed before its revocation from what its key has signed since.
 *
 * <p>A check needs no cluster, so the signer may have been revoked already. A file is therefore
 * only <em>checked</em> at first, and counts as seen once its signer is known to have outlasted
 * that.
 */
public final class SignatureRecord {
  private static final String REVOKED = "revoked ";
  private static final String SEEN = "seen ";
  private static final String CHECKED = "checked ";

  private final Path file;

  private SignatureRecord(Path file) {
    this.file = file;
  }

  public static SignatureRecord beside(Path caFile) {
    return new SignatureRecord(caFile.toAbsolutePath().resolveSibling("signatures"));
  }

  /**
   * Notes serial numbers, and names with their prefix. It confirms no check, since a revocation may
   * repeat one that was made elsewhere: call {@link #noteTable} before revoking.
   */
  public void noteRevoked(Collection<String> keys) throws IOException {
    add(keys.stream().map(key -> REVOKED + key).toList());
  }

  /** Notes the cluster's whole table of revocations, and so confirms the other signers' checks. */
  public void noteTable(List<Row> revocations) throws IOException {
    // A restore revokes all of its parent's nodes, with no suspicion of what they signed.
    noteAllRevoked(
        revocations.stream()
            .filter(row -> !row.value().equals(Bytes.utf8(Revocations.BY_RESTORE)))
            .map(row -> row.key().asUtf8())
            .toList());
  }

  void noteAllRevoked(Collection<String> keys) throws IOException {
    if (isWritable()) {
      noteRevoked(keys);
      confirmChecks();
    }
  }

  /** Does nothing in a folder that is read-only. */
  void noteChecked(Provenance signer, String statement) throws IOException {
    if (isWritable()) {
      add(List.of(CHECKED + String.join(" ", keysOf(signer)) + " " + hashOf(statement)));
    }
  }

  /**
   * Whether the statement may have been signed after a revocation, here or among the given keys.
   */
  boolean doubts(Provenance signer, String statement, Set<String> alsoRevoked) throws IOException {
    List<String> lines = lines();
    return keysOf(signer).stream()
            .anyMatch(key -> alsoRevoked.contains(key) || lines.contains(REVOKED + key))
        && !lines.contains(SEEN + hashOf(statement));
  }

  void copyTo(SignatureRecord other) throws IOException {
    other.add(lines());
  }

  private void confirmChecks() throws IOException {
    var lines = new LinkedHashSet<>(lines());
    add(
        lines.stream()
            .filter(line -> line.startsWith(CHECKED))
            .map(line -> List.of(line.split(" ", -1)))
            .filter(words -> words.stream().noneMatch(key -> lines.contains(REVOKED + key)))
            .map(words -> SEEN + words.getLast())
            .toList());
  }

  private boolean isWritable() {
    return Files.isWritable(Files.exists(file) ? file : file.resolveSibling(""));
  }

  private static List<String> keysOf(Provenance signer) {
    return List.of(signer.certificate(), Revocations.NAME_PREFIX + signer.node());
  }

  private static String hashOf(String statement) {
    return Hashing.sha256().hashString(statement, UTF_8).toString();
  }

  private List<String> lines() throws IOException {
    return Files.notExists(file) ? List.of() : Files.readAllLines(file, ISO_8859_1);
  }

  /** It begins a new line first, in case the last write was torn. */
  private void add(List<String> lines) throws IOException {
    var missing = new LinkedHashSet<>(lines);
    lines().forEach(missing::remove);
    if (!missing.isEmpty()) {
      Files.writeString(file, "\n" + String.join("\n", missing), CREATE, APPEND, SYNC);
    }
  }
}
