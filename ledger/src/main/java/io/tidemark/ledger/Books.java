package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the books balance, given every row of the tables in {@link #BALANCES} at one version,
 * in any order. Given those in {@link #HISTORY} too, it also checks that the recorded payments and
 * nettings explain each account's balance, so that none was lost or paid twice.
 *
 * <p>Memory grows with banks and open holds, not with accounts or payments. Not thread-safe.
 */
public final class Books {
  public static final List<Table> BALANCES =
      List.of(
          Tables.SUPPLY,
          Tables.FUNDED,
          Tables.POSITIONS,
          Tables.HOLDS,
          Tables.HELD,
          Tables.AVAILABLE);

  public static final List<Table> HISTORY =
      List.of(Tables.ACCOUNTS, Tables.PAYMENTS, Tables.NETTINGS);

  private static final int MAX_FAULTS = 100;

  private final boolean withHistory;
  private final Map<String, Long> supply = new TreeMap<>();
  private final Map<Bytes, Book> books = new HashMap<>();

  /** The held amount less the open holds, by balance key. Accounts that agree are left out. */
  private final Map<Bytes, Long> heldWithoutHold = new TreeMap<>();

  private final List<String> overdrawn = new ArrayList<>();
  private Bytes lastPosition = Bytes.EMPTY;
  private @Nullable Book lastBook;

  /** One currency across all banks. */
  public record Total(String currency, long supply, long available, long held, long accounts) {}

  /** The totals, and up to 100 faults in words. The books balance if there is no fault. */
  public record Report(List<Total> totals, List<String> faults) {}

  /** One bank in one currency. */
  private static final class Book {
    long funded;
    long position;
    long available;
    long held;
    long accounts;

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

  /** Takes one row of one of the {@link #tables}. */
  public void add(Table table, Bytes key, Bytes value) {
    if (table.equals(Tables.AVAILABLE)) {
      Book book = addBalance(key, value.asLong());
      book.available += value.asLong();
      book.accounts++;
    } else if (table.equals(Tables.PAYMENTS)) {
      Payment payment = Payment.decode(key, value);
      explain(payment.from(), payment.currency(), -payment.amount());
      explain(payment.to(), payment.currency(), payment.amount());
    } else if (table.equals(Tables.HELD)) {
      addBalance(key, value.asLong()).held += value.asLong();
      addHeld(key, value.asLong());
    } else if (table.equals(Tables.HOLDS)) {
      Hold hold = Hold.decode(key, value);
      addHeld(Keys.balance(hold.from(), hold.currency()), -hold.amount());
    } else if (table.equals(Tables.ACCOUNTS)) {
      Account account = Account.decode(value);
      explain(key.asUtf8(), account.currency(), account.openingBalance());
    } else if (table.equals(Tables.NETTINGS)) {
      NettingShare share = NettingShare.decode(key, value);
      share.legs().forEach(leg -> explain(leg.account(), share.currency(), leg.amount()));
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

  public Report report() {
    List<String> faults = new ArrayList<>();
    List<Total> totals = totals();
    for (Total total : totals) {
      if (total.available() + total.held() != total.supply()) {
        faults.add(
            "%s is not conserved: accounts have %d of a supply of %d"
                .formatted(total.currency(), total.available() + total.held(), total.supply()));
      }
    }
    faults.addAll(overdrawn);
    new TreeMap<>(books).forEach((key, book) -> checkBank(key.asUtf8(), book, faults));
    heldWithoutHold.forEach(
        (key, excess) ->
            faults.add("%s differs from its open holds by %d".formatted(key.asUtf8(), excess)));
    return new Report(totals, faults.stream().limit(MAX_FAULTS).toList());
  }

  private List<Total> totals() {
    Map<String, Total> totals = new TreeMap<>();
    supply.forEach(
        (currency, amount) -> totals.put(currency, new Total(currency, amount, 0, 0, 0)));
    books.forEach(
        (key, book) -> {
          String currency = Keys.currencyOf(key);
          Total sum = totals.getOrDefault(currency, new Total(currency, 0, 0, 0, 0));
          totals.put(
              currency,
              new Total(
                  currency,
                  sum.supply(),
                  sum.available() + book.available,
                  sum.held() + book.held,
                  sum.accounts() + book.accounts));
        });
    return List.copyOf(totals.values());
  }

  private void checkBank(String name, Book book, List<String> faults) {
    long gained = book.available + book.held - book.funded;
    if (gained != book.position) {
      faults.add(
          "%s has a position of %d, but its accounts gained %d"
              .formatted(name, book.position, gained));
    }
    if (withHistory && book.unexplained != 0) {
      faults.add(name + " has a balance that its payments and nettings do not explain");
    }
  }

  private Book addBalance(Bytes key, long amount) {
    if (amount < 0 && overdrawn.size() < MAX_FAULTS) {
      overdrawn.add("%s is overdrawn: %d".formatted(key.asUtf8(), amount));
    }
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

  private void explain(String account, String currency, long amount) {
    weigh(account, currency, -amount);
  }

  private Book weigh(String account, String currency, long amount) {
    Book book = book(Keys.position(Keys.bankOf(account), currency));
    book.unexplained += weight(account) * amount;
    return book;
  }

  private Book book(Bytes positionKey) {
    return books.computeIfAbsent(positionKey, _ -> new Book());
  }

  /** Odd, so that no amount times it is zero. */
  private static long weight(String account) {
    long hash = 0;
    for (int i = 0; i < account.length(); i++) {
      hash = (hash + account.charAt(i)) * 0x9e3779b97f4a7c15L;
      hash ^= hash >>> 29;
    }
    return hash | 1;
  }
}
