package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.api.Role;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Transaction;
import java.util.ArrayList;
import java.util.List;

/** Opens accounts, and sets their details and their credit. */
final class Accounts {
  /** A close reads two rows for each bank and currency, and must fit in one transaction. */
  private static final int MOST_CURRENCIES = 100;

  private Accounts() {}

  static Open.Result open(Transaction tx, Open open) {
    open.accounts().forEach(wanted -> requireMayOpen(tx, wanted));
    if (!Access.actsForNetwork(tx)) {
      requireFewCurrencies(tx, open);
    }
    int opened = 0;
    for (Open.NewAccount wanted : open.accounts()) {
      Bytes stored = tx.get(Tables.ACCOUNTS, Bytes.utf8(wanted.account()));
      if (stored == null) {
        create(tx, wanted);
        opened++;
      } else if (!matches(Account.decode(stored), wanted)) {
        throw Declines.ACCOUNT_EXISTS;
      }
    }
    return new Open.Result(opened, open.accounts().size() - opened);
  }

  static Open.Check check(Transaction tx, Open open) {
    List<Integer> conflicts = new ArrayList<>();
    for (int i = 0; i < open.accounts().size(); i++) {
      Open.NewAccount wanted = open.accounts().get(i);
      requireMayOpen(tx, wanted);
      Bytes stored = tx.get(Tables.ACCOUNTS, Bytes.utf8(wanted.account()));
      if (stored != null && !matches(Account.decode(stored), wanted)) {
        conflicts.add(i);
      }
    }
    return new Open.Check(conflicts);
  }

  static void amend(Transaction tx, Amend amend) {
    if (tx.caller().role() != Role.ADMIN) {
      amend.changes().forEach(change -> Access.requireSpend(tx, change.account()));
    }
    for (Amend.Change change : amend.changes()) {
      Bytes key = Bytes.utf8(change.account());
      Account old = find(tx, change.account());
      Long expected = change.ifRevision();
      if (expected != null && expected != old.revision()) {
        throw Declines.STALE_REVISION;
      }
      Account amended =
          new Account(old.currency(), old.openingBalance(), old.revision() + 1, change.details());
      tx.put(Tables.ACCOUNTS, key, amended.encode());
    }
  }

  static void limit(Transaction tx, Limit limit) {
    Access.requireRunsNetwork(tx, "give credit");
    Bytes key = Keys.balance(limit.account(), find(tx, limit.account()).currency());
    long before = Credit.decode(tx.get(Tables.CREDIT, key)).credit();
    tx.add(Tables.AVAILABLE, key, limit.credit() - before, Bound.NONE);
    long available = Tables.counter(tx.get(Tables.AVAILABLE, key));
    Credit credit = new Credit(limit.credit(), Math.max(0, -available));
    if (credit.equals(Credit.NONE)) {
      tx.delete(Tables.CREDIT, key);
    } else {
      tx.put(Tables.CREDIT, key, credit.encode());
    }
  }

  /** Counts money that enters the network, or leaves it if the amount is negative. */
  static void addFunded(Transaction tx, String bank, String currency, long amount) {
    tx.add(Tables.FUNDED, Keys.position(bank, currency), amount, Bound.NONE);
    tx.add(Tables.SUPPLY, Bytes.utf8(currency), amount, Bound.NONE);
  }

  static Account find(Transaction tx, String name) {
    Bytes stored = tx.get(Tables.ACCOUNTS, Bytes.utf8(name));
    if (stored == null) {
      throw Declines.NO_SUCH_ACCOUNT;
    }
    return Account.decode(stored);
  }

  private static void requireMayOpen(Transaction tx, Open.NewAccount wanted) {
    if (Access.actsForNetwork(tx)) {
      return;
    }
    if (!Access.is(tx.caller(), Keys.bankOf(wanted.account()))) {
      throw Access.forbidden(tx, "open " + wanted.account());
    }
    if (wanted.balance() != 0) {
      throw Access.forbidden(tx, "create money: only an admin or operator gives opening balances");
    }
  }

  /** For a member's own accounts. An operator may give a bank more. */
  private static void requireFewCurrencies(Transaction tx, Open open) {
    String bank = tx.caller().name();
    long added =
        open.accounts().stream()
            .map(Open.NewAccount::currency)
            .distinct()
            .filter(currency -> tx.get(Tables.FUNDED, Keys.position(bank, currency)) == null)
            .count();
    if (added > 0) {
      int had = tx.scan(Tables.FUNDED, KeyRange.prefix(Keys.bank(bank)), MOST_CURRENCIES).size();
      Limits.require("the number of the currencies of " + bank, had + added, MOST_CURRENCIES);
    }
  }

  private static boolean matches(Account account, Open.NewAccount wanted) {
    return account.currency().equals(wanted.currency())
        && account.openingBalance() == wanted.balance();
  }

  private static void create(Transaction tx, Open.NewAccount wanted) {
    String name = wanted.account();
    String currency = wanted.currency();
    long balance = wanted.balance();
    Account account = new Account(currency, balance, 1, wanted.details());
    tx.put(Tables.ACCOUNTS, Bytes.utf8(name), account.encode());
    tx.put(Tables.AVAILABLE, Keys.balance(name, currency), Bytes.ofLong(balance));
    addFunded(tx, Keys.bankOf(name), currency, balance);
    if (balance != 0) {
      Origin.append(tx, Tables.FUNDINGS, Keys.bank(Keys.bankOf(name)), Funding.encode(tx, wanted));
    }
  }
}
