package io.tidemark.store.engine.rocks.buffer;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.store.data.ByteWriter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Random;
import org.junit.jupiter.api.Test;

class KeySortTest {
  @Test
  void keysComeOutInUnsignedOrderAndEqualOnesKeepTheirs() {
    Random random = new Random(1);
    KeySort sort = new KeySort();
    for (int round = 0; round < 400; round++) {
      ByteWriter out = new ByteWriter(16);
      long[] keys = new long[1 + random.nextInt(round % 40 == 0 ? 70_000 : 200)];
      for (int i = 0; i < keys.length; i++) {
        keys[i] = KeySort.key(out.size(), round % 7 * 6 + random.nextInt(2 + round % 50));
        for (int at = 0; at < KeySort.lengthOf(keys[i]); at++) {
          out.putByte(random.nextInt(1 + round % 13) == 0 ? random.nextInt(3) - 1 : 0);
        }
        out.putByte(random.nextInt());
      }
      byte[] array = Arrays.copyOf(out.array(), out.size() + KeySort.PADDING_BYTES);
      Comparator<Long> byBytes =
          Comparator.comparing(
              key ->
                  Bytes.wrap(array)
                      .slice(KeySort.offsetOf(key), KeySort.offsetOf(key) + KeySort.lengthOf(key)));
      long[] expected = Arrays.stream(keys).boxed().sorted(byBytes).mapToLong(key -> key).toArray();

      sort.begin(array, keys, keys.length, 0);
      for (int sorted = 0; sorted < keys.length; ) {
        sorted = sort.finish(sorted, sorted + 1 + random.nextInt(50));
      }
      assertThat(keys).isEqualTo(expected);
    }
  }
}
