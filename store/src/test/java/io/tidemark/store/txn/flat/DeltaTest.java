package io.tidemark.store.txn.flat;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteSlice;
import io.tidemark.store.data.ByteWriter;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DeltaTest {
  private final Random random = new Random(1);

  private byte[] draw(int length, int letters) {
    byte[] bytes = new byte[length];
    for (int i = 0; i < length; i++) {
      bytes[i] = (byte) random.nextInt(letters);
    }
    return bytes;
  }

  /** Checks that the target comes back, and returns the size of its encoding. */
  private static int encodedSize(byte[] target, byte[] source) {
    var out = new ByteWriter(16);
    Delta.put(target, source, out);
    var in = new ByteReader(out.toArray());
    var decoded = new ByteSlice();
    Delta.get(in, ByteSlice.of(source), decoded);
    assertThat(decoded.toArray()).isEqualTo(target);
    assertThat(in.remaining()).isZero();
    return out.size();
  }

  @Test
  void anyMixOfCopiesAndNewBytesComesBackAndIsHardlyLongerThanItself() {
    for (int round = 0; round < 5000; round++) {
      int letters = 1 << random.nextInt(9);
      byte[] source = draw(random.nextInt(400), letters);
      byte[] target = new byte[0];
      for (int pieces = random.nextInt(6); pieces > 0; pieces--) {
        int from = random.nextInt(source.length + 1);
        byte[] copy = Arrays.copyOfRange(source, from, random.nextInt(from, source.length + 1));
        target = Bytes.concat(target, copy, draw(random.nextInt(20), letters));
      }
      assertThat(encodedSize(target, source)).isLessThanOrEqualTo(target.length + 4);
    }
  }

  @Test
  void aValueWithAFewChangesTakesAFewBytes() {
    byte[] before = draw(1300, 256);
    byte[] after = before.clone();
    after[3]++;
    after[900]++;

    assertThat(encodedSize(after, before)).isLessThan(24);
  }
}
