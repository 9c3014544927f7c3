package io.tidemark.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CompressionTest {
  private static final byte[] TEXT = "Settlement of invoice 17. ".repeat(100).getBytes(UTF_8);

  @Test
  void textShrinksAndNothingGrowsByMoreThanItsLength() {
    byte[] noise = new byte[100_000];
    new Random(1).nextBytes(noise);

    for (byte[] plain : new byte[][] {new byte[0], {7}, noise, TEXT}) {
      byte[] packed = Compression.pack(plain);
      assertThat(packed.length).isLessThanOrEqualTo(plain.length + Integer.BYTES);
      assertThat(Compression.unpack(packed, plain.length)).isEqualTo(plain);
    }
    assertThat(Compression.pack(TEXT).length).isLessThan(TEXT.length / 10);
  }

  @Test
  void aShortMessageShrinksAndLeavesTheNextEntryItsThoroughPacking() {
    byte[] before = Compression.pack(TEXT);

    byte[] message =
        Compression.packMessage(
            TEXT.length, lent -> System.arraycopy(TEXT, 0, lent, 0, TEXT.length), 0);

    assertThat(message.length).isLessThan(TEXT.length / 10);
    assertThat(Compression.unpack(message, TEXT.length)).isEqualTo(TEXT);
    assertThat(Compression.pack(TEXT)).isEqualTo(before);
  }

  @Test
  void aLargeInputShrinksThoughOnlyItsSecondHalfIsText() {
    byte[] plain = new byte[200_000];
    new Random(1).nextBytes(plain);
    Arrays.fill(plain, plain.length / 2, plain.length, (byte) 'a');

    byte[] packed = Compression.pack(plain);

    assertThat(packed.length).isLessThan(110_000);
    assertThat(Compression.unpack(packed, plain.length)).isEqualTo(plain);
  }

  @Test
  void whatIsCutShortOrTooLongIsRefusedAndDoesNotSpoilTheNext() {
    byte[] packed = Compression.pack(TEXT);

    for (int length = 0; length < packed.length; length++) {
      byte[] cut = Arrays.copyOf(packed, length);
      assertThatIllegalArgumentException().isThrownBy(() -> Compression.unpack(cut, TEXT.length));
    }
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Compression.unpack(packed, TEXT.length - 1));
    assertThat(Compression.unpack(packed, TEXT.length)).isEqualTo(TEXT);
  }
}
