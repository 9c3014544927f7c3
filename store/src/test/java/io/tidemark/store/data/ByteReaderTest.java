package io.tidemark.store.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Random;
import org.junit.jupiter.api.Test;

class ByteReaderTest {
  @Test
  void aNumberOfAnyLengthComesBackHoweverManyBytesFollowIt() {
    var random = new Random(1);
    for (int round = 0; round < 20_000; round++) {
      long number = random.nextLong() >>> random.nextInt(Long.SIZE);
      byte[] following = new byte[random.nextInt(12)];
      random.nextBytes(following);
      var in =
          new ByteReader(
              new ByteWriter(1).putNumber(number).put(following, 0, following.length).toArray());

      assertThat(in.getNumber()).isEqualTo(number);
      assertThat(in.remaining()).isEqualTo(following.length);
      in.moveTo(0);
      assertThat(in.getSmallNumber()).isEqualTo(number);
      assertThat(in.remaining()).isEqualTo(following.length);
    }
  }

  @Test
  void aNumberThatGoesOnPastTheReadersEndIsRefused() {
    byte[] bytes = new ByteWriter(32).putNumber(1L << 40).array();
    ByteReader in = new ByteReader().reset(bytes, 0, 5);

    assertThatThrownBy(in::getNumber).isInstanceOf(FormatException.class);
  }
}
