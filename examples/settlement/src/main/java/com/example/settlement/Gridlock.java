package com.example.settlement;

import io.tidemark.api.Bytes;
import io.tidemark.ledger.Keys;
import io.tidemark.ledger.Transfer;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * Finds payments that can settle together though none can alone, as when A owes B, B owes C and C
 * owes A. It begins with all of them, and while an account is short, leaves out its latest.
 */
final class Gridlock {
  private Gridlock() {}

  /**
   * The fronts of the lines that settle together, without the empty ones.
   *
   * @param lines each account's payments, oldest first
   * @param available the funds under a {@link Keys#balance} key
   */
  static List<List<Transfer>> resolve(List<List<Transfer>> lines, ToLongFunction<Bytes> available) {
    List<List<Transfer>> fronts = lines.stream().<List<Transfer>>map(ArrayList::new).toList();
    Map<Bytes, BigInteger> gains = new HashMap<>();
    fronts.forEach(front -> front.forEach(payment -> count(payment, payment.amount(), gains)));
    for (boolean changed = true; changed; ) {
      changed = false;
      for (List<Transfer> front : fronts) {
        while (!front.isEmpty() && isShort(front.getLast(), gains, available)) {
          Transfer latest = front.removeLast();
          count(latest, -latest.amount(), gains);
          changed = true;
        }
      }
    }
    return fronts.stream().filter(front -> !front.isEmpty()).toList();
  }

  private static boolean isShort(
      Transfer payment, Map<Bytes, BigInteger> gains, ToLongFunction<Bytes> available) {
    Bytes payer = Keys.balance(payment.from(), payment.currency());
    return gains.get(payer).add(BigInteger.valueOf(available.applyAsLong(payer))).signum() < 0;
  }

  private static void count(Transfer payment, long amount, Map<Bytes, BigInteger> gains) {
    BigInteger moved = BigInteger.valueOf(amount);
    gains.merge(Keys.balance(payment.from(), payment.currency()), moved.negate(), BigInteger::add);
    gains.merge(Keys.balance(payment.to(), payment.currency()), moved, BigInteger::add);
  }
}
