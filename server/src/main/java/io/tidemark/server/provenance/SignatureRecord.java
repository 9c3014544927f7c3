package io.tidemark.server.provenance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;

/**
 * A file beside the authority's certificate, which lists the revoked certificates, and the backups
 * and exports that were seen in time. A thief can date a signature as it likes, so only this tells
 * what a node signed before its revocation from what its key has signed since.
 */
public final class SignatureRecord {
  private static final String REVOKED = "revoked ";

  private final Path file;

  private SignatureRecord(Path file) {
    this.file = file;
  }

  public static SignatureRecord beside(Path caFile) {
    return new SignatureRecord(caFile.toAbsolutePath().resolveSibling("signatures"));
  }

  public void noteRevoked(Collection<String> serials) throws IOException {
    add(serials.stream().map(serial -> REVOKED + serial).toList());
  }

  /** Does nothing in a folder that is read-only. */
  void noteSeen(String statement) throws IOException {
    if (Files.isWritable(Files.exists(file) ? file : file.resolveSibling(""))) {
      add(List.of(seenLine(statement)));
    }
  }

  /** Whether the certificate may have signed the statement only after it was revoked. */
  boolean doubts(String serial, String statement) throws IOException {
    List<String> lines = lines();
    return lines.contains(REVOKED + serial) && !lines.contains(seenLine(statement));
  }

  void copyTo(SignatureRecord other) throws IOException {
    other.add(lines());
  }

  private static String seenLine(String statement) {
    return "seen " + Hashing.sha256().hashString(statement, UTF_8);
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
