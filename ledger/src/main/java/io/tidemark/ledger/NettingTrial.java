package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.Shortfall;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Decline;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import java.math.BigInteger;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Says what a netting would come to. The verdict is that of the netting itself, which is attempted
 * and undone. This only adds the accounts that are to blame.
 *
 * @param sums what the netting does to each account
 */
record NettingTrial(Transaction tx, String currency, Map<String, Long> sums) {
  static Netting.Check check(Transaction tx, Netting netting) {
    String reason = tx.attempt(Ledger.NET, netting).declineReason();
    var trial = new NettingTrial(tx, netting.currency(), Settlement.sums(tx, netting));
    if (reason == null && trial.overflowsAPosition()) {
      reason = Bound.OVERFLOW.reason();
    }
    return reason == null
        ? new Netting.Check(true, null, null, List.of())
        : new Netting.Check(false, reason, trial.accountWith(reason), trial.shortfalls());
  }

  /** An attempt does not read the counters that have no bound. */
  private boolean overflowsAPosition() {
    Map<Bytes, Long> gains = new LinkedHashMap<>();
    sums.forEach(
        (account, sum) ->
            gains.merge(Keys.position(Keys.bankOf(account), currency), sum, Long::sum));
    return gains.entrySet().stream()
        .anyMatch(gain -> overflows(after(Tables.POSITIONS, gain.getKey(), gain.getValue())));
  }

  private @Nullable String accountWith(String reason) {
    if (reason.equals(Bound.OVERFLOW.reason())
        && sums.keySet().stream().anyMatch(this::isUncovered)) {
      return null; // A credit that nothing covers must not tell how much its account holds.
    }
    return sums.keySet().stream()
        .filter(account -> reason.equals(faultOf(account)))
        .findFirst()
        .orElse(null);
  }

  /** The reason that an account gives, other than a lack of funds. */
  private @Nullable String faultOf(String account) {
    try {
      Settlement.requireMayTakePart(tx, account, sumOf(account));
    } catch (Decline decline) {
      return decline.reason();
    }
    if (!exists(account)) {
      return Declines.NO_SUCH_ACCOUNT.reason();
    }
    return overflows(left(account)) ? Bound.OVERFLOW.reason() : null;
  }

  private List<Shortfall> shortfalls() {
    return sums.keySet().stream()
        .filter(account -> exists(account) && isUncovered(account))
        .filter(account -> Access.seesShortfall(tx, account))
        .limit(Shortfall.MOST)
        .map(this::shortfallOf)
        .toList();
  }

  private Shortfall shortfallOf(String account) {
    long amount = left(account).negate().min(BigInteger.valueOf(Long.MAX_VALUE)).longValue();
    return new Shortfall(Keys.balance(account, currency).asUtf8(), amount);
  }

  private boolean isUncovered(String account) {
    return sumOf(account) < 0 && left(account).signum() < 0;
  }

  private long sumOf(String account) {
    return sums.getOrDefault(account, 0L);
  }

  private boolean exists(String account) {
    return tx.get(Tables.AVAILABLE, Keys.balance(account, currency)) != null;
  }

  private BigInteger left(String account) {
    return after(Tables.AVAILABLE, Keys.balance(account, currency), sumOf(account));
  }

  private BigInteger after(Table counters, Bytes key, long delta) {
    return BigInteger.valueOf(Tables.counter(tx.get(counters, key))).add(BigInteger.valueOf(delta));
  }

  private static boolean overflows(BigInteger total) {
    return total.bitLength() >= Long.SIZE;
  }
}
