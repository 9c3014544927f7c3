package io.tidemark.store.engine.rocks.buffer;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.store.data.Versioned;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;

class KeySortTest {
  private final RowBlock block = new RowBlock();

  @Test
  void keysComeOutInUnsignedOrderAndEqualOnesKeepTheirs() {
    Random random = new Random(1);
    for (int round = 0; round < 400; round++) {
      RowMemory memory = new RowMemory(4096);
      Map<Integer, Bytes> keys = new HashMap<>();
      int[] rows = new int[1 + random.nextInt(round % 40 == 0 ? 70_000 : 200)];
      for (int i = 0; i < rows.length; i++) {
        byte[] key = new byte[round % 7 * 6 + random.nextInt(2 + round % 50)];
        for (int at = 0; at < key.length; at++) {
          key[at] = (byte) (random.nextInt(1 + round % 13) == 0 ? random.nextInt(3) - 1 : 0);
        }
        rows[i] = store(memory, key, (byte) random.nextInt());
        keys.put(rows[i], Bytes.wrap(key));
      }
      Comparator<Integer> byKey =
          Comparator.comparing(row -> Objects.requireNonNull(keys.get(row)));
      int[] expected = Arrays.stream(rows).boxed().sorted(byKey).mapToInt(row -> row).toArray();

      new KeySort(memory.segment(), rows, 0).finish();

      assertThat(rows).isEqualTo(expected);
      memory.free();
    }
  }

  @Test
  void aKeyThatAloneDiffersInSomeBitOrInItsLengthIsSortedAmongMany() {
    RowMemory memory = new RowMemory(4096);
    int[] rows = new int[20_000];
    Arrays.setAll(rows, i -> store(memory, Bytes.ofLong(i).array(), (byte) 0));
    int greatest = store(memory, Bytes.ofLong(1L << 50).array(), (byte) 0);
    int least = store(memory, new byte[7], (byte) 0);
    rows[1001] = greatest;
    rows[2001] = least;

    new KeySort(memory.segment(), rows, 0).finish();

    assertThat(rows).startsWith(least).endsWith(greatest);
    assertThat(Arrays.copyOfRange(rows, 1, rows.length - 1)).isSorted();
    memory.free();
  }

  private int store(RowMemory memory, byte[] key, byte value) {
    block.clear();
    block.add(key, new Versioned(1, 1, new byte[] {value}));
    return block.storeRow(0, memory);
  }
}
