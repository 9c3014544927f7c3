package io.tidemark.aeron;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.Long2LongHashMap;

/** The state machine: a few large primitive arrays, which make no garbage. */
final class Ledger {
  private static final long OPENING = 1_000_000_000, OPEN_HOLD = 4;
  private static final int BALANCE = 0, HELD = 1, BANK = 2, DETAILS_HASH = 3, DETAILS_LONGS = 167;
  private final int count, mask;
  private final long[] accounts, details, positions = new long[Wire.BANKS];

  /**
   * Open addressing. A slot is the ID and one word: the outcome, and for a hold its state, account
   * and amount.
   */
  private final long[] ids;

  private final Long2LongHashMap appliedByOrigin = new Long2LongHashMap(0);
  private long applied, declined, duplicates, held, history;
  long touched;

  Ledger(int count, int idBits) {
    this.count = count;
    mask = (1 << idBits) - 1;
    ids = new long[Math.multiplyExact(3, 1 << idBits)];
    details = new long[Math.multiplyExact(count, DETAILS_LONGS)];
    accounts = new long[4 * count];
    double[] shares = new double[Wire.BANKS];
    for (int b = 0; b < Wire.BANKS; b++) shares[b] = (b == 0 ? 0 : shares[b - 1]) + 1.0 / (b + 1);
    var random = new SplittableRandom(1);
    for (int a = 0; a < count; a++) {
      int found = Arrays.binarySearch(shares, random.nextDouble(shares[Wire.BANKS - 1]));
      accounts[4 * a + BALANCE] = OPENING;
      accounts[4 * a + BANK] = a < Wire.BANKS ? a : found < 0 ? -found - 1 : found;
      for (int i = 0; i < DETAILS_LONGS / 2; i++)
        details[a * DETAILS_LONGS + i] = random.nextLong();
    }
  }

  long applied() {
    return applied;
  }

  /** Applies one message's requests, and writes their outcomes after the reply's header. */
  void apply(DirectBuffer in, int offset, MutableDirectBuffer reply) {
    int n = in.getByte(offset + Wire.COUNT);
    long before = applied, sum = 0;
    // Load all the slots first, so that their cache misses overlap.
    for (int i = 0, at = offset + Wire.HEADER; i < n; i++, at += in.getShort(at)) {
      sum += ids[3 * ((int) in.getLong(at + Wire.ID) & mask)];
      if (in.getByte(at + Wire.KIND) == Wire.TRANSFER)
        sum +=
            accounts[4 * in.getInt(at + Wire.BODY)] + accounts[4 * in.getInt(at + Wire.BODY + 4)];
    }
    touched += sum;
    for (int i = 0, at = offset + Wire.HEADER; i < n; i++, at += in.getShort(at))
      reply.putByte(Wire.HEADER + i, (byte) once(in, at));
    long origin = in.getLong(offset + Wire.ORIGIN);
    if (applied > before)
      appliedByOrigin.put(origin, appliedByOrigin.get(origin) + applied - before);
  }

  private int once(DirectBuffer in, int at) {
    int slot = slot(in, at + Wire.ID);
    if (ids[slot + 2] != 0) {
      duplicates++;
      return ((int) ids[slot + 2] & Wire.OUTCOME) | Wire.DUPLICATE;
    }
    if (applied > mask - mask / 10) return Wire.TABLE_FULL;
    long word = execute(in, at);
    ids[slot] = in.getLong(at + Wire.ID);
    ids[slot + 1] = in.getLong(at + Wire.ID + 8);
    ids[slot + 2] = word;
    applied++;
    if (word == Wire.DECLINED) declined++;
    history = mix(mix(history, ids[slot] ^ ids[slot + 1]), word);
    return (int) word & Wire.OUTCOME;
  }

  private int slot(DirectBuffer in, int at) {
    long low = in.getLong(at), high = in.getLong(at + 8);
    for (int i = (int) low & mask; ; i = (i + 1) & mask)
      if (ids[3 * i + 2] == 0 || (ids[3 * i] == low && ids[3 * i + 1] == high)) return 3 * i;
  }

