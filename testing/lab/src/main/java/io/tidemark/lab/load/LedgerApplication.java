package io.tidemark.lab.load;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.procedure.Table;
import io.tidemark.client.Snapshot;
import io.tidemark.lab.load.check.Balances;
import io.tidemark.lab.load.traffic.Account;
import io.tidemark.lab.load.traffic.Order;
import io.tidemark.lab.load.traffic.Population;
import io.tidemark.ledger.Books;
import io.tidemark.ledger.Hold;
import io.tidemark.ledger.Keys;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.NettingShare;
import io.tidemark.ledger.Open;
import io.tidemark.ledger.Payment;
import io.tidemark.ledger.Tables;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** The load in the words of the built-in ledger. */
enum LedgerApplication implements Application {
  INSTANCE;

  private static final int ROWS_AT_ONCE = 1024;

  private static final Schema SCHEMA =
      new Schema(
          Tables.ACCOUNTS.name(),
          Tables.AVAILABLE.name(),
          Tables.HELD.name(),
          Tables.HOLDS.name(),
          Tables.HOLDS_BY_PAYEE.name(),
          Tables.PAYMENTS.name(),
          Tables.NETTINGS.name());

  @Override
  public Schema schema() {
    return SCHEMA;
  }

  @Override
  public Call call(Order order) {
    return Call.of(order);
  }

  @Override
  public Call open(Map<Account, String> details) {
    return new Call(
        Ledger.OPEN,
        new Open(
            details.entrySet().stream()
                .map(
                    e ->
                        new Open.NewAccount(
                            e.getKey().name(),
                            Call.CURRENCY,
                            e.getKey().openingBalance(),
                            Call.text(e.getValue())))
                .toList()));
  }

  @Override
  public Bytes balanceKey(Account account) {
    return Keys.balance(account.name(), Call.CURRENCY);
  }

  @Override
  public String details(Row account) {
    return requireNonNullElse(io.tidemark.ledger.Account.decode(account.value()).details(), "");
  }

  @Override
  public String payee(Row hold) {
    return Hold.decode(hold.key(), hold.value()).to();
  }

  @Override
  public Paid paid(Row payment) {
    Payment paid = Payment.decode(payment.key(), payment.value());
    return new Paid(paid.from(), paid.to(), paid.amount(), requireNonNullElse(paid.message(), ""));
  }

  @Override
  public List<Leg> legs(Row netting) {
    return NettingShare.decode(netting.key(), netting.value()).legs().stream()
        .map(leg -> new Leg(leg.account(), leg.amount()))
        .toList();
  }

  @Override
  public Reckoning reckon(Snapshot snapshot, int banks, AccountRanges ranges, LongAdder rows) {
    var books = new Books(false);
    var balances = new Balances(banks);
    ranges.map(range -> read(snapshot, range, banks, books, rows)).forEach(balances::add);
    List<String> faults =
        books.report().faults().stream()
            .map(fault -> "at " + snapshot.version() + ", " + fault)
            .toList();
    return new Reckoning(snapshot.version(), balances, faults);
  }

  private static Balances read(
      Snapshot snapshot, KeyRange range, int banks, Books books, LongAdder rows) {
    var balances = new Balances(banks);
    for (Table table : books.tables()) {
      for (List<Row> some : Iterables.partition(snapshot.scan(table.name(), range), ROWS_AT_ONCE)) {
        some.forEach(row -> enter(balances, banks, table, row));
        synchronized (books) {
          some.forEach(row -> books.add(table, row.key(), row.value()));
        }
        rows.add(some.size());
      }
    }
    return balances;
  }

  private static void enter(Balances balances, int banks, Table table, Row row) {
    boolean available = table.equals(Tables.AVAILABLE);
    if (available || table.equals(Tables.HELD)) {
      Account account = Account.named(Keys.accountOf(row.key()));
      if (account != null) {
        long amount = row.value().asLong();
        balances.enter(account, amount, available ? 0 : amount);
      }
    } else if (table.equals(Tables.POSITIONS) && Keys.currencyOf(row.key()).equals(Call.CURRENCY)) {
      int bank = Population.bankNamed(Keys.bankOf(row.key().asUtf8()));
      if (bank >= 0 && bank < banks) {
        balances.enterPosition(bank, row.value().asLong());
      }
    }
  }
}
