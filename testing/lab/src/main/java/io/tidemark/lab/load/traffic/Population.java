package io.tidemark.lab.load.traffic;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The banks: their shares of traffic and accounts, and their regions. Immutable. */
public final class Population {
  /** A thin account, and enough ordinary ones that a payer can always find another payee. */
  static final int LEAST_ACCOUNTS = 4;

  static final int MOST_BANKS = 999;

  private static final List<String> NAMES =
      IntStream.rangeClosed(1, MOST_BANKS).mapToObj("bank-%03d"::formatted).toList();

  private final double[] shares;
  private final int[] accounts;
  private final List<String> regions;
  private final List<String> moved;
  private final int largestBankRegion;

  /** Puts every other bank in the first of {@code regions} and deals the rest among the others. */
  public Population(Traffic traffic, List<String> regions) {
    this(traffic, regions, List.of());
  }

  /** Gives the banks the same shares, but then moves each to its entry in {@code moved}, if any. */
  public Population(Traffic traffic, List<String> regions, List<String> moved) {
    this.moved = List.copyOf(moved);
    this.regions = List.copyOf(regions);
    largestBankRegion = Math.min(traffic.largestBankRegion, regions.size() - 1);
    double[] weights =
        IntStream.rangeClosed(1, traffic.banks)
            .mapToDouble(rank -> Math.pow(rank, -traffic.bankSkew))
            .toArray();
    double sum = Arrays.stream(weights).sum();
    shares = Arrays.stream(weights).map(weight -> weight / sum).toArray();
    accounts = apportion(traffic.accounts, LEAST_ACCOUNTS);
    // The accounts stay as they are, so that one load of them serves every shape of traffic.
    double largest = traffic.largestBankPercent > 0 ? traffic.largestBankPercent / 100 : shares[0];
    shares[0] = largest;
    if (traffic.homePercent > 0 && regions.size() > 1) {
      double othersAtHome =
          Math.clamp(traffic.homePercent / 100 - (isAtHome(0) ? largest : 0), 0, 1 - largest);
      scale(bank -> bank > 0 && isAtHome(bank), othersAtHome);
      scale(bank -> bank > 0 && !isAtHome(bank), 1 - largest - othersAtHome);
    } else {
      scale(bank -> bank > 0, 1 - largest);
    }
  }

  /** Makes the shares of some banks add up to {@code total}. */
  private void scale(IntPredicate chosen, double total) {
    double factor =
        total / IntStream.range(0, banks()).filter(chosen).mapToDouble(this::share).sum();
    IntStream.range(0, banks()).filter(chosen).forEach(bank -> shares[bank] *= factor);
  }

  /** Whether this bank is in the first region. */
  public boolean isAtHome(int bank) {
    return bank == 0 ? largestBankRegion == 0 : bank % 2 == 0 || regions.size() == 1;
  }

  /** The name in a bank's certificate: {@code bank-001} for bank 0. */
  public static String name(int bank) {
    return NAMES.get(bank);
  }

  /** The bank with this name, or a negative number if it is none of the load's. */
  public static int bankNamed(String name) {
    return Collections.binarySearch(NAMES, name);
  }

  /** Splits {@code total} by bank share, giving each at least {@code least}. */
  public int[] apportion(int total, int least) {
    int spare = Math.max(0, total - least * banks());
    int[] parts = new int[banks()];
    double reached = 0;
    int given = 0;
    for (int bank = 0; bank < parts.length; bank++) {
      reached += shares[bank];
      int due = (int) Math.round(spare * Math.min(1, reached));
      parts[bank] = least + due - given;
      given = due;
    }
    return parts;
  }

  public int banks() {
    return shares.length;
  }

  public List<Integer> allBanks() {
    return IntStream.range(0, banks()).boxed().toList();
  }

  /** The fraction of all writes that this bank sends. */
  public double share(int bank) {
    return shares[bank];
  }

  public double share(List<Integer> banks) {
    return banks.stream().mapToDouble(this::share).sum();
  }

  public int accounts(int bank) {
    return accounts[bank];
  }

  public List<String> regions() {
    return regions;
  }

  public String region(int bank) {
    if (!moved.isEmpty()) {
      return moved.get(bank);
    }
    if (bank == 0) {
      return regions.get(largestBankRegion);
    }
    return isAtHome(bank) ? regions.getFirst() : regions.get(1 + bank / 2 % (regions.size() - 1));
  }
}