  private long execute(DirectBuffer in, int at) {
    int body = at + Wire.BODY, kind = in.getByte(at + Wire.KIND);
    switch (kind) {
      case Wire.TRANSFER -> {
        int from = in.getInt(body), amount = in.getInt(body + 8);
        if (available(from) < amount) return Wire.DECLINED;
        add(from, -amount);
        add(in.getInt(body + 4), amount);
      }
      case Wire.HOLD -> {
        int account = in.getInt(body), amount = in.getInt(body + 4);
        if (available(account) < amount) return Wire.DECLINED;
        accounts[4 * account + HELD] += amount;
        held += amount;
        return (long) amount << 32 | (long) account << 3 | OPEN_HOLD | Wire.DONE;
      }
      case Wire.CAPTURE, Wire.RELEASE -> {
        int slot = slot(in, body);
        long hold = ids[slot + 2];
        if ((hold & OPEN_HOLD) == 0) return Wire.DECLINED;
        ids[slot + 2] = Wire.DONE;
        int account = (int) hold >>> 3, amount = (int) (hold >>> 32);
        accounts[4 * account + HELD] -= amount;
        held -= amount;
        if (kind == Wire.CAPTURE) {
          add(account, -amount);
          add(in.getInt(body + 16), amount);
        }
      }
      case Wire.NETTING -> {
        int end = body + 8 * (in.getByte(at + Wire.LEGS) & 255);
        long sum = 0;
        boolean funded = true;
        for (int p = body; p < end; p += 8) {
          add(in.getInt(p), in.getInt(p + 4));
          sum += in.getInt(p + 4);
        }
        for (int p = body; p < end; p += 8) funded &= available(in.getInt(p)) >= 0;
        if (funded && sum == 0) return Wire.DONE;
        for (int p = body; p < end; p += 8) add(in.getInt(p), -(long) in.getInt(p + 4));
        return Wire.DECLINED;
      }
      case Wire.REWRITE -> {
        int account = in.getInt(body), first = account * DETAILS_LONGS;
        long hash = accounts[4 * account + DETAILS_HASH];
        for (int i = 0; i < Wire.VALUE_BYTES / 8; i++) {
          long word = in.getLong(body + 4 + 8 * i);
          hash = hash * 31 + (details[first + i] ^ word);
          details[first + i] = word;
        }
        accounts[4 * account + DETAILS_HASH] = hash;
      }
      default -> {
        return Wire.DECLINED;
      }
    }
    return Wire.DONE;
  }

  private long available(int account) {
    return accounts[4 * account + BALANCE] - accounts[4 * account + HELD];
  }

  private void add(int account, long amount) {
    accounts[4 * account + BALANCE] += amount;
    positions[(int) accounts[4 * account + BANK]] += amount;
  }

  private static long mix(long hash, long word) {
    return Long.rotateLeft((hash ^ word) * 0x9E3779B97F4A7C15L, 29);
  }

  /**
   * Scans the accounts. The digest covers them, each rewrite, and every ID and outcome in order.
   */
  String check(long origin) {
    long[] byBank = new long[Wire.BANKS];
    long digest = history, change = 0, holds = 0, overdrawn = 0;
    for (int a = 0; a < count; a++) {
      change += accounts[4 * a + BALANCE] - OPENING;
      byBank[(int) accounts[4 * a + BANK]] += accounts[4 * a + BALANCE] - OPENING;
      holds += accounts[4 * a + HELD];
      if (available(a) < 0 || accounts[4 * a + HELD] < 0) overdrawn++;
      for (int i = 0; i < 4; i++) digest = mix(digest, accounts[4 * a + i]);
    }
    return "applied=%d conserved=%b overdrawn=%d all_applied=%d all_declined=%d all_duplicates=%d digest=%016x"
        .formatted(
            appliedByOrigin.get(origin),
            change == 0 && holds == held && Arrays.equals(byBank, positions),
            overdrawn,
            applied,
            declined,
            duplicates,
            digest);
  }
}
