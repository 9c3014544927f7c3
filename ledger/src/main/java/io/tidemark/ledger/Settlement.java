package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Transaction;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Moves money. An owner's transfer reads nothing but settings: funds, currency and the existence of
 * both accounts are bounds on its adds, so it cannot lose a race, however hot the accounts.
 */
final class Settlement {
  private static final Bound COVERED = atLeast(0).namingShortfall();
  private static final Bound COVERED_IN_SECRET = atLeast(0);

  /** An account whose credit was cut may be below zero, and can be paid all the same. */
  static final Bound EXISTS = Bound.NONE.mustExist(Declines.NO_SUCH_ACCOUNT);

  /** How a payment changes an account's available funds. */
  interface Funds {
    void add(Transaction tx, String account, String currency, long delta);
  }

  private Settlement() {}

  static void transfer(Transaction tx, Transfer transfer) {
    transfer(tx, transfer, Settlement::addAvailable);
  }

  static void transfer(Transaction tx, Transfer transfer, Funds funds) {
    Access.requireSpend(tx, transfer.from());
    Rules.in(tx)
        .requireAllow(
            tx,
            ProposedPayment.Kind.TRANSFER,
            transfer.from(),
            transfer.to(),
            transfer.amount(),
            transfer.currency(),
            null,
            transfer.message(),
            transfer.reference());
    funds.add(tx, transfer.from(), transfer.currency(), -transfer.amount());
    pay(tx, transfer, null, funds);
  }

  /** Completes a payment whose amount has already left the payer's available or held funds. */
  static void pay(Transaction tx, Transfer paid, @Nullable String hold) {
    pay(tx, paid, hold, Settlement::addAvailable);
  }

  private static void pay(Transaction tx, Transfer paid, @Nullable String hold, Funds funds) {
    Cycles.requireNotJustClosed(tx);
    funds.add(tx, paid.to(), paid.currency(), paid.amount());
    String payer = Keys.bankOf(paid.from());
    String payee = Keys.bankOf(paid.to());
    Banks.requireMayPay(tx, payer);
    Banks.requireMayBePaid(tx, payee);
    if (!payer.equals(payee)) {
      Closing closing = Closing.in(tx);
      addPosition(tx, closing, payer, paid.currency(), -paid.amount());
      addPosition(tx, closing, payee, paid.currency(), paid.amount());
    }
    Origin.append(tx, Tables.PAYMENTS, Keys.payments(payer, payee), Payment.encode(tx, paid, hold));
  }

  /** What a netting does to each account, if the caller may debit them. */
  static Map<String, Long> sums(Transaction tx, Netting netting) {
    Map<String, Long> sums = new LinkedHashMap<>();
    for (Netting.Leg leg : netting.legs()) {
      if (leg.amount() < 0 && !Access.netsAsOperator(tx)) {
        Access.requireSpend(tx, leg.account());
      }
      sums.merge(leg.account(), leg.amount(), Long::sum);
    }
    return sums;
  }

  static void requireMayTakePart(Transaction tx, String account, long sum) {
    if (sum < 0) {
      Banks.requireMayPay(tx, Keys.bankOf(account));
    } else if (!Access.netsAsOperator(tx)) { // Whoever winds a revoked bank up may still credit it.
      Banks.requireMayBePaid(tx, Keys.bankOf(account));
    }
  }

  static void net(Transaction tx, Netting netting) {
    net(tx, netting, Settlement::addAvailable);
  }

  static void net(Transaction tx, Netting netting, Funds funds) {
    Map<String, Long> sums = sums(tx, netting);
    if (!Access.netsAsOperator(tx)) {
      Rules.in(tx).requireAllow(tx, netting);
    }
    Cycles.requireNotJustClosed(tx);
    sums.forEach((account, sum) -> requireMayTakePart(tx, account, sum));
    // Credits go first, so that a lack of funds does not hide a payee that does not exist.
    for (boolean debits : new boolean[] {false, true}) {
      for (Map.Entry<String, Long> sum : sums.entrySet()) {
        if ((sum.getValue() < 0) == debits) {
          funds.add(tx, sum.getKey(), netting.currency(), sum.getValue());
        }
      }
    }
    String sender = tx.caller().name();
    Map<String, List<Netting.Leg>> shares = new LinkedHashMap<>();
    shares.put(sender, new ArrayList<>());
    for (Netting.Leg leg : netting.legs()) {
      shares.computeIfAbsent(Keys.bankOf(leg.account()), absent -> new ArrayList<>()).add(leg);
    }
    Closing closing = Closing.in(tx);
    shares.forEach(
        (party, legs) -> {
          long net = 0;
          for (Netting.Leg leg : legs) {
            net += leg.amount();
          }
          if (net != 0) {
            addPosition(tx, closing, party, netting.currency(), net);
          }
          boolean told = party.equals(sender) || !Access.actsForNetwork(tx);
          NettingShare.append(tx, party, netting, legs, told ? netting.message() : null);
        });
  }

  static void fund(Transaction tx, Fund fund) {
    Access.requireRunsNetwork(tx, "bring money in");
    addAvailable(tx, fund.account(), fund.currency(), fund.amount());
    changeSupply(tx, fund, fund.amount());
  }

  static void defund(Transaction tx, Fund fund) {
    Access.requireRunsNetwork(tx, "take money out");
    Banks.requireMayPay(tx, Keys.bankOf(fund.account()));
    addAvailable(tx, fund.account(), fund.currency(), -fund.amount());
    changeSupply(tx, fund, -fund.amount());
    tx.atEnd(() -> requireOwnMoney(tx, fund));
  }

  /**
   * Only an account's own money can leave: neither its credit nor what is held. The bound applies
   * to the transaction's sum, so it must be set after the last change of that credit.
   */
  private static void requireOwnMoney(Transaction tx, Fund fund) {
    Bytes key = Keys.balance(fund.account(), fund.currency());
    long credit = Credit.decode(tx.get(Tables.CREDIT, key)).credit();
    tx.add(Tables.AVAILABLE, key, 0, atLeast(credit).namingShortfall());
  }

  private static void changeSupply(Transaction tx, Fund fund, long amount) {
    String bank = Keys.bankOf(fund.account());
    Accounts.addFunded(tx, bank, fund.currency(), amount);
    Origin.append(tx, Tables.FUNDINGS, Keys.bank(bank), Funding.encode(tx, fund, amount));
  }

  /** Declines the transaction unless the account exists in the currency and covers a debit. */
  static void addAvailable(Transaction tx, String account, String currency, long delta) {
    Bound bound = delta < 0 ? covered(tx, account) : EXISTS;
    tx.add(Tables.AVAILABLE, Keys.balance(account, currency), delta, bound);
  }

  /** The bound for a debit of the account. */
  static Bound covered(Transaction tx, String account) {
    return Access.seesShortfall(tx, account) ? COVERED : COVERED_IN_SECRET;
  }

  private static Bound atLeast(long available) {
    return Bound.atLeast(available, Declines.INSUFFICIENT_FUNDS)
        .mustExist(Declines.NO_SUCH_ACCOUNT);
  }

  private static void addPosition(
      Transaction tx, @Nullable Closing closing, String bank, String currency, long delta) {
    tx.add(Tables.POSITIONS, Keys.position(bank, currency), delta, Bound.NONE);
    if (closing != null) {
      closing.noteMove(tx, bank, currency, delta);
    }
  }
}
