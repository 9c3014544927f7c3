package io.tidemark.lab.load.check;

import static io.tidemark.lab.load.check.WrittenRows.mix;
import static java.util.Objects.requireNonNullElse;

import io.tidemark.api.TxId;
import io.tidemark.lab.load.traffic.Account;
import io.tidemark.lab.load.traffic.Order;
import io.tidemark.lab.load.traffic.Population;
import io.tidemark.ledger.EndedHold;
import io.tidemark.ledger.LedgerEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * The events that each bank should hear, going by the Committed replies, less those that it has
 * heard. Each bank's are folded into a count and a sum of hashes, so both must end at zero.
 * Thread-safe.
 */
public final class EventTally {
  private final AtomicLongArray counts;
  private final AtomicLongArray hashes;

  /** What is left over, by bank. A netting counts once for each leg. */
  public record Unheard(List<Long> counts, List<Long> hashes) {}

  public EventTally(int banks) {
    counts = new AtomicLongArray(banks);
    hashes = new AtomicLongArray(banks);
  }

  /** Enters the events of an order that was Committed under this ID, and not declined. */
  public void expect(Order order, TxId id) {
    switch (order) {
      case Order.Transfer(var from, var to, long amount, String message) ->
          expectBoth(from, to, id, movement(from.id(), to.id(), amount, message));
      case Order.Hold(String name, var from, var to, long amount) ->
          expectBoth(from, to, id, ~movement(from.id(), to.id(), amount, name));
      case Order.Capture(var hold, long amount, String message) -> {
        expect(new Order.Transfer(hold.from(), hold.to(), amount, message), id);
        long end = end(hold.name(), EndedHold.How.CAPTURED, hold.amount() - amount);
        expectBoth(hold.from(), hold.to(), id, end);
      }
      case Order.Release(var hold) ->
          expectBoth(
              hold.from(), hold.to(), id, end(hold.name(), EndedHold.How.RELEASED, hold.amount()));
      case Order.Netting netting ->
          netting
              .legs()
              .forEach(
                  leg -> enter(leg.account().bank(), id, leg(leg.account().id(), leg.amount()), 1));
      case Order.Rewrite _, Order.Revision _ -> {}
    }
  }

  /** Enters an event that a bank has heard. Those that no order causes are left out. */
  public void hear(int bank, LedgerEvent event, TxId id) {
    switch (event) {
      case LedgerEvent.Paid paid -> {
        String message = requireNonNullElse(paid.message(), "");
        enter(bank, id, movement(idOf(paid.from()), idOf(paid.to()), paid.amount(), message), -1);
      }
      case LedgerEvent.Held held -> {
        String name = localPart(held.hold());
        enter(bank, id, ~movement(idOf(held.from()), idOf(held.to()), held.amount(), name), -1);
      }
      case LedgerEvent.HoldEnded ended ->
          enter(bank, id, end(localPart(ended.hold()), ended.how(), ended.returned()), -1);
      case LedgerEvent.Netted netted ->
          netted.legs().forEach(leg -> enter(bank, id, leg(idOf(leg.account()), leg.amount()), -1));
      case LedgerEvent.Funded _,
          LedgerEvent.Limited _,
          LedgerEvent.RulesSet _,
          LedgerEvent.Frozen _,
          LedgerEvent.Closed _ -> {}
    }
  }

  public Unheard unheard() {
    return new Unheard(
        IntStream.range(0, counts.length()).mapToObj(counts::get).toList(),
        IntStream.range(0, hashes.length()).mapToObj(hashes::get).toList());
  }

  /** Says which banks did not hear exactly their events, given the tallies of all drivers. */
  public static List<String> errors(List<Unheard> drivers) {
    List<String> found = new ArrayList<>();
    for (int bank = 0; bank < drivers.getFirst().counts.size(); bank++) {
      long count = 0;
      long hash = 0;
      for (Unheard driver : drivers) {
        count += driver.counts.get(bank);
        hash += driver.hashes.get(bank);
      }
      String name = Population.name(bank);
      if (count != 0) {
        found.add(
            "%s heard %d events too %s"
                .formatted(name, Math.abs(count), count > 0 ? "few" : "many"));
      } else if (hash != 0) {
        found.add("an event of %s is not what was sent".formatted(name));
      }
    }
    return found;
  }

  private void expectBoth(Account from, Account to, TxId id, long content) {
    enter(from.bank(), id, content, 1);
    if (to.bank() != from.bank()) {
      enter(to.bank(), id, content, 1);
    }
  }

  private void enter(int bank, TxId id, long content, int sign) {
    counts.addAndGet(bank, sign);
    hashes.addAndGet(bank, sign * mix(mix(mix(id.term()) + id.seqno()) + content));
  }

  private static long movement(long from, long to, long amount, String text) {
    return mix(mix(leg(from, amount)) + to) + text.hashCode();
  }

  private static long leg(long account, long amount) {
    return mix(account) + amount;
  }

  private static long end(String hold, EndedHold.How how, long returned) {
    return mix(mix(hold.hashCode()) + how.name().hashCode()) + returned;
  }

  private static long idOf(String name) {
    Account account = Account.named(name);
    return account == null ? -1 : account.id();
  }

  private static String localPart(String hold) {
    return hold.substring(hold.indexOf('/') + 1);
  }
}
