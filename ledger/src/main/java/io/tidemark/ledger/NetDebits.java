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
  private final Map<Bytes, BigInteger> sums = new LinkedHashMap<>();

  @Override
  public void add(Transaction tx, String account, String currency, long delta) {
    Bytes key = Keys.balance(account, currency);
    tx.add(Tables.AVAILABLE, key, delta, Settlement.EXISTS);
    sums.merge(key, BigInteger.valueOf(delta), BigInteger::add);
  }

  /** Call it after the last payment. */
  void requireCovered(Transaction tx) {
    sums.forEach(
        (key, sum) -> {
          if (sum.signum() < 0) {
            tx.add(Tables.AVAILABLE, key, 0, Settlement.COVERED);
          }
        });
  }
}
