package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Role;
import io.tidemark.api.Row;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lists a bank's accounts and the holds on them, by name. An operator gets those of a frozen bank,
 * since it must release and defund them, but not their details, messages or references.
 */
public final class Holdings {
  private Holdings() {}

  /**
   * Names a bank.
   *
   * @param cursor the {@code next} of the page before
   */
  public record Query(String bank, @Nullable Bytes cursor) {
    public Query {
      Require.name("bank", bank);
    }
  }

  /**
   * An account's funds. Its balance is what is available plus what is held, less its credit.
   *
   * @param credit null if it has none
   */
  public record Balance(
      String account,
      String currency,
      long balance,
      long available,
      long held,
      @Nullable Long credit) {}

  /** A page of accounts. The last has no {@code next}. */
  public record Balances(List<Balance> balances, @Nullable Bytes next, boolean more) {}

  /** A page of open holds. The last has no {@code next}. */
  public record PlacedHolds(List<Hold> holds, @Nullable Bytes next, boolean more) {}

  private record Page<T>(List<T> items, @Nullable Bytes next) {}

  static Balances balances(Transaction tx, Query query) {
    var page =
        page(tx, Tables.AVAILABLE, query, row -> balance(tx, row.key(), row.value().asLong()));
    return new Balances(page.items, page.next, page.next != null);
  }

  static PlacedHolds placedHolds(Transaction tx, Query query) {
    Function<Row, Hold> decoder = row -> Hold.decode(row.key(), row.value());
    boolean operator = tx.caller().role() == Role.OPERATOR;
    var page =
        page(tx, Tables.HOLDS, query, operator ? decoder.andThen(Hold::withoutText) : decoder);
    return new PlacedHolds(page.items, page.next, page.next != null);
  }

  static Balance balance(Transaction tx, Bytes key, long available) {
    long held = Tables.counter(tx.get(Tables.HELD, key));
    long credit = Credit.decode(tx.get(Tables.CREDIT, key)).credit();
    return new Balance(
        Keys.accountOf(key),
        Keys.currencyOf(key),
        available + held - credit,
        available,
        held,
        credit == 0 ? null : credit);
  }

  private static <T> Page<T> page(
      Transaction tx, Table table, Query query, Function<Row, T> decoder) {
    Bytes bank = Keys.bank(query.bank());
    if (tx.caller().role() != Role.OPERATOR) {
      Queries.readable(tx, table.readRule(), bank);
    } else if (!Banks.isFrozen(tx.rights(), query.bank()) || !Banks.isFrozen(tx, query.bank())) {
      throw Access.forbidden(tx, "read the funds of " + query.bank() + ", which is not frozen");
    }
    Bytes from = query.cursor() == null ? bank : bank.concat(query.cursor());
    var rest = new KeyRange(from, KeyRange.prefix(bank).to());
    List<Row> rows = tx.scan(table, rest, Queries.PAGE_ROWS + 1);
    List<T> items = Queries.page(rows, decoder);
    if (items.size() == rows.size()) {
      return new Page<>(items, null);
    }
    Bytes next = rows.get(items.size()).key();
    return new Page<>(items, next.slice(bank.length(), next.length()));
  }
}
