package io.tidemark.lab.load;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.lab.load.traffic.Account;
import io.tidemark.lab.load.traffic.Population;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Ranges that cover all keys, with about as many of the load's accounts in each. */
public record AccountRanges(List<KeyRange> ranges) {
  static final AccountRanges ONE = new AccountRanges(List.of(KeyRange.ALL));

  private static final int MOST_RANGES = 6;
  private static final int LEAST_ACCOUNTS = 250_000;

  static AccountRanges of(Population population) {
    long all = population.allBanks().stream().mapToLong(population::accounts).sum();
    long each = Math.ceilDiv(all, Math.clamp(all / LEAST_ACCOUNTS, 1, MOST_RANGES));
    List<KeyRange> ranges = new ArrayList<>();
    Bytes from = Bytes.EMPTY;
    long next = each;
    for (int bank : population.allBanks()) {
      for (; next < population.accounts(bank); next += each) {
        Bytes to = Bytes.utf8(new Account(bank, (int) next).name());
        ranges.add(new KeyRange(from, to));
        from = to;
      }
      next -= population.accounts(bank);
    }
    ranges.add(new KeyRange(from, KeyRange.ALL.to()));
    return new AccountRanges(ranges);
  }

  /** Reads all ranges at once. */
  <T> List<T> map(Function<KeyRange, T> reader) {
    return ranges.size() == 1
        ? List.of(reader.apply(ranges.getFirst()))
        : ranges.stream().gather(Gatherers.mapConcurrent(ranges.size(), reader)).toList();
  }
}
