package io.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ImpatientStoreTest {
  private final FaultyStore objects = new FaultyStore(new Random(1));

  @Test
  void aReadThatHangsFailsAndIsNeitherDamageNorAbsence() {
    objects.objects.put("a", new byte[0]);
    var answer = new CompletableFuture<String>();

    assertThatThrownBy(
            () -> new ImpatientStore(objects, Duration.ofMillis(1)).read("a", _ -> answer.join()))
        .isExactlyInstanceOf(IOException.class)
        .hasMessageContaining("not answered");
    answer.complete("");
  }

  @Test
  void anAbsentObjectStaysAbsent() {
    assertThatThrownBy(() -> new ImpatientStore(objects, Duration.ofHours(1)).get("a"))
        .isInstanceOf(NoSuchFileException.class);
  }
}
