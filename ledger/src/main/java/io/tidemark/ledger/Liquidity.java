package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Each bank's funds, summed over its accounts. Balances come from the counters that payments keep
 * anyway, so the query reads no account, and payments do nothing for it.
 */
public final class Liquidity {
  /** A bank's open holds, and its accounts with credit, are summed only if it has no more. */
  static final int MOST_SUMMED = 20_000;

  /** Nor if they are larger than this, which with long messages comes first. */
  private static final int MOST_SUMMED_BYTES = 32 << 20;

  /** A page takes no further bank once it has summed this many rows, or this many bytes. */
  private static final int ROWS_PER_PAGE = 5_000;

  private static final int BYTES_PER_PAGE = 8 << 20;
  private static final int ROWS_PER_SCAN = 500;

  private Liquidity() {}

  /**
   * Asks for the totals, by bank and then by currency.
   *
   * @param bank leaves the other banks out. A member must name one
   * @param cursor the {@code next} of the page before
   */
  public record Query(@Nullable String bank, @Nullable Bytes cursor) {
    public Query {
      if (bank != null) {
        Require.name("bank", bank);
      }
    }
  }

  /**
   * One bank's funds in one currency. A sum is null if it has too many rows, or exceeds 64 bits.
   *
   * @param available the balance and the credit, less what is held
   * @param gain received from other banks less paid to them, since the last close
   */
  public record Total(
      String bank,
      String currency,
      @Nullable Long balance,
      @Nullable Long held,
      @Nullable Long credit,
      @Nullable Long available,
      @Nullable Long gain,
      boolean frozen) {}

  /** Some totals. The last page has no {@code next}. */
  public record Page(List<Total> liquidity, @Nullable Bytes next, boolean more) {}

  /** A bank's rows of one table, summed by currency. The sums are null if those are too much. */
  private record Sums(@Nullable Map<String, BigInteger> byCurrency, int rows, long bytes) {
    static Sums of(
        Transaction tx, Table table, String bank, Function<Row, Map.Entry<String, Long>> amount) {
      Map<String, BigInteger> sums = new HashMap<>();
      KeyRange rest = KeyRange.prefix(Keys.bank(bank));
      int rows = 0;
      long bytes = 0;
      while (rows <= MOST_SUMMED && bytes <= MOST_SUMMED_BYTES) {
        List<Row> some = tx.scan(table, rest, ROWS_PER_SCAN);
        for (Row row : some) {
          Map.Entry<String, Long> each = amount.apply(row);
          sums.merge(each.getKey(), big(each.getValue()), BigInteger::add);
          rows++;
          bytes += row.value().length();
        }
        if (some.size() < ROWS_PER_SCAN) {
          return new Sums(rows > MOST_SUMMED ? null : sums, rows, bytes);
        }
        rest = rest.after(some.get(some.size() - 1).key());
      }
      return new Sums(null, rows, bytes);
    }

    @Nullable BigInteger in(String currency) {
      return byCurrency == null ? null : byCurrency.getOrDefault(currency, BigInteger.ZERO);
    }
  }

  private record BankSums(String bank, Sums held, Sums credit, ToLongFunction<String> atClose) {}

  static Page page(Transaction tx, Query query) {
    KeyRange range = KeyRange.ALL;
    if (query.bank() != null) {
      Bytes bank = Keys.bank(query.bank());
      range = KeyRange.prefix(Queries.readable(tx, Access.BANK_OR_OPERATOR, bank));
    } else if (!tx.caller().readsEverything() && !Access.runsNetwork(tx.caller())) {
      throw Access.forbidden(tx, "read every bank's liquidity; name a bank");
    }
    if (query.cursor() != null) {
      range = range.after(query.cursor());
    }
    List<Row> funded = tx.scan(Tables.FUNDED, range, Queries.PAGE_ROWS + 1);
    List<Total> totals = new ArrayList<>();
    BankSums sums = null;
    int summed = 0;
    long bytes = 0;
    for (Row row : funded.subList(0, Math.min(funded.size(), Queries.PAGE_ROWS))) {
      String bank = Keys.bankOf(row.key().asUtf8());
      if (sums == null || !sums.bank().equals(bank)) {
        if (summed >= ROWS_PER_PAGE || bytes >= BYTES_PER_PAGE) {
          break;
        }
        sums = sum(tx, bank);
        summed += sums.held().rows() + sums.credit().rows();
        bytes += sums.held().bytes() + sums.credit().bytes();
      }
      totals.add(total(tx, row, sums));
    }
    boolean more = totals.size() < funded.size();
    return new Page(totals, more ? funded.get(totals.size() - 1).key() : null, more);
  }

  private static BankSums sum(Transaction tx, String bank) {
    Function<Row, Hold> hold = row -> Hold.decode(row.key(), row.value());
    return new BankSums(
        bank,
        Sums.of(tx, Tables.HOLDS, bank, hold.andThen(h -> Map.entry(h.currency(), h.amount()))),
        Sums.of(
            tx,
            Tables.CREDIT,
            bank,
            row -> Map.entry(Keys.currencyOf(row.key()), Credit.decode(row.value()).credit())),
        CycleGains.positionsAtLastClose(tx, bank));
  }

  private static Total total(Transaction tx, Row funded, BankSums sums) {
    String currency = Keys.currencyOf(funded.key());
    long position = Tables.counter(tx.get(Tables.POSITIONS, funded.key()));
    long atClose = sums.atClose().applyAsLong(funded.key().asUtf8());
    BigInteger balance = big(funded.value().asLong()).add(big(position));
    BigInteger held = sums.held().in(currency);
    BigInteger credit = sums.credit().in(currency);
    return new Total(
        sums.bank(),
        currency,
        fitting(balance),
        fitting(held),
        fitting(credit),
        held == null || credit == null ? null : fitting(balance.add(credit).subtract(held)),
        fitting(big(position).subtract(big(atClose))),
        Banks.isFrozen(tx, sums.bank()));
  }

  private static BigInteger big(long amount) {
    return BigInteger.valueOf(amount);
  }

  private static @Nullable Long fitting(@Nullable BigInteger sum) {
    return sum == null || sum.bitLength() >= Long.SIZE ? null : sum.longValue();
  }
}
