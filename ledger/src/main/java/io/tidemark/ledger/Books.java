package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the books balance, given every row of the tables in {@link #BALANCES} at one version,
 * in any order. Given those in {@link #HISTORY} too, it also checks that the recorded payments,
 * nettings and fundings explain each account's balance, so that none was lost or paid twice.
 *
 * <p>Memory grows with banks, cycles, open holds and accounts beyond their credit, not with other
 * accounts or with payments. Not thread-safe.
 */
public final class Books {
  public static final List<Table> BALANCES =
      List.of(
          Tables.SUPPLY,
          Tables.FUNDED,
          Tables.POSITIONS,
          Tables.CLOSED_POSITIONS,
          Tables.CYCLES,
          Tables.RULES,
          Tables.CREDIT,
          Tables.HOLDS,
          Tables.HELD,
          Tables.AVAILABLE);

  public static final List<Table> HISTORY =
      List.of(Tables.ACCOUNTS, Tables.PAYMENTS, Tables.NETTINGS, Tables.FUNDINGS);

  private static final int MAX_FAULTS = 100;

  private final boolean withHistory;
  private final Map<String, Long> supply = new TreeMap<>();
  private final Map<Bytes, Book> books = new HashMap<>();

  /** The held amount less the open holds, by balance key. Accounts that agree are left out. */
  private final Map<Bytes, Long> heldWithoutHold = new TreeMap<>();

  /** The available amounts that are below zero, and how far below each may be, by balance key. */
  private final Map<Bytes, Long> belowZero = new TreeMap<>();

  private final Map<Bytes, Long> excess = new HashMap<>();
  private final CycleCheck cycles = new CycleCheck();
  private Bytes lastPosition = Bytes.EMPTY;
  private @Nullable Book lastBook;

  /** One currency across all banks. */
  public record Total(
      String currency, long supply, long available, long held, long credit, long accounts) {
    /** The sum of all balances. */
    public long balances() {
      return available + held - credit;
    }
  }

  /** The totals, and up to 100 faults in words. The books balance if there is no fault. */
  public record Report(List<Total> totals, List<String> faults) {}

  /** One bank in one currency. */
  private static final class Book {
    long funded;
    long position;
    long available;
    long held;
    long credit;
    long accounts;
    long closedPosition;
    long gainedInCycles;

    /**
     * The sum, over accounts, of a hash of the name times the part of the balance that no record
     * explains. It is zero if every part is, and otherwise only by a chance of about 2^-60.
     */
    long unexplained;
  }

  public Books(boolean withHistory) {
    this.withHistory = withHistory;
  }

  /** The tables whose rows this check needs. */
  public List<Table> tables() {
    return withHistory ? Stream.concat(BALANCES.stream(), HISTORY.stream()).toList() : BALANCES;
  }

  /**
   * Takes one row of one of the {@link #tables}, which must come in that order. With the history,
   * each cycle's gains are then checked against its payments and nettings too.
   */
  public void add(Table table, Row row) {
    if (withHistory && table.equals(Tables.CYCLES)) {
      cycles.noteClose(row);
    }
    add(table, row.key(), row.value());
  }

  /** Says that the records up to this ID come as {@linkplain #addTotal totals}, not as rows. */
  public void takeTotalsThrough(TxId last) {
    cycles.lackEntriesThrough(last);
  }

  /** Takes one row in any order. A cycle that comes so is not checked against its entries. */
  public void add(Table table, Bytes key, Bytes value) {
    if (table.equals(Tables.AVAILABLE)) {
      Book book = addBalance(key, value.asLong());
      book.available += value.asLong();
      book.accounts++;
      if (value.asLong() < 0) {
        belowZero.put(key, value.asLong());
      }
    } else if (table.layout() == Table.Layout.RECORD) {
      total(table, key, value, this::addTotal);
      cycles.addRecord(table, key, value);
    } else if (table.equals(Tables.HELD)) {
      addBalance(key, value.asLong()).held += value.asLong();
      addHeld(key, value.asLong());
    } else if (table.equals(Tables.CREDIT)) {
      Credit credit = Credit.decode(value);
      addBalance(key, -credit.credit()).credit += credit.credit();
      if (credit.excess() > 0) {
        excess.put(key, credit.excess());
      }
    } else if (table.equals(Tables.CYCLES)) {
      cycles.addRow(
          key, value, (position, gain) -> book(Bytes.utf8(position)).gainedInCycles += gain);
    } else if (table.equals(Tables.CLOSED_POSITIONS)) {
      if (Closing.movedPositionOf(key) == null) {
        book(key).closedPosition = value.asLong();
      }
    } else if (table.equals(Tables.RULES)) {
      if (key.equals(Closing.KEY)) {
        cycles.leaveOut(Closing.decode(value).cycle());
      }
    } else if (table.equals(Tables.HOLDS)) {
      Hold hold = Hold.decode(key, value);
      addHeld(Keys.balance(hold.from(), hold.currency()), -hold.amount());
    } else if (table.equals(Tables.ACCOUNTS)) {
      Account account = Account.decode(value);
      explain(key.asUtf8(), account.currency(), account.openingBalance(), this::addTotal);
    } else if (table.equals(Tables.POSITIONS)) {
      book(key).position = value.asLong();
    } else if (table.equals(Tables.FUNDED)) {
      book(key).funded = value.asLong();
    } else if (table.equals(Tables.SUPPLY)) {
      supply.put(key.asUtf8(), value.asLong());
    } else {
      throw new IllegalArgumentException(table.name() + " is no part of the books");
    }
  }

  /** Takes one of a period's totals, in place of the rows of a record table that make it up. */
  public void addTotal(String name, long amount) {
    book(Bytes.utf8(name)).unexplained -= amount;
  }

  /**
   * Adds what a row explains to the total of each bank and currency: for each account that it
   * moves, a hash of the name times the amount. Periods store these, so the hash cannot change.
   */
  static void total(Table table, Bytes key, Bytes value, ObjLongConsumer<String> totals) {
    if (table.equals(Tables.PAYMENTS)) {
      Payment payment = Payment.decode(key, value);
      explain(payment.from(), payment.currency(), -payment.amount(), totals);
      explain(payment.to(), payment.currency(), payment.amount(), totals);
    } else if (table.equals(Tables.NETTINGS)) {
      NettingShare share = NettingShare.decode(key, value);
      share.legs().forEach(leg -> explain(leg.account(), share.currency(), leg.amount(), totals));
    } else if (table.equals(Tables.FUNDINGS)) {
      Funding funding = Funding.decode(key, value);
      if (!funding.opening()) { // The account's own row explains that.
        explain(funding.account(), funding.currency(), funding.amount(), totals);
      }
    }
  }

  public Report report() {
    List<String> faults = new ArrayList<>();
    List<Total> totals = totals();
    for (Total total : totals) {
      if (total.balances() != total.supply()) {
        faults.add(
            "%s is not conserved: accounts have %d of a supply of %d"
                .formatted(total.currency(), total.balances(), total.supply()));
      }
    }
    belowZero.forEach(
        (key, available) -> {
          if (available < -excess.getOrDefault(key, 0L)) {
            faults.add("%s is overdrawn: %d".formatted(key.asUtf8(), available));
          }
        });
    faults.addAll(cycles.faults());
    new TreeMap<>(books).forEach((key, book) -> checkBank(key.asUtf8(), book, faults));
    heldWithoutHold.forEach(
        (key, excess) ->
            faults.add("%s differs from its open holds by %d".formatted(key.asUtf8(), excess)));
    return new Report(totals, faults.stream().limit(MAX_FAULTS).toList());
  }

  private List<Total> totals() {
    Map<String, Total> totals = new TreeMap<>();
    supply.forEach(
        (currency, amount) -> totals.put(currency, new Total(currency, amount, 0, 0, 0, 0)));
    books.forEach(
        (key, book) -> {
          String currency = Keys.currencyOf(key);
          Total sum = totals.getOrDefault(currency, new Total(currency, 0, 0, 0, 0, 0));
          totals.put(
              currency,
              new Total(
                  currency,
                  sum.supply(),
                  sum.available() + book.available,
                  sum.held() + book.held,
                  sum.credit() + book.credit,
                  sum.accounts() + book.accounts));
        });
    return List.copyOf(totals.values());
  }

  private void checkBank(String name, Book book, List<String> faults) {
    long gained = book.available + book.held - book.credit - book.funded;
    if (gained != book.position) {
      faults.add(
          "%s has a position of %d, but its accounts gained %d"
              .formatted(name, book.position, gained));
    }
    if (!cycles.hasPages() && book.gainedInCycles != book.closedPosition) {
      faults.add(
          "%s had a position of %d at the last close, but its cycles add up to %d"
              .formatted(name, book.closedPosition, book.gainedInCycles));
    }
    if (withHistory && book.unexplained != 0) {
      faults.add(name + " has a balance that its payments, nettings and fundings do not explain");
    }
  }

  private Book addBalance(Bytes key, long amount) {
    if (withHistory) {
      return weigh(Keys.accountOf(key), Keys.currencyOf(key), amount);
    }
    // Scans come in key order, so nearly every balance belongs to the book of the one before.
    if (lastBook == null || !Keys.isUnder(key, lastPosition)) {
      lastPosition = Keys.position(Keys.bankOf(Keys.accountOf(key)), Keys.currencyOf(key));
      lastBook = book(lastPosition);
    }
    return lastBook;
  }

  private void addHeld(Bytes key, long amount) {
    if (amount != 0) {
      heldWithoutHold.merge(key, amount, (a, b) -> a + b == 0 ? null : a + b);
    }
  }

  private static void explain(
      String account, String currency, long amount, ObjLongConsumer<String> totals) {
    totals.accept(Keys.bankOf(account) + '/' + currency, weight(account) * amount);
  }

  private Book weigh(String account, String currency, long amount) {
    Book book = book(Keys.position(Keys.bankOf(account), currency));
    book.unexplained += weight(account) * amount;
    return book;
  }

  private Book book(Bytes positionKey) {
    return books.computeIfAbsent(positionKey, absent -> new Book());
  }

  /** Odd, so that no amount times it is zero. */
  static long weight(String account) {
    long hash = 0;
    for (int i = 0; i < account.length(); i++) {
      hash = (hash + account.charAt(i)) * 0x9e3779b97f4a7c15L;
      hash ^= hash >>> 29;
    }
    return hash | 1;
  }
}
