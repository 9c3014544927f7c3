package io.tidemark.store.txn.request;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.StoredTable;
import io.tidemark.store.txn.StoredTransaction;
import java.time.Instant;
import java.util.List;

/**
 * The procedure by which an admin declares that nothing from the time of release 0.1.0 is
 * outstanding: no request will be resent. That ends the refusals of an {@link UnfinishedUpgrade}.
 * The first declaration stays on record as a row.
 *
 * <p>Release 0.2.0 lacks the procedure. So that a rolling upgrade from it refuses nothing, an admin
 * can declare beforehand with {@code tidemark put upgrades 0.1.0 finished}. A member cannot, as it
 * writes only the keys under its own name.
 */
public final class FinishUpgrade implements Application {
  public static final String PROCEDURE = "sys.finish_upgrade";

  private static final Table TABLE = Table.of("sys.upgrades", Table.Layout.LARGE);
  private static final Bytes KEY = Bytes.utf8("0.1.0");
  private static final Table PLAIN_TABLE = Table.of("upgrades", Table.Layout.LARGE);
  private static final Bytes FINISHED = Bytes.utf8("finished");

  /** The procedure takes no arguments. */
  public record NoArguments() {}

  /** Who made the declaration, and when. It is both the row and the procedure's result. */
  public record Finished(String by, Instant at) {}

  @Override
  public String name() {
    return PROCEDURE;
  }

  @Override
  public List<Table> tables() {
    return List.of();
  }

  @Override
  public List<Procedure<?>> procedures() {
    return List.of(new Procedure<>(PROCEDURE, NoArguments.class, (tx, _) -> declare(tx)));
  }

  /** Makes the declaration, or returns the one that was made before. */
  public static Finished declare(Transaction tx) {
    if (tx.caller().role() != Role.ADMIN) {
      throw TidemarkException.forbidden("only an admin may finish the upgrade");
    }
    Bytes earlier = tx.get(TABLE, KEY);
    if (earlier != null) {
      return Json.read(earlier, Finished.class);
    }
    var finished = new Finished(tx.caller().name(), tx.now());
    ((StoredTransaction) tx).set(new StoredTable(TABLE).key(KEY), Json.write(finished).array());
    return finished;
  }

  static boolean isDeclared(Reader state) {
    return state.get(TABLE, KEY) != null || FINISHED.equals(state.get(PLAIN_TABLE, KEY));
  }
}
