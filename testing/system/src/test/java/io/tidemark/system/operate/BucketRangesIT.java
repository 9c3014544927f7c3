package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.archive.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Statements read parts of the archive's objects, which a real S3 server must agree to. */
class BucketRangesIT {
  @Test
  void aRangeHasJustItsBytesAndStopsAtTheObjectsEnd(@TempDir Path folder) throws IOException {
    byte[] content = Notes.noise(0).array();
    Bucket.PROPERTIES.forEach(System::setProperty);
    try (var bucket = new Bucket(folder);
        ObjectStore store = ObjectStore.open(bucket.url())) {
      store.put("c/o", content);

      assertThat(store.get("c/o", 0, 1)).containsExactly(content[0]);
      assertThat(store.get("c/o", 70_000, 65_536))
          .isEqualTo(Arrays.copyOfRange(content, 70_000, 70_000 + 65_536));
      assertThat(store.get("c/o", content.length - 10, 65_536))
          .isEqualTo(Arrays.copyOfRange(content, content.length - 10, content.length));
    } finally {
      Bucket.PROPERTIES.keySet().forEach(System::clearProperty);
    }
  }
}
