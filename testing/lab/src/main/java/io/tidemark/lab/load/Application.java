package io.tidemark.lab.load;

import io.tidemark.api.Bytes;
import io.tidemark.api.Row;
import io.tidemark.client.Snapshot;
import io.tidemark.lab.load.traffic.Account;
import io.tidemark.lab.load.traffic.Order;
import io.tidemark.lab.load.traffic.Traffic;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/**
 * How the load's orders, and the rows that they leave, are spelt in the application that runs them.
 */
public interface Application {
  /**
   * The names of the tables. All keys start with a bank's name and a slash, those of payments with
   * the payer's and then the payee's, and an account's record lies under its name.
   */
  record Schema(
      String accounts,
      String available,
      String held,
      String holds,
      String holdsByPayee,
      String payments,
      String legs) {}

  /** What a payment's row says. */
  record Paid(String from, String to, long amount, String message) {}

  /** One account's part in a netting. */
  record Leg(String account, long amount) {}

  static Application of(Traffic traffic) {
    return switch (traffic.application) {
      case LEDGER -> LedgerApplication.INSTANCE;
      case EXAMPLE -> ExampleApplication.INSTANCE;
    };
  }

  Schema schema();

  Call call(Order order);

  /** Opens accounts with these details, unless they are open. */
  Call open(Map<Account, String> details);

  /** The key of an account's available and held amounts. */
  Bytes balanceKey(Account account);

  String details(Row account);

  String payee(Row hold);

  Paid paid(Row payment);

  List<Leg> legs(Row netting);

  /** Scans the books, counting the rows as it goes. */
  Reckoning reckon(Snapshot snapshot, int banks, AccountRanges ranges, LongAdder rows);
}
