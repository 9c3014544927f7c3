package io.tidemark.cli.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.Names;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.history.HeadNote;
import io.tidemark.server.provenance.Provenance;
import io.tidemark.server.provenance.RowChain;
import io.tidemark.server.provenance.Signers;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a finished export holds. Its own hash stands for the whole export. */
record Manifest(int format, Scope scope, List<TableFile> tables) {
  static final int FORMAT = 1;
  static final String FILE = "manifest.json";

  /** The same hashes and the manifest's, as {@code sha256sum -c} reads them. */
  static final String SUMS = "SHA256SUMS";

  /** A node's signed note of who made the export, and what its hash was. */
  static final String SIGNATURE = "SIGNATURE";

  /** What the audit trail calls an export. */
  static final String ACT = "export";

  /** The state at one version, with the rows appended after one ID and up to and with another. */
  record Scope(String cluster, TxId at, TxId recordAfter, TxId recordThrough) {}

  /**
   * One table's file, or as much of it as is written.
   *
   * @param twin numbers the tables whose names differ only in case, since their files would replace
   *     each other on Windows and macOS. It is null for the last of them, and for any other table
   */
  record TableFile(String table, @Nullable Integer twin, long rows, long bytes, String sha256) {
    static String nameOf(String table, @Nullable Integer twin) {
      return Names.require("table", table) + (twin == null ? "" : "~" + twin) + ".jsonl";
    }

    /** The {@link #twin} of each table that has one. A name in small letters never has. */
    static Map<String, Integer> twinsAmong(List<String> tables) {
      Map<String, Integer> seen = new HashMap<>();
      Map<String, Integer> twins = new HashMap<>();
      for (String table : tables.stream().sorted(Comparator.reverseOrder()).toList()) {
        int earlier = seen.merge(table.toLowerCase(Locale.ROOT), 1, Integer::sum) - 1;
        if (earlier > 0) {
          twins.put(table, earlier);
        }
      }
      return twins;
    }
  }

  /** The manifest of an export that was finished is missing, or cannot be understood. */
  static final class Damaged extends IOException {
    private static final long serialVersionUID = 1;

    Damaged(String fault) {
      super(FILE + " " + fault);
    }
  }

  static Manifest read(Path folder) throws IOException {
    Path file = folder.resolve(FILE);
    if (!Files.isRegularFile(file)) {
      throw new Damaged("is missing");
    }
    try {
      Manifest manifest = Json.read(Bytes.wrap(Files.readAllBytes(file)), Manifest.class);
      if (manifest.format != FORMAT
          || manifest.scope == null
          || manifest.scope.cluster == null
          || manifest.scope.at == null
          || manifest.tables == null) {
        throw new Damaged("is no manifest of format " + FORMAT);
      }
      return manifest;
    } catch (TidemarkException e) {
      throw new Damaged("cannot be read: " + e.getMessage());
    }
  }

  byte[] bytes() {
    return (Json.write(this).asUtf8() + "\n").getBytes(UTF_8);
  }

  String sha256() {
    return Hashing.sha256().hashBytes(bytes()).toString();
  }

  /** What the audit trail and the signature say of this export. */
  String report() {
    return "{\"at\":\"%s\",\"sha256\":\"%s\"}".formatted(scope.at, sha256());
  }

  /** Who signed the export, or null if it is from before signatures. Throws if it was changed. */
  @Nullable Provenance provenanceIn(Path folder, Signers signers) throws IOException {
    if (Files.notExists(folder.resolve(SIGNATURE))) {
      signers.judgeUnsigned(scope.cluster);
      return null;
    }
    try (InputStream in = Files.newInputStream(folder.resolve(SIGNATURE))) {
      Bytes note = Bytes.wrap(in.readNBytes(HeadNote.MAX_BYTES + 1));
      String statement = Provenance.statementOf(ACT, report());
      Provenance found = signers.verifyFile(scope.cluster, note, statement);
      if (found.rows() != null && !found.rows().equals(chainIn(folder).hex())) {
        throw new IOException("its rows are not those that the nodes have read");
      }
      signers.noteSeen(found, statement);
      return found;
    }
  }

  private RowChain chainIn(Path folder) throws IOException {
    RowChain chain = RowChain.of(scope.at, scope.recordAfter, scope.recordThrough);
    for (TableFile file : tables) {
      chain = RowLines.extend(chain.withTable(file.table), folder, file);
    }
    return chain;
  }

  long rows() {
    return tables.stream().mapToLong(TableFile::rows).sum();
  }

  byte[] sums() {
    var text = new StringBuilder(sha256() + "  " + FILE + "\n");
    tables.forEach(
        file -> text.append(file.sha256 + "  " + TableFile.nameOf(file.table, file.twin) + "\n"));
    return text.toString().getBytes(UTF_8);
  }

  /** A line for each file that is missing, differs from its hash, or does not belong. */
  List<String> faultsIn(Path folder) throws IOException {
    List<String> faults = new ArrayList<>();
    Set<String> known = new HashSet<>(List.of(FILE, SUMS));
    Path sums = folder.resolve(SUMS);
    if (!Arrays.equals(Files.readAllBytes(folder.resolve(FILE)), bytes())
        || !Files.isRegularFile(sums)
        || !Arrays.equals(Files.readAllBytes(sums), sums())) {
      faults.add(FILE + " and " + SUMS + " do not agree");
    }
    for (TableFile table : tables) {
      String name = TableFile.nameOf(table.table, table.twin);
      Path file = folder.resolve(name);
      known.add(name);
      if (!Files.isRegularFile(file)) {
        faults.add(name + " is missing");
      } else if (!MoreFiles.asByteSource(file)
          .hash(Hashing.sha256())
          .toString()
          .equals(table.sha256)) {
        faults.add(name + " differs from its hash");
      }
    }
    try (Stream<Path> files = Files.list(folder)) {
      files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.endsWith(".jsonl") && !known.contains(name))
          .sorted()
          .forEach(name -> faults.add(name + " is not part of the export"));
    }
    return faults;
  }
}
