package io.tidemark.store.period;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.StoredTable;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.txn.StoredTransaction;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The procedure by which an admin gives back the disk of one identity's undated request IDs. From
 * the next seal on they are forgotten, and that identity is refused any undated ID, for good. So a
 * late resend still cannot take effect twice.
 */
public final class Forgetting implements Application {
  public static final String PROCEDURE = "sys.forget";

  /** Has a row for each identity. A seal copies them into the {@link Horizon}. */
  private static final Table ASKED = Table.of("sys.forgotten", Table.Layout.LARGE);

  /** Every read of a record table decodes the horizon, so it has to stay short. */
  private static final int MOST = 1000;

  /**
   * Names the identity.
   *
   * @param undo true to take back a call that no seal has acted on yet
   */
  public record Arguments(String identity, @Nullable Boolean undo) {
    public Arguments {
      if (identity == null) {
        throw TidemarkException.badRequest("identity is missing");
      }
      var _ = new Principal(identity, Role.MEMBER); // Checks the name.
    }
  }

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
    return List.of(
        new Procedure<>(
            PROCEDURE,
            Arguments.class,
            (tx, arguments) -> {
              forget((StoredTransaction) tx, arguments);
              return null;
            }));
  }

  /** The identities that have been named, in order. */
  static List<String> asked(Reader state) {
    return state.scan(ASKED, KeyRange.ALL, MOST).stream().map(row -> row.key().asUtf8()).toList();
  }

  private static void forget(StoredTransaction tx, Arguments arguments) {
    if (tx.caller().role() != Role.ADMIN) {
      throw TidemarkException.forbidden("only an admin may have request IDs forgotten");
    }
    String name = arguments.identity();
    boolean undo = Objects.equals(arguments.undo(), true);
    if (undo && Horizon.decode(tx.get(Horizon.TABLE, Horizon.KEY)).hasForgotten(name)) {
      throw TidemarkException.badRequest(
          "the undated request IDs of " + name + " are forgotten already");
    }
    if (!undo && asked(tx).size() == MOST) {
      throw TidemarkException.badRequest("at most " + MOST + " identities can be forgotten");
    }
    tx.set(new StoredTable(ASKED).key(Bytes.utf8(name)), undo ? null : Bytes.EMPTY.array());
  }
}
