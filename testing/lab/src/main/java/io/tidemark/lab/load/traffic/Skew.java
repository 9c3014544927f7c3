package io.tidemark.lab.load.traffic;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.apache.commons.rng.sampling.distribution.AliasMethodDiscreteSampler;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/**
 * Picks banks and accounts. The ranking and the hot accounts depend only on the run's seed and the
 * time, so all threads and driver machines crowd onto the same keys.
 */
final class Skew {
  /** A prime above any number of accounts, so multiplying by it permutes them. */
  private static final long SCATTER = 2_654_435_761L;

  private final Traffic traffic;
  private final Population population;
  private final long runSeed;
  private final RandomGenerator random;
  private final DiscreteSampler ranks;
  private final DiscreteSampler anyBank;
  private final long firstShift;
  private long shift;
  private long hotEpoch = -1;
  private List<Account> hot = List.of();

  Skew(Traffic traffic, Population population, long runSeed, RandomGenerator random) {
    this.traffic = traffic;
    this.population = population;
    this.runSeed = runSeed;
    this.random = random;
    ranks = RejectionInversionZipfSampler.of(random::nextLong, traffic.accounts, traffic.skew);
    anyBank = byShare(population, population.allBanks(), random);
    firstShift = new SplittableRandom(runSeed).nextInt(traffic.accounts);
    advanceTo(0);
  }

  /** Draws one of {@code banks}, each as often as its share says. */
  static DiscreteSampler byShare(
      Population population, List<Integer> banks, RandomGenerator random) {
    double[] shares = banks.stream().mapToDouble(population::share).toArray();
    DiscreteSampler places = AliasMethodDiscreteSampler.of(random::nextLong, shares);
    return () -> banks.get(places.sample());
  }

  void advanceTo(double seconds) {
    shift = firstShift + (long) (seconds * traffic.driftPerSecond);
    long epoch = traffic.hotMoveSeconds == 0 ? 0 : (long) (seconds / traffic.hotMoveSeconds);
    if (epoch != hotEpoch) {
      hotEpoch = epoch;
      var shared = new SplittableRandom(runSeed ^ Long.reverse(epoch + 1));
      DiscreteSampler owners = byShare(population, population.allBanks(), shared);
      hot =
          Stream.generate(owners::sample)
              .limit(traffic.hotAccounts)
              .map(bank -> new Account(bank, shared.nextInt(1, population.accounts(bank))))
              .toList();
    }
  }

  int anyBank() {
    return anyBank.sample();
  }

  /** An ordinary account of this bank. A bank holds its share of each stretch of the ranking. */
  Account accountOf(int bank) {
    int ordinary = population.accounts(bank) - 1;
    double share = (double) ordinary / traffic.accounts;
    long rank = (long) ((ranks.sample() - 1) * share) - (long) (shift * share);
    return new Account(bank, 1 + (int) (Math.floorMod(rank, ordinary) * SCATTER % ordinary));
  }

  /** An ordinary account of this bank that is not {@code other}. */
  Account accountOf(int bank, Account other) {
    Account account = accountOf(bank);
    return account.equals(other) ? next(account) : account;
  }

  /** The ordinary account after this one in the same bank. */
  Account next(Account account) {
    int ordinary = population.accounts(account.bank()) - 1;
    return new Account(account.bank(), 1 + account.number() % ordinary);
  }

  /** One of the shared documents, of which there are as many as accounts. */
  int document() {
    return (int)
        (Math.floorMod(ranks.sample() - 1 - shift, traffic.accounts) * SCATTER % traffic.accounts);
  }

  /** There is one for each hot account, and it moves when that does. */
  int hotDocument() {
    return Math.floorMod(hotAccount().id(), traffic.accounts);
  }

  Account hotAccount() {
    return hot.get(random.nextInt(hot.size()));
  }

  boolean isHot(Account account) {
    return traffic.hotPercent > 0 && hot.contains(account);
  }
}
