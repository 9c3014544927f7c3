package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.api.Order;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.ReadRule;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.Transaction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The procedures that only read, which show the ledger's compact records as JSON. */
public final class Queries {
  static final int PAGE_ROWS = 100;

  /** Leaves room in a result for the fields around the list. */
  private static final int PAGE_BYTES = Limits.RESULT_BYTES - 1024;

  private Queries() {}

  /** Names an account. */
  public record OfAccount(String account) {
    public OfAccount {
      Require.owned("account", account);
    }
  }

  /** Names a bank. */
  public record OfBank(String bank) {
    public OfBank {
      Require.name("bank", bank);
    }
  }

  /**
   * Asks for the payments from one bank to another.
   *
   * @param sinceMs starts at the first payment from about that time
   * @param cursor the {@code next} of the page before
   * @param follow true to get {@code more}, and a {@code next} even on the last page, from which a
   *     later call gets all that has committed since
   */
  public record Between(
      String payer,
      String payee,
      @Nullable Long sinceMs,
      @Nullable Bytes cursor,
      @Nullable Boolean follow) {
    public Between(String payer, String payee, @Nullable Long sinceMs, @Nullable Bytes cursor) {
      this(payer, payee, sinceMs, cursor, null);
    }

    public Between {
      Require.name("payer", payer);
      Require.name("payee", payee);
    }
  }

  /** Asks for a bank's shares of nettings. The other fields are as in {@link Between}. */
  public record OfParty(String bank, @Nullable Long sinceMs, @Nullable Bytes cursor) {
    public OfParty {
      Require.name("bank", bank);
    }
  }

  /**
   * An account as it stands. Its balance is what is available plus what is held, less its credit.
   *
   * @param credit null if it has none
   * @param frozen true if its bank is, and otherwise null
   */
  public record Statement(
      String account,
      String currency,
      long balance,
      long available,
      long held,
      long revision,
      @Nullable String details,
      @Nullable Long credit,
      @Nullable Boolean frozen) {}

  /** A bank's net position in each currency that it has exchanged with other banks. */
  public record Positions(String bank, Map<String, Long> positions) {}

  /**
   * A page of payments, in commit order.
   *
   * @param next null on the last page, unless the listing is followed
   * @param more null unless it is followed
   */
  public record Payments(List<Payment> payments, @Nullable Bytes next, @Nullable Boolean more) {}

  /** A page of a bank's shares of nettings, in commit order. */
  public record Nettings(List<NettingShare> nettings, Bytes next, boolean more) {}

  /** The first open holds in a bank's favour. If there are more, read the index in pages. */
  public record OpenHolds(List<Hold> holds, boolean more) {}

  /** Asks how one bank's holds in favour of another ended. The fields are as in {@link Between}. */
  public record OfPair(String payer, String payee, @Nullable Long sinceMs, @Nullable Bytes cursor) {
    public OfPair {
      Require.name("payer", payer);
      Require.name("payee", payee);
    }
  }

  /** A page of holds, in the order in which they ended. */
  public record EndedHolds(List<EndedHold> holds, Bytes next, boolean more) {}

  /** Takes no argument. */
  public record All() {}

  /** The banks that have accounts, whose names a payee needs to list what it was paid. */
  public record BankList(List<String> banks) {}

  static BankList banks(Reader reader) {
    Set<String> banks = new LinkedHashSet<>();
    List<Row> funded = reader.scan(Tables.FUNDED, KeyRange.ALL, PAGE_ROWS);
    while (!funded.isEmpty()) {
      int known = banks.size();
      funded.forEach(row -> banks.add(Keys.bankOf(row.key().asUtf8())));
      // A bank has a row for each of its currencies, and the rest of the last one's tell nothing.
      Bytes last = Keys.bank(Keys.bankOf(funded.get(funded.size() - 1).key().asUtf8()));
      var rest = new KeyRange(Objects.requireNonNull(KeyRange.prefix(last).to()), null);
      // Rows count among the keys that may be read, so this reads at most two for each bank.
      funded = reader.scan(Tables.FUNDED, rest, Math.min(PAGE_ROWS, 2 * (banks.size() - known)));
    }
    return new BankList(List.copyOf(banks));
  }

  static Statement account(Transaction tx, OfAccount query) {
    String name = query.account();
    if (!Access.readsAccount(tx, name)) {
      throw Access.forbidden(tx, "read " + name);
    }
    Account account = Accounts.find(tx, name);
    Bytes key = Keys.balance(name, account.currency());
    var funds = Holdings.balance(tx, key, Tables.counter(tx.get(Tables.AVAILABLE, key)));
    return new Statement(
        name,
        account.currency(),
        funds.balance(),
        funds.available(),
        funds.held(),
        account.revision(),
        account.details(),
        funds.credit(),
        Banks.isFrozen(tx, Keys.bankOf(name)) ? true : null);
  }

  static Positions positions(Transaction tx, OfBank query) {
    Bytes prefix = readable(tx, Tables.POSITIONS.readRule(), Keys.bank(query.bank()));
    Map<String, Long> positions = new TreeMap<>();
    for (Row row : tx.scan(Tables.POSITIONS, KeyRange.prefix(prefix), Limits.PAGE_ROWS)) {
      positions.put(Keys.currencyOf(row.key()), row.value().asLong());
    }
    return new Positions(query.bank(), positions);
  }

