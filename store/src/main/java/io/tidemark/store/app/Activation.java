package io.tidemark.store.app;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Names;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.txn.StoredTransaction;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** How an admin uploads or asks for a version, or drops a table. The log records who did. */
public final class Activation implements Application {
  public static final String PROCEDURE = "sys.activate";

  /** Takes a {@link JarPiece}. */
  public static final String PUT_PIECE = "sys.put_jar_piece";

  /** Takes a {@link StoredVersion} whose pieces have all been put. */
  public static final String PUT_VERSION = "sys.put_version";

  /** Takes {@link OfApplication}, and leaves that with no active version. */
  public static final String REMOVE = "sys.remove_application";

  public static final String DROP = "sys.drop";

  /** A query, whose result is {@link Dropping}. */
  public static final String DROPPING = "sys.dropping";

  /** The arguments of {@link #DROP} and {@link #DROPPING}. */
  public record OfTable(String table) {
    public OfTable {
      if (table == null) {
        throw TidemarkException.badRequest("name the table");
      }
    }
  }

  /** Whether a table's rows are still being deleted, and if so how many are gone. */
  public record Dropping(boolean underWay, long deleted) {}

  /** One of the pieces that {@link StoredVersion#split} makes. */
  public record JarPiece(@Nullable Bytes piece) {}

  /** The arguments of {@link #REMOVE}. */
  public record OfApplication(@Nullable String application) {}

  /** The arguments: a version's whole hash. */
  public record Wanted(@Nullable String version) {}

  @Override
  public String name() {
    return "sys";
  }

  /** The audit trail has the version's row, which names every piece. */
  @Override
  public Set<String> unaudited() {
    return Set.of(PUT_PIECE);
  }

  @Override
  public List<Table> tables() {
    return List.of(Deployment.TABLE);
  }

  @Override
  public List<Procedure<?>> procedures() {
    return List.of(
        new Procedure<>(PROCEDURE, Wanted.class, Activation::activate),
        new Procedure<>(PUT_PIECE, JarPiece.class, Activation::putPiece),
        new Procedure<>(PUT_VERSION, StoredVersion.class, Activation::putVersion),
        new Procedure<>(REMOVE, OfApplication.class, Activation::remove),
        new Procedure<>(DROP, OfTable.class, Activation::drop),
        Procedure.query(DROPPING, OfTable.class, Activation::dropping));
  }

  private static @Nullable Object drop(Transaction tx, OfTable of) {
    requireAdmin(tx, "drop a table");
    TableDrop.begin(of.table(), (StoredTransaction) tx);
    return null;
  }

  private static Dropping dropping(Transaction tx, OfTable of) {
    requireAdmin(tx, "follow a table's drop");
    TableDrop drop = TableDrop.of(of.table(), tx);
    return new Dropping(drop != null, drop == null ? 0 : drop.deleted());
  }

  private static @Nullable Object putPiece(Transaction tx, JarPiece given) {
    requireAdmin(tx, "supply a jar");
    if (given.piece() == null) {
      throw TidemarkException.badRequest("piece is missing");
    }
    StoredJars.putPiece((StoredTransaction) tx, given.piece());
    return null;
  }

  private static @Nullable Object putVersion(Transaction tx, StoredVersion version) {
    requireAdmin(tx, "supply a jar");
    StoredJars.putVersion((StoredTransaction) tx, version);
    return null;
  }

  private static @Nullable Object remove(Transaction tx, OfApplication of) {
    requireAdmin(tx, "remove an application");
    String name = Objects.requireNonNullElse(of.application(), "");
    if (!Deployment.all(tx).containsKey(name)) {
      // Only now, since an application that runs can be removed whatever its name.
      Names.require("application", name);
      throw new TidemarkException(
          ErrorCode.NOT_FOUND, "no application " + name + " has been deployed or listed");
    }
    tx.put(Deployment.TABLE, Deployment.WANTED, Bytes.utf8(Deployment.REMOVAL + name));
    return null;
  }

  public static void requireAdmin(Transaction tx, String action) {
    if (tx.caller().role() != Role.ADMIN) {
      throw TidemarkException.forbidden("only an admin may " + action);
    }
  }

  private static @Nullable Object activate(Transaction tx, Wanted wanted) {
    requireAdmin(tx, "activate a version");
    String version = wanted.version();
    if (version == null || !version.matches("[0-9a-f]{64}")) {
      throw TidemarkException.badRequest("a version is a hash of 64 hexadecimal digits");
    }
    tx.put(Deployment.TABLE, Deployment.WANTED, Bytes.utf8(version));
    return null;
  }
}
