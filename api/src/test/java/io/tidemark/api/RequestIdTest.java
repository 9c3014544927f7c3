package io.tidemark.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.HexFormat;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** An ID's packed form and its date make its stored key, so neither may ever change. */
class RequestIdTest {
  private static final String UUID = "[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}";

  @Property(tries = 20_000, seed = "1")
  void onlyALowerCaseUuidIsShortenedAndAUuid7OfEitherCaseIsDated(@ForAll Random random) {
    byte[] bytes =
        RequestId.uuid7(random.nextLong() >>> 16, random.nextLong(), random.nextLong()).array();
    bytes[random.nextInt(bytes.length)] =
        (byte) (random.nextBoolean() ? random.nextInt() : "47cAF".charAt(random.nextInt(5)));
    Bytes id = Bytes.wrap(bytes);
    String text = new String(bytes, ISO_8859_1);
    String digits = text.replace("-", "");
    boolean isUuid7 = text.matches("(?i)" + UUID) && text.matches("(?i).{14}7.{4}[89ab].*");
    long millis = isUuid7 ? Long.parseLong(digits.substring(0, 12), 16) : RequestId.UNDATED;

    byte[] packed = RequestId.pack(id).array();

    assertThat(HexFormat.of().formatHex(packed))
        .isEqualTo(text.matches(UUID) ? "00" + digits : "01" + HexFormat.of().formatHex(bytes));
    assertThat(RequestId.unpack(Bytes.wrap(packed))).isEqualTo(id);
    assertThat(RequestId.dateMillis(id)).isEqualTo(millis);
    assertThat(RequestId.packedDateMillis(packed, 0, packed.length)).isEqualTo(millis);
  }

  @Test
  void anIdThatStartsWithADayIsDatedEvenIfItIsAsLongAsAUuid7() {
    assertThat(RequestId.dateMillis(Bytes.utf8("2030-01-31/pay7" + "x".repeat(21))))
        .isEqualTo(Instant.parse("2030-01-31T23:59:59.999Z").toEpochMilli());
  }
}
