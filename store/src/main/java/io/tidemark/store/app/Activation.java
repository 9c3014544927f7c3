package io.tidemark.store.app;

import io.tidemark.api.Bytes;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.txn.StoredTransaction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How an admin asks for a version, or drops a table. The log so records who did, and when. */
public final class Activation implements Application {
  public static final String PROCEDURE = "sys.activate";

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

  /** The arguments: a version's whole hash. */
  public record Wanted(@Nullable String version) {}

  @Override
  public String name() {
    return "sys";
  }

  @Override
  public List<Table> tables() {
    return List.of(Deployment.TABLE);
  }

  @Override
  public List<Procedure<?>> procedures() {
    return List.of(
        new Procedure<>(PROCEDURE, Wanted.class, Activation::activate),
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

  private static void requireAdmin(Transaction tx, String action) {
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