  static Payments payments(Transaction tx, Between query) {
    Bytes prefix = Keys.payments(query.payer(), query.payee());
    boolean follow = Objects.equals(query.follow(), true);
    Function<Row, Payment> decoder = row -> Payment.decode(row.key(), row.value(), row.version());
    var listing = new Listing<>(tx, Tables.PAYMENTS, prefix, decoder);
    Listing.Page<Payment> page;
    boolean whole = reads(tx, Tables.PAYMENTS.readRule(), prefix);
    if (whole && !Listing.isWaiting(query.cursor())) {
      page = listing.page(query.cursor(), query.sinceMs());
    } else {
      Predicate<String> granted =
          whole
              ? account -> true
              : Access.grantedAccounts(tx, prefix, query.payer(), query.payee());
      Function<Row, Stream<String>> accounts =
          decoder.andThen(paid -> Stream.of(paid.from(), paid.to()));
      Map<String, Long> grants = new HashMap<>();
      ToLongFunction<String> grantedAt =
          account -> grants.computeIfAbsent(account, name -> Access.grantedAt(tx, name));
      page =
          listing.page(
              query.cursor(),
              query.sinceMs(),
              row -> accounts.apply(row).anyMatch(granted),
              row ->
                  accounts
                      .apply(row)
                      .mapToLong(grantedAt)
                      .anyMatch(at -> at <= row.version().seqno()));
    }
    return follow
        ? new Payments(page.records(), page.next(), page.more())
        : new Payments(page.records(), page.more() ? page.next() : null, null);
  }

  static Nettings nettings(Transaction tx, OfParty query) {
    Bytes prefix = readable(tx, Tables.NETTINGS.readRule(), Keys.bank(query.bank()));
    Function<Row, NettingShare> decoder =
        row -> NettingShare.decode(row.key(), row.value(), row.version());
    var page =
        new Listing<>(tx, Tables.NETTINGS, prefix, decoder)
            .pageInParts(query.cursor(), query.sinceMs(), NettingShare::parts);
    return new Nettings(page.records(), page.next(), page.more());
  }

  static OpenHolds holds(Transaction tx, OfBank query) {
    Bytes payee = Keys.bank(query.bank());
    Predicate<String> granted =
        reads(tx, Tables.HOLDS_BY_PAYEE.readRule(), payee)
            ? account -> true
            : Access.grantedAccounts(tx, payee, query.bank());
    Function<Row, Hold> decoder = row -> Hold.decode(row.key(), row.value());
    KeyRange favoured = KeyRange.only(payee);
    Sieve sieve =
        Sieve.of(
            last ->
                tx.scanIndex(
                    Tables.HOLDS,
                    Tables.HOLDS_BY_PAYEE,
                    favoured,
                    Order.FORWARD,
                    last,
                    PAGE_ROWS + 1),
            row -> granted.test(decoder.apply(row).to()));
    List<Hold> page = page(sieve.rows(), decoder);
    return new OpenHolds(page, page.size() < sieve.rows().size() || sieve.stoppedAt() != null);
  }

  static EndedHolds endedHolds(Transaction tx, OfPair query) {
    Bytes prefix =
        readable(tx, Tables.ENDED_HOLDS.readRule(), Keys.payments(query.payer(), query.payee()));
    Function<Row, EndedHold> decoder =
        row -> EndedHold.decode(row.key(), row.value(), row.version());
    var page =
        new Listing<>(tx, Tables.ENDED_HOLDS, prefix, decoder)
            .page(query.cursor(), query.sinceMs());
    return new EndedHolds(page.records(), page.next(), page.more());
  }

  /** As many of the rows as fit in one result, which may be none. */
  static <R, T> List<T> fitting(List<R> rows, Function<R, T> decoder) {
    List<T> page = new ArrayList<>();
    int bytes = 0;
    for (R row : rows) {
      T item = decoder.apply(row);
      bytes += Json.write(item).length() + 1;
      if (page.size() == PAGE_ROWS || bytes > PAGE_BYTES) {
        break;
      }
      page.add(item);
    }
    return page;
  }

  /** The same, but refuses a first row that does not fit. */
  static <T> List<T> page(List<Row> rows, Function<Row, T> decoder) {
    List<T> page = fitting(rows, decoder);
    if (page.isEmpty() && !rows.isEmpty()) {
      throw new TidemarkException(
          ErrorCode.TOO_LARGE,
          "the record of %s is too large for a result; read it from its table"
              .formatted(rows.get(0).version()));
    }
    return page;
  }

  static Bytes readable(Transaction tx, ReadRule rule, Bytes prefix) {
    if (!reads(tx, rule, prefix)) {
      throw Access.forbidden(tx, "read under " + prefix);
    }
    return prefix;
  }

  static boolean reads(Transaction tx, ReadRule rule, Bytes prefix) {
    return tx.caller().readsEverything() || rule.allows(tx.caller(), prefix, tx);
  }
}
