package io.tidemark.replica.tail;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidemark.api.Bytes;
import io.tidemark.api.Names;
import io.tidemark.store.data.KeyHash;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the owners that keys name, from zero, for all the spans of one tail. A reader then finds
 * which of a span's owners it may read by comparing bits. Thread-safe.
 */
final class OwnerNumbers {
  static final int NONE = -1;

  private record Owner(Bytes bytes, String name, int number) {}

  /** A slot is filled once, so a reader that takes no lock can at worst miss a new owner. */
  private volatile @Nullable Owner[] slots = new Owner[1024];

  private final List<Owner> byNumber = new ArrayList<>();

  /** The number of the name between two places in a key, or {@link #NONE} if that is no name. */
  int numberOf(byte[] key, int from, int to) {
    @Nullable Owner[] table = slots;
    Owner known = table[slotOf(table, key, from, to)];
    return known != null && isNamed(known, key, from, to) ? known.number : add(key, from, to);
  }

  synchronized String nameOf(int number) {
    return byNumber.get(number).name;
  }

  synchronized int count() {
    return byNumber.size();
  }

  private synchronized int add(byte[] key, int from, int to) {
    Owner owner = slots[slotOf(slots, key, from, to)];
    if (owner != null) {
      return owner.number;
    }
    String name = new String(key, from, to - from, ISO_8859_1);
    if (!Names.isValid(name)) {
      return NONE;
    }
    owner = new Owner(Bytes.wrap(Arrays.copyOfRange(key, from, to)), name, byNumber.size());
    byNumber.add(owner);
    boolean grows = 4 * byNumber.size() > slots.length;
    @Nullable Owner[] table = grows ? new Owner[2 * slots.length] : slots;
    for (Owner each : grows ? byNumber : List.of(owner)) {
      table[slotOf(table, each.bytes.array(), 0, each.bytes.length())] = each;
    }
    slots = table;
    return owner.number;
  }

  /** The slot that has this name, or else the first empty one on its way. */
  private static int slotOf(@Nullable Owner[] table, byte[] key, int from, int to) {
    int slot = (int) KeyHash.of(key, from, to - from) & (table.length - 1);
    for (Owner met = table[slot]; met != null && !isNamed(met, key, from, to); met = table[slot]) {
      slot = (slot + 1) & (table.length - 1);
    }
    return slot;
  }

  private static boolean isNamed(Owner owner, byte[] key, int from, int to) {
    return Arrays.equals(owner.bytes.array(), 0, owner.bytes.length(), key, from, to);
  }
}
