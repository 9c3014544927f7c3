package io.tidemark.lab.load.drive;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.TxId;
import io.tidemark.lab.load.check.Balances;
import io.tidemark.lab.load.traffic.Account;
import io.tidemark.lab.load.traffic.Order;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** A ledger in memory that answers at once, with one fault that a test can plant. */
final class ModelLedger implements Target {
  enum Fault {
    NONE,
    LOSES_ONE_CREDIT,
    RUNS_DUPLICATES_AGAIN,
    OVERDRAWS,
    STALLS_ONCE
  }

  static final long STALL_MILLIS = 300;

  private final Fault fault;
  private final Map<Account, Long> moved = new HashMap<>();
  private final Map<Account, Long> held = new HashMap<>();
  private final Map<Object, Committed> outcomes = new HashMap<>();
  private long seqno;
  Account cheated;

  ModelLedger(Fault fault) {
    this.fault = fault;
  }

  @Override
  public Request prepare(int bank, Order order) {
    var requestId = new Object();
    return listener -> listener.accept(run(requestId, order));
  }

  private synchronized Committed run(Object requestId, Order order) {
    if (fault == Fault.RUNS_DUPLICATES_AGAIN || !outcomes.containsKey(requestId)) {
      outcomes.put(requestId, new Committed(new TxId(1, ++seqno), apply(order) ? null : "no"));
    }
    if (fault == Fault.STALLS_ONCE && seqno == 100) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(STALL_MILLIS));
    }
    return outcomes.get(requestId);
  }

  private boolean apply(Order order) {
    switch (order) {
      case Order.Transfer(var from, var to, long amount, var _) -> {
        if (fault != Fault.OVERDRAWS && balance(from) < amount) {
          return false;
        }
        move(from, -amount);
        if (fault == Fault.LOSES_ONE_CREDIT && cheated == null) {
          cheated = to;
        } else {
          move(to, amount);
        }
      }
      case Order.Hold hold -> held.merge(hold.from(), hold.amount(), Long::sum);
      case Order.Release(var hold) -> held.merge(hold.from(), -hold.amount(), Long::sum);
      case Order.Capture(var hold, long amount, var _) -> {
        held.merge(hold.from(), -hold.amount(), Long::sum);
        move(hold.from(), -amount);
        move(hold.to(), amount);
      }
      case Order.Netting(var legs, var _) -> legs.forEach(leg -> move(leg.account(), leg.amount()));
      case Order.Rewrite _, Order.Revision _ -> {}
    }
    return true;
  }

  private void move(Account account, long amount) {
    moved.merge(account, amount, Long::sum);
  }

  private long balance(Account account) {
    return account.openingBalance() + moved.getOrDefault(account, 0L);
  }

  @Override
  public synchronized void read(Account account, boolean committed, Consumer<Reading> reader) {
    reader.accept(new Funds(balance(account), held.getOrDefault(account, 0L), true));
  }

  @Override
  public long floorNanos(int bank) {
    return 0;
  }

  /** How the books have changed since the start. */
  synchronized Balances change(int banks) {
    var change = new Balances(banks);
    moved.forEach((account, amount) -> change.enter(account, amount, 0));
    moved.forEach((account, amount) -> change.enterPosition(account.bank(), amount));
    held.forEach((account, amount) -> change.enter(account, 0, amount));
    return change;
  }
}
