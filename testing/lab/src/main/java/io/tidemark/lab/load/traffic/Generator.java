package io.tidemark.lab.load.traffic;

import io.tidemark.lab.load.traffic.Order.Capture;
import io.tidemark.lab.load.traffic.Order.Hold;
import io.tidemark.lab.load.traffic.Order.Leg;
import io.tidemark.lab.load.traffic.Order.Netting;
import io.tidemark.lab.load.traffic.Order.Release;
import io.tidemark.lab.load.traffic.Order.Revision;
import io.tidemark.lab.load.traffic.Order.Rewrite;
import io.tidemark.lab.load.traffic.Order.Transfer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;

/**
 * Draws the orders of some banks. The same seeds give the same stream, except that a hold can only
 * be captured or released once it is known to be Committed. Belongs to one thread.
 */
public final class Generator {
  static final int LEAST_LEGS = 3;

  private static final int LARGEST_AMOUNT = 10_000;
  static final int LEAST_REWRITE_BYTES = 1300;
  private static final int LEAST_TEXT_BYTES = 100;
  private static final int HUGE_TEXT_BYTES = 1_000_000;

  /** Holds beyond this many stay open, which only a mix with too few captures reaches. */
  private static final int MOST_OPEN_HOLDS = 10_000;

  /** A thin account is paid once for every so many times that it tries to pay. */
  private static final int ATTEMPTS_PER_TOP_UP = 10;

  private final Traffic traffic;
  private final Texts texts;
  private final SplittableRandom random;
  private final Skew skew;
  private final DiscreteSampler senders;
  private final List<ArrayDeque<Hold>> openHolds;
  private final String holdPrefix;
  private final double thinPercent;
  private final double hotPercent;
  private long holdsMade;

  /**
   * What all generators of a run have in common.
   *
   * @param seed decides the ranking of accounts, the hot ones, and each generator's own seed
   */
  public record Shared(Traffic traffic, Population population, Texts texts, long seed) {
    public Shared(Traffic traffic, List<String> regions, long seed) {
      this(traffic, new Population(traffic, regions), new Texts(traffic, seed), seed);
    }

    /** The same banks, texts and seed with another mix. */
    public Shared with(Traffic other) {
      return new Shared(other, population, texts, seed);
    }
  }

  /**
   * Makes a generator for {@code banks}.
   *
   * @param stream tells this generator from the others of its run
   * @param holdPrefix makes its holds' names differ from all others, earlier runs' included
   */
  public Generator(Shared shared, List<Integer> banks, long stream, String holdPrefix) {
    traffic = shared.traffic();
    texts = shared.texts();
    this.holdPrefix = holdPrefix;
    random = new SplittableRandom(shared.seed() + new SplittableRandom(stream).nextLong());
    skew = new Skew(traffic, shared.population(), shared.seed(), random);
    senders = Skew.byShare(shared.population(), banks, random);
    openHolds = Stream.generate(ArrayDeque<Hold>::new).limit(traffic.banks).toList();
    // The options are shares of all writes, but only some kinds of write can carry them out.
    double all = traffic.totalWeight();
    thinPercent = scaled(traffic.declinedPercent, all, traffic.transfers);
    hotPercent = scaled(traffic.hotPercent, all, all - traffic.rewrites);
  }

  private static double scaled(double percent, double all, double eligible) {
    return eligible == 0 ? 0 : percent * all / eligible;
  }

  /** Moves the ranking and the hot accounts to this time since the start. */
  public void advanceTo(long nanos) {
    skew.advanceTo(nanos / 1e9);
  }

  /** The time from one clump to the next, for Poisson arrivals of this many writes a second. */
  public long nanosToNextClump(double writesPerSecond) {
    return (long) (random.nextExponential() * 1e9 * traffic.clump / writesPerSecond);
  }

  /** How many writes the next clump has: geometric, and at least one. */
  public int clumpSize() {
    return 1 + (int) (random.nextExponential() / -Math.log(1 - 1 / traffic.clump));
  }

  public int sender() {
    return senders.sample();
  }

  public boolean chance(double percent) {
    return percent > 0 && random.nextDouble(100) < percent;
  }

  /** An account for this bank to read; now and then the thin one, which could be overdrawn. */
  public Account accountToRead(int bank) {
    return chance(traffic.declinedPercent) ? Account.thin(bank) : skew.accountOf(bank);
  }

  /** The next write of this bank. */
  public Order order(int bank) {
    double pick = random.nextDouble(traffic.totalWeight());
    double reach = traffic.transfers;
    if (pick < reach) {
      return transfer(bank);
    }
    reach += traffic.nettings;
    if (pick < reach) {
      return netting(bank);
    }
    reach += traffic.rewrites;
    if (pick < reach) {
      return rewrite(bank);
    }
    reach += traffic.revisions;
    if (pick < reach) {
      return revision();
    }
    reach += traffic.holds;
    Hold open = pick < reach ? null : openHolds.get(bank).poll();
    if (open == null) {
      Transfer terms = payment(bank, "");
      return new Hold(
          holdPrefix + Long.toString(holdsMade++, 36), terms.from(), terms.to(), terms.amount());
    }
    if (pick < reach + traffic.captures) {
      long amount = random.nextBoolean() ? open.amount() : random.nextLong(open.amount()) + 1;
      return new Capture(open, amount, texts.message(random));
    }
    return new Release(open);
  }

