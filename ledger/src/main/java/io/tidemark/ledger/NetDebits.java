package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Transaction;
import java.math.BigInteger;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The payments of a batch, by account. One that they leave no worse off needs no funds, so an
 * account that is beyond its credit can pass on what it is paid.
 */
final class NetDebits implements Settlement.Funds {
  private final Map<Bytes, Movements> byAccount = new LinkedHashMap<>();
  private int call;

  private static final class Movements {
    BigInteger sum = BigInteger.ZERO;
    long largestDebit;
    int callOfLargestDebit;
  }

  void beginCall(int number) {
    call = number;
  }

  @Override
  public void add(Transaction tx, String account, String currency, long delta) {
    Bytes key = Keys.balance(account, currency);
    tx.add(Tables.AVAILABLE, key, delta, Settlement.EXISTS);
    Movements movements = byAccount.computeIfAbsent(key, absent -> new Movements());
    movements.sum = movements.sum.add(BigInteger.valueOf(delta));
    if (-delta >= movements.largestDebit) {
      movements.largestDebit = -delta;
      movements.callOfLargestDebit = call;
    }
  }

  /** Call it after the last payment. A lack of funds is blamed on the account's largest debit. */
  void requireCovered(Transaction tx) {
    byAccount.forEach(
        (key, movements) -> {
          if (movements.sum.signum() < 0) {
            tx.beginCall(movements.callOfLargestDebit);
            tx.add(Tables.AVAILABLE, key, 0, Settlement.covered(tx, Keys.accountOf(key)));
          }
        });
  }
}
