package io.tidemark.lab.load.check;

import io.tidemark.lab.load.traffic.Account;
import io.tidemark.lab.load.traffic.Population;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/**
 * One amount for each account, folded into 16 KB whatever the number of accounts.
 *
 * <p>Each bucket keeps the sum of its accounts' amounts, and their sum under a scrambled weight for
 * each account. Both are linear modulo 2^64, so fingerprints add and subtract exactly, in any
 * order. One wrong amount always shows, and its account can be named. Several cancel only by a
 * coincidence in 64 bits.
 */
@SuppressWarnings("ArrayRecordComponent") // A mutable accumulator, never compared or hashed.
record Fingerprint(long[] sums, long[] weighted) {
  private static final int BUCKET_BITS = 10;

  Fingerprint() {
    this(new long[1 << BUCKET_BITS], new long[1 << BUCKET_BITS]);
  }

  void add(Account account, long amount) {
    long weight = weight(account);
    sums[bucket(weight)] += amount;
    weighted[bucket(weight)] += amount * weight;
  }

  void add(Fingerprint other, int times) {
    Arrays.setAll(sums, bucket -> sums[bucket] + times * other.sums[bucket]);
    Arrays.setAll(weighted, bucket -> weighted[bucket] + times * other.weighted[bucket]);
  }

  Fingerprint minus(Fingerprint other) {
    var difference = new Fingerprint(sums.clone(), weighted.clone());
    difference.add(other, -1);
    return difference;
  }

  /** Describes each bucket that is not zero, naming the account if only one is to blame. */
  List<String> describeNonZero(String what, Population population) {
    List<String> found = new ArrayList<>();
    for (int bucket = 0; bucket < sums.length; bucket++) {
      if (sums[bucket] != 0 || weighted[bucket] != 0) {
        // Naming an account takes a pass over all of them, and a few names are enough.
        Optional<Account> culprit =
            found.size() < 3 ? culprit(bucket, population) : Optional.empty();
        String who = culprit.map(Account::name).orElse("the accounts in bucket " + bucket);
        found.add("the %s of %s is off by %d".formatted(what, who, sums[bucket]));
      }
    }
    return found;
  }

  private Optional<Account> culprit(int bucket, Population population) {
    for (int bank = 0; bank < population.banks(); bank++) {
      for (int number = 0; number < population.accounts(bank); number++) {
        var account = new Account(bank, number);
        long weight = weight(account);
        if (bucket(weight) == bucket && sums[bucket] * weight == weighted[bucket]) {
          return Optional.of(account);
        }
      }
    }
    return Optional.empty();
  }

  private static long weight(Account account) {
    return new SplittableRandom(account.id()).nextLong() | 1;
  }

  private static int bucket(long weight) {
    return (int) (weight >>> (Long.SIZE - BUCKET_BITS));
  }
}
