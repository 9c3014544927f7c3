package io.tidemark.lab.load.traffic;

import com.google.common.base.Strings;
import com.google.common.primitives.Ints;
import org.jspecify.annotations.Nullable;

/**
 * One of the load's accounts. Its name does not depend on how many there are, so a cluster that was
 * loaded for a large run also serves a smaller one.
 *
 * @param bank the owner, from 0
 * @param number its place among the owner's accounts, from 0
 */
public record Account(int bank, int number) {
  /**
   * What an ordinary account starts with: far more than runs, which pay in as often as out, can
   * take.
   */
  public static final long OPENING_BALANCE = 10_000_000_000L;

  private static final int DIGITS = 9;

  /** The account of this bank that is kept near zero, so that declines happen at the boundary. */
  public static Account thin(int bank) {
    return new Account(bank, 0);
  }

  public static Account withId(long id) {
    return new Account((int) (id >> 32), (int) id);
  }

  /** The account with this {@link #name}, or null if it is none of the load's. */
  public static @Nullable Account named(String name) {
    int slash = name.indexOf('/');
    int bank = Population.bankNamed(name.substring(0, Math.max(0, slash)));
    if (bank < 0 || name.length() != slash + 1 + DIGITS) {
      return null;
    }
    Integer number = Ints.tryParse(name.substring(slash + 1));
    return number == null || number < 0 ? null : new Account(bank, number);
  }

  /** Its name in the ledger, such as {@code bank-001/000000042}. Names sort as numbers do. */
  public String name() {
    return Population.name(bank) + '/' + Strings.padStart(Integer.toString(number), DIGITS, '0');
  }

  public boolean isThin() {
    return number == 0;
  }

  public long openingBalance() {
    return isThin() ? 0 : OPENING_BALANCE;
  }

  /** A number that no other account has. */
  public long id() {
    return (long) bank << 32 | number;
  }
}
