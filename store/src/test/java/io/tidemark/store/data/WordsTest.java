package io.tidemark.store.data;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class WordsTest {
  private static final byte[] TRICKY = {0, 1, '/', '/' ^ 1, '/' | -128, -1, 'a', 'b', 'c'};

  @Test
  void stretchesAreEqualOnlyIfEachOfTheirOwnBytesIs() {
    for (int length = 0; length < 50; length++) {
      for (int changed = 0; changed < length + 2; changed++) {
        byte[] other = new byte[length + 2];
        other[changed] = 1;
        assertThat(Words.areEqual(new byte[length + 3], 3, other, 1, length))
            .isEqualTo(changed == 0 || changed > length);
      }
    }
  }

  @Test
  void everyStretchOfAnArrayReadsAsByteByByte() {
    Random random = new Random(1);
    for (int size = 1; size < 30; size++) {
      byte[] array = new byte[size];
      for (int i = 0; i < size; i++) {
        array[i] = TRICKY[random.nextInt(TRICKY.length)];
      }
      for (int from = 0; from < size; from++) {
        for (int to = from + 1; to <= size; to++) {
          byte[] stretch = Arrays.copyOfRange(array, from, to);
          int slash = Bytes.indexOf(stretch, (byte) '/');
          assertThat(Words.indexOf(array, (byte) '/', from, to))
              .isEqualTo(slash < 0 ? -1 : from + slash);
          assertThat(Long.reverseBytes(Words.head(array, from, to - from)))
              .isEqualTo(Longs.fromByteArray(Arrays.copyOf(stretch, Long.BYTES)));
        }
      }
    }
  }
}
