package io.tidemark.cli.ledger;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What the operator's books say that a sheet's balances add up to. A sign, a unit or a row that the
 * import misreads changes the sum.
 *
 * @param expected in minor units, by currency
 */
record ControlTotals(Map<String, BigInteger> expected) {
  /** Reads options such as {@code EUR=1,250.00}, whose amounts are written as balances are. */
  static ControlTotals parse(List<String> options, Amounts amounts) {
    Map<String, BigInteger> expected = new TreeMap<>();
    for (String option : options) {
      String[] parts = option.split("=", 2);
      try {
        if (parts.length < 2) {
          throw new IllegalArgumentException("write it as CURRENCY=AMOUNT, such as EUR=1250.00");
        }
        String currency = Amounts.currency(parts[0].strip());
        long amount = amounts.parse(parts[1].strip(), currency);
        if (expected.put(currency, BigInteger.valueOf(amount)) != null) {
          throw new IllegalArgumentException(currency + " has a total already");
        }
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException("--total " + option + ": " + e.getMessage(), e);
      }
    }
    return new ControlTotals(expected);
  }

  /** A sentence for each currency that has no total, or another sum. */
  List<String> differences(Map<String, BigInteger> sums) {
    Set<String> currencies = new TreeSet<>(sums.keySet());
    currencies.addAll(expected.keySet());
    List<String> differences = new ArrayList<>();
    for (String currency : currencies) {
      BigInteger sum = sums.getOrDefault(currency, BigInteger.ZERO);
      BigInteger total = expected.get(currency);
      if (total == null) {
        differences.add(
            "give --total %s=AMOUNT, with the sum from your books. Only that can reveal a subtotal, a debit or a scale in the sheet"
                .formatted(currency));
      } else if (!total.equals(sum)) {
        differences.add(
            "the balances in %s add up to %s in minor units, but the --total is %s"
                .formatted(currency, sum, total));
      }
    }
    return differences;
  }
}
