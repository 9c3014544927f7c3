package io.tidemark.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TextTest {
  @Test
  void anyKeyIsShownSafelyAndCanBeTypedBack() {
    Random random = new Random(1);
    List<Bytes> keys = new ArrayList<>(List.of(Bytes.utf8("é\\x41\u001b[2J\n")));
    keys.add(Bytes.utf8(Text.UNDECODABLE));
    for (int i = 0; i < 1000; i++) {
      byte[] key = new byte[random.nextInt(6)];
      random.nextBytes(key);
      keys.add(Bytes.wrap(key));
    }
    for (Bytes key : keys) {
      assertThat(Text.show(key).chars().noneMatch(Character::isISOControl)).isTrue();
      assertThat(Text.show(key)).doesNotContain(Text.UNDECODABLE);
      assertThat(Text.key(Text.show(key))).isEqualTo(key);
    }
  }

  @Test
  void aResultIsPrintedWithEveryDigit() {
    for (String number : List.of("1234567890.123456789", "9".repeat(1300))) {
      var written =
          new WriteCommand.Written(
              new TxId(1, 5),
              TxStatus.COMMITTED,
              Text.json(Bytes.utf8(number)),
              List.of(),
              null,
              false,
              "id");
      assertThat(Json.write(written).asUtf8()).contains("\"result\":" + number + ",");
    }
  }
}
