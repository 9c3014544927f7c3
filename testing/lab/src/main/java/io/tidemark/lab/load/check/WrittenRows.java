package io.tidemark.lab.load.check;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.tidemark.api.TxId;
import io.tidemark.lab.load.traffic.Account;
import io.tidemark.lab.load.traffic.Order;
import io.tidemark.lab.load.traffic.Population;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * The rows that orders leave besides balances: payments, netting legs and rewritten details. It is
 * filled either from the Committed replies or from a scan, and the two must agree. Not thread-safe.
 *
 * <p>Each bank's payments and legs are folded into a count and a sum of hashes, so any number of
 * them take the same memory. Rewrites cannot be folded, since only the last one stays, so they are
 * followed for one account in sixteen.
 */
public final class WrittenRows {
  private static final int FOLLOW_EVERY = 16;

  @JsonProperty private final long[] counts;
  @JsonProperty private final long[] hashes;
  @JsonProperty private final Map<Long, Rewritten> rewritten;

  /** The last rewrite of an account. */
  public record Rewritten(long seqno, int detailsHash) {
    public Rewritten(TxId id, String details) {
      this(id.seqno(), details.hashCode());
    }

    private Rewritten later(Rewritten other) {
      return seqno > other.seqno ? this : other;
    }
  }

  public WrittenRows(int banks) {
    this(new long[banks], new long[banks], new HashMap<>());
  }

  @JsonCreator
  private WrittenRows(
      @JsonProperty("counts") long[] counts,
      @JsonProperty("hashes") long[] hashes,
      @JsonProperty("rewritten") Map<Long, Rewritten> rewritten) {
    this.counts = counts;
    this.hashes = hashes;
    this.rewritten = rewritten;
  }

  /** Enters the rows of an order that was Committed under this ID, and not declined. */
  public void post(Order order, TxId id) {
    switch (order) {
      case Order.Transfer(var from, var to, long amount, String message) ->
          enterPayment(id, from, to, amount, message);
      case Order.Capture(var hold, long amount, String message) ->
          enterPayment(id, hold.from(), hold.to(), amount, message);
      case Order.Netting netting ->
          netting.legs().forEach(leg -> enterLeg(id, leg.account(), leg.amount()));
      case Order.Rewrite(var accounts, var details) -> {
        for (int i = 0; i < accounts.size(); i++) {
          if (accounts.get(i).number() % FOLLOW_EVERY == 1) {
            rewritten.merge(
                accounts.get(i).id(), new Rewritten(id, details.get(i)), Rewritten::later);
          }
        }
      }
      case Order.Hold _, Order.Release _, Order.Revision _ -> {}
    }
  }

  public void enterPayment(TxId id, Account from, Account to, long amount, String message) {
    enter(id, from, mix(mix(to.id()) + message.hashCode()) + amount);
  }

  public void enterLeg(TxId id, Account account, long amount) {
    enter(id, account, amount);
  }

  private void enter(TxId id, Account owner, long content) {
    counts[owner.bank()]++;
    hashes[owner.bank()] += mix(mix(mix(id.seqno()) + owner.id()) + content);
  }

  static long mix(long number) {
    return new SplittableRandom(number).nextLong();
  }

  public void add(WrittenRows other) {
    Arrays.setAll(counts, bank -> counts[bank] + other.counts[bank]);
    Arrays.setAll(hashes, bank -> hashes[bank] + other.hashes[bank]);
    other.rewritten.forEach((account, last) -> rewritten.merge(account, last, Rewritten::later));
  }

  /** The last rewrite of each account that is followed, by {@link Account#id}. */
  public Map<Long, Rewritten> rewrites() {
    return rewritten;
  }

  /** Says how one bank's payments and legs differ from {@code expected}; empty if they do not. */
  public List<String> errors(int bank, WrittenRows expected) {
    List<String> found = new ArrayList<>();
    String name = Population.name(bank);
    if (counts[bank] != expected.counts[bank]) {
      found.add(
          "%s has %d new payments and legs, not %d"
              .formatted(name, counts[bank], expected.counts[bank]));
    } else if (hashes[bank] != expected.hashes[bank]) {
      found.add("a payment or leg of %s is not what was sent".formatted(name));
    }
    return found;
  }
}
