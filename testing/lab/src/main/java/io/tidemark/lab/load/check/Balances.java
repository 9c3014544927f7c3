package io.tidemark.lab.load.check;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.tidemark.lab.load.traffic.Account;
import io.tidemark.lab.load.traffic.Order;
import io.tidemark.lab.load.traffic.Order.Capture;
import io.tidemark.lab.load.traffic.Order.Hold;
import io.tidemark.lab.load.traffic.Order.Netting;
import io.tidemark.lab.load.traffic.Order.Release;
import io.tidemark.lab.load.traffic.Order.Rewrite;
import io.tidemark.lab.load.traffic.Order.Transfer;
import io.tidemark.lab.load.traffic.Population;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Balances, held amounts and banks' positions: either as a scan found them, or the change in them
 * that some orders imply. They add up exactly, so each thread and each driver keeps its own. Not
 * thread-safe.
 */
public final class Balances {
  @JsonProperty private final Fingerprint balances;
  @JsonProperty private final Fingerprint held;
  @JsonProperty private final long[] positions;

  public Balances(int banks) {
    this(new Fingerprint(), new Fingerprint(), new long[banks]);
  }

  @JsonCreator
  private Balances(
      @JsonProperty("balances") Fingerprint balances,
      @JsonProperty("held") Fingerprint held,
      @JsonProperty("positions") long[] positions) {
    this.balances = balances;
    this.held = held;
    this.positions = positions;
  }

  /** Enters an account as a scan found it. */
  public void enter(Account account, long balance, long heldAmount) {
    balances.add(account, balance);
    held.add(account, heldAmount);
  }

  /** Enters a bank's net position as a scan found it. */
  public void enterPosition(int bank, long position) {
    positions[bank] += position;
  }

  /** Enters the effect of an order that was Committed and not declined. */
  public void post(Order order) {
    switch (order) {
      case Transfer transfer -> pay(transfer.from(), transfer.to(), transfer.amount());
      case Hold hold -> held.add(hold.from(), hold.amount());
      case Release(Hold hold) -> held.add(hold.from(), -hold.amount());
      case Capture(Hold hold, long amount, var _) -> {
        held.add(hold.from(), -hold.amount());
        pay(hold.from(), hold.to(), amount);
      }
      case Netting netting -> netting.legs().forEach(leg -> credit(leg.account(), leg.amount()));
      case Rewrite _, Order.Revision _ -> {}
    }
  }

  private void pay(Account from, Account to, long amount) {
    credit(from, -amount);
    credit(to, amount);
  }

  private void credit(Account account, long amount) {
    balances.add(account, amount);
    positions[account.bank()] += amount;
  }

  public void add(Balances other) {
    balances.add(other.balances, 1);
    held.add(other.held, 1);
    Arrays.setAll(positions, bank -> positions[bank] + other.positions[bank]);
  }

  /** Says how the accounts differ from {@code expected}; empty if they do not. */
  public List<String> accountErrors(Balances expected, Population population) {
    List<String> found = new ArrayList<>();
    found.addAll(balances.minus(expected.balances).describeNonZero("balance", population));
    found.addAll(held.minus(expected.held).describeNonZero("held amount", population));
    return found;
  }

  /** Says how the banks' positions differ from {@code expected}; empty if they do not. */
  public List<String> positionErrors(Balances expected) {
    List<String> found = new ArrayList<>();
    for (int bank = 0; bank < positions.length; bank++) {
      long error = positions[bank] - expected.positions[bank];
      if (error != 0) {
        found.add("the position of %s is off by %d".formatted(Population.name(bank), error));
      }
    }
    return found;
  }
}