  /** Makes a Committed hold available for a later capture or release. */
  public void opened(Hold hold) {
    var open = openHolds.get(hold.from().bank());
    if (open.size() < MOST_OPEN_HOLDS) {
      open.add(hold);
    }
  }

  /** A netting with a leg at every bank. */
  public Netting wideNetting() {
    SequencedSet<Account> accounts = new LinkedHashSet<>();
    for (int bank = 0; bank < traffic.banks; bank++) {
      accounts.add(skew.accountOf(bank));
    }
    return nettingOf(accounts, traffic.wideNettingLegs);
  }

  /** Whether this order moves the money of an account that is hot now. */
  public boolean isHot(Order order) {
    return switch (order) {
      case Transfer transfer -> skew.isHot(transfer.from()) || skew.isHot(transfer.to());
      case Hold hold -> skew.isHot(hold.from()) || skew.isHot(hold.to());
      case Capture capture -> isHot(capture.hold());
      case Release release -> isHot(release.hold());
      case Netting netting -> skew.isHot(netting.legs().getFirst().account());
      case Rewrite _, Revision _ -> false;
    };
  }

  private Transfer transfer(int bank) {
    String message = texts.message(random);
    if (chance(thinPercent * (1 + 1.0 / ATTEMPTS_PER_TOP_UP))) {
      Account thin = Account.thin(bank);
      return new Transfer(thin, skew.accountOf(skew.anyBank()), amount(), message);
    }
    if (chance(thinPercent / ATTEMPTS_PER_TOP_UP)) {
      // Half a usual amount, because the payments that then get through are the smaller ones.
      return new Transfer(skew.accountOf(bank), Account.thin(bank), amount() / 2 + 1, message);
    }
    return payment(bank, message);
  }

  private Transfer payment(int bank, String message) {
    if (chance(hotPercent)) {
      Account hot = skew.hotAccount();
      return hot.bank() == bank
          ? new Transfer(hot, skew.accountOf(skew.anyBank(), hot), amount(), message)
          : new Transfer(skew.accountOf(bank), hot, amount(), message);
    }
    Account from = skew.accountOf(bank);
    return new Transfer(from, skew.accountOf(skew.anyBank(), from), amount(), message);
  }

  private Netting netting(int bank) {
    SequencedSet<Account> accounts = new LinkedHashSet<>();
    accounts.add(chance(hotPercent) ? skew.hotAccount() : skew.accountOf(bank));
    return nettingOf(accounts, random.nextInt(LEAST_LEGS, traffic.maxLegs + 1));
  }

  /** Adds accounts until there are {@code size}, and moves money around them in a ring. */
  private Netting nettingOf(SequencedSet<Account> accounts, int size) {
    while (accounts.size() < Math.min(size, traffic.accounts / 4)) {
      Account account = skew.accountOf(skew.anyBank());
      if (!accounts.add(account)) {
        accounts.add(skew.next(account));
      }
    }
    if (accounts.size() == 1) {
      accounts.add(skew.next(accounts.getFirst()));
    }
    List<Leg> legs = new ArrayList<>(accounts.size());
    Account last = accounts.removeLast();
    long sum = 0;
    for (Account account : accounts) {
      long amount = sum > 0 ? -amount() : amount();
      // Neither a leg nor the sum so far is ever zero, so the last leg is not either.
      amount = sum + amount == 0 ? 2 * amount : amount;
      legs.add(new Leg(account, amount));
      sum += amount;
    }
    legs.add(new Leg(last, -sum));
    return new Netting(legs, texts.message(random));
  }

  private Rewrite rewrite(int bank) {
    Account first = skew.accountOf(bank);
    String details = newDetails();
    return traffic.rewriteValues == 1
        ? new Rewrite(List.of(first), List.of(details))
        : new Rewrite(List.of(first, skew.accountOf(bank, first)), List.of(details, newDetails()));
  }

  private Revision revision() {
    SequencedSet<Integer> documents = new LinkedHashSet<>();
    documents.add(chance(hotPercent) ? skew.hotDocument() : skew.document());
    for (int more = random.nextInt(traffic.revisionReads); more > 0; more--) {
      documents.add(skew.document());
    }
    int rewritten = Math.min(documents.size(), 1 + random.nextInt(traffic.revisionWrites));
    List<String> newTexts = new ArrayList<>(rewritten);
    while (newTexts.size() < rewritten) {
      int most =
          newTexts.isEmpty() && chance(traffic.hugeTextPercent)
              ? HUGE_TEXT_BYTES
              : traffic.rewriteBytes;
      newTexts.add(texts.ofLength(random.nextInt(LEAST_TEXT_BYTES, most + 1), random));
    }
    return new Revision(List.copyOf(documents), newTexts);
  }

  private String newDetails() {
    return texts.ofLength(random.nextInt(LEAST_REWRITE_BYTES, traffic.rewriteBytes + 1), random);
  }

  private long amount() {
    return random.nextInt(LARGEST_AMOUNT) + 1L;
  }
}
