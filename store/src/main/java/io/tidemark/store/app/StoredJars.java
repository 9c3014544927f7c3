package io.tidemark.store.app;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.StoredTable;
import io.tidemark.store.app.StoredVersion.StoredJar;
import io.tidemark.store.txn.StoredTransaction;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Applications' jars as rows, so that they are replicated, backed up and archived with the state.
 *
 * <p>A jar is too large for one transaction. Its pieces are written first, each under its own hash,
 * so no upload can harm another. A last transaction checks them and writes the {@link
 * StoredVersion}, and only that makes the version exist.
 */
public final class StoredJars {
  /** Small enough that a piece delays the payments behind it in the log by very little. */
  static final int PIECE_BYTES = 256 << 10;

  /** The most for all jars of one version. One transaction must be able to read them. */
  public static final int VERSION_BYTES = 48 << 20;

  /** So many of the latest versions are kept, beside any that is active or about to be. */
  private static final int KEPT_VERSIONS = 16;

  private static final Duration UPLOAD_TIME = Duration.ofDays(1);

  /** A piece's hash to its bytes. */
  private static final Table PIECES = Table.of("sys.jar-pieces", Table.Layout.LARGE);

  /** The hash of a piece that awaits its version, to when it was written. */
  private static final Table UPLOADS = Table.of("sys.jar-uploads", Table.Layout.LARGE);

  /** A version's name to its {@link StoredVersion}, as JSON. */
  private static final Table VERSIONS = Table.of("sys.jars", Table.Layout.LARGE);

  private StoredJars() {}

  public static void putPiece(StoredTransaction tx, Bytes piece) {
    Limits.require("a piece of a jar", piece.length(), PIECE_BYTES);
    String hash = StoredVersion.hashOf(piece);
    set(tx, PIECES, hash, piece);
    set(tx, UPLOADS, hash, Bytes.ofLong(tx.now().toEpochMilli()));
  }

  /** Adds a version whose pieces have all been put, and deletes what is no longer kept. */
  public static void putVersion(StoredTransaction tx, StoredVersion version) {
    long bytes = 0;
    for (StoredJar jar : version.jars()) {
      bytes += check(tx, jar);
      Limits.require("the size of a version's jars", bytes, VERSION_BYTES);
    }
    Set<String> loose = dropOldVersions(tx);
    if (!version.equals(find(tx, version.name()))) { // One that is deployed again is no newer.
      set(tx, VERSIONS, version.name(), Json.write(version));
    }
    version.pieces().forEach(piece -> set(tx, UPLOADS, piece, null));
    deleteUnneededPieces(tx, loose);
    Deployment.beginEpoch(tx);
  }

  /** Changes whenever the {@link #versions} do, and costs far less than reading them. */
  public static long changeCount(Reader state) {
    return Deployment.nextEpoch(state);
  }

  /** The rows of all versions, for {@link #decode}. */
  public static List<Row> versions(Reader state) {
    return state.scan(VERSIONS, KeyRange.ALL, Integer.MAX_VALUE);
  }

  public static StoredVersion decode(Bytes row) {
    return Json.readKnown(row, StoredVersion.class);
  }

  public static @Nullable StoredVersion find(Reader state, String version) {
    Bytes row = state.get(VERSIONS, Bytes.utf8(version));
    return row == null ? null : decode(row);
  }

  /** Whether another version of the application was stored after this one. */
  static boolean hasLaterThan(String application, String version, Reader state) {
    return versions(state).stream()
        .sorted(Comparator.comparing(Row::version))
        .dropWhile(row -> !row.key().asUtf8().equals(version))
        .skip(1)
        .anyMatch(row -> decode(row.value()).applications().contains(application));
  }

  /** Puts a jar together, and refuses it unless it has its hash. */
  public static Bytes read(Reader state, StoredJar jar) {
    var joined = ByteBuffer.allocate(check(state, jar));
    jar.pieces().forEach(hash -> joined.put(piece(state, hash).array()));
    return Bytes.wrap(joined.array());
  }

  /** Returns the jar's size. It holds one piece at a time, as a jar is large for a node's heap. */
  private static int check(Reader state, StoredJar jar) {
    Hasher hasher = Hashing.sha256().newHasher();
    int size = 0;
    for (String hash : jar.pieces()) {
      Bytes piece = piece(state, hash);
      size += piece.length();
      Limits.require("the size of a jar", size, VERSION_BYTES);
      hasher.putBytes(piece.array());
    }
    if (!hasher.hash().toString().equals(jar.hash())) {
      throw TidemarkException.badRequest(
          "the pieces do not make the jar " + Bytes.utf8(jar.hash()));
    }
    return size;
  }

  private static Bytes piece(Reader state, String hash) {
    Bytes piece = state.get(PIECES, Bytes.utf8(hash));
    if (piece == null) {
      throw TidemarkException.badRequest("the piece " + Bytes.utf8(hash) + " is missing");
    }
    return piece;
  }

  /** Makes room for one more version, and returns the pieces of those that went. */
  private static Set<String> dropOldVersions(StoredTransaction tx) {
    Set<String> inUse = new HashSet<>();
    Deployment.all(tx).values().forEach(deployment -> inUse.addAll(deployment.versionsInUse()));
    Set<String> pieces = new TreeSet<>();
    versions(tx).stream()
        .sorted(Comparator.comparing(Row::version).reversed())
        .skip(KEPT_VERSIONS - 1)
        .filter(row -> !inUse.contains(row.key().asUtf8()))
        .forEach(
            row -> {
              set(tx, VERSIONS, row.key().asUtf8(), null);
              decode(row.value()).pieces().forEach(pieces::add);
            });
    return pieces;
  }

  /** Deletes these pieces and those of abandoned uploads, unless something else has them too. */
  private static void deleteUnneededPieces(StoredTransaction tx, Set<String> loose) {
    long abandonedBefore = tx.now().minus(UPLOAD_TIME).toEpochMilli();
    for (Row upload : tx.scan(UPLOADS, KeyRange.ALL, Integer.MAX_VALUE)) {
      String piece = upload.key().asUtf8();
      if (upload.value().asLong() < abandonedBefore) {
        set(tx, UPLOADS, piece, null);
        loose.add(piece);
      } else {
        loose.remove(piece);
      }
    }
    versions(tx).forEach(row -> decode(row.value()).pieces().forEach(loose::remove));
    loose.forEach(piece -> set(tx, PIECES, piece, null));
  }

  private static void set(StoredTransaction tx, Table table, String key, @Nullable Bytes value) {
    tx.set(new StoredTable(table).key(Bytes.utf8(key)), value == null ? null : value.array());
  }
}
