package io.tidemark.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class EventsCommandTest {
  @Test
  void aDecimalIsPrintedWithAllItsDigits() throws IOException {
    String fields = "\"amount\":12345678901234567.891,\"rate\":1.10";

    assertThat(EventsCommand.ownFields(Bytes.utf8("{\"type\":\"fee\"," + fields + "}")))
        .isEqualTo("{" + fields + "}");
  }
}
