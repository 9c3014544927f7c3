package io.tidemark.store.window.counter;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.store.data.Family;
import io.tidemark.store.data.batch.CounterVersion;
import io.tidemark.store.window.StoredKey;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PlacedKeyTest {
  private static final int LONGEST = 100;

  @Test
  void aKeyAmidOtherBytesHasTheHashAndThePlaceThatItHasAlone() {
    var random = new Random(1);
    var placed = new PlacedKey();
    for (int length = 1; length <= LONGEST; length++) {
      byte[] around = new byte[3 + length + random.nextInt(40)];
      random.nextBytes(around);
      around[3] = (length % 3 == 0 ? Family.LARGE : Family.SMALL).code();
      byte[] key = Arrays.copyOfRange(around, 3, 3 + length);

      placed.point(around, 3, length);

      assertThat(placed.hash()).isEqualTo(new StoredKey(key).hashCode());
      assertThat(placed.place()).isEqualTo(CounterPlace.of(key, 0, length));
      if (placed.place() != CounterPlace.NONE) {
        assertThat(slotOf(placed).find(PlacedKey.of(key), new CounterVersion())).isTrue();
      }
    }
  }

  @Test
  void aSlotIsNotTakenForThatOfAKeyWhichDiffersInOneByteOrInItsLength() {
    for (int length = 2; length <= CounterPlace.LONGEST_KEY; length++) {
      CounterSlots slot = slotOf(PlacedKey.of(smallKey(length)));

      assertThat(slot.find(PlacedKey.of(smallKey(length - 1)), new CounterVersion())).isFalse();
      for (int at = 1; at < length; at++) {
        byte[] other = smallKey(length);
        other[at] = 1;
        assertThat(slot.find(PlacedKey.of(other), new CounterVersion()))
            .as("byte %d of %d", at, length)
            .isFalse();
      }
    }
  }

  @Test
  void everyByteOfAKeyAndItsLengthGoIntoItsPlace() {
    Set<Long> places = new HashSet<>();
    for (int length = 1; length <= CounterPlace.LONGEST_KEY; length++) {
      for (int at = 0; at < length; at++) {
        byte[] key = smallKey(length);
        key[at] += (byte) Integer.signum(at);
        assertThat(places.add(PlacedKey.of(key).place())).as("byte %d of %d", at, length).isTrue();
      }
    }
  }

  private static byte[] smallKey(int length) {
    byte[] key = new byte[length];
    key[0] = Family.SMALL.code();
    return key;
  }

  private static CounterSlots slotOf(PlacedKey key) {
    var only = new CounterSlots(1);
    assertThat(only.write(1, key, 5, true)).isTrue();
    return only;
  }
}
