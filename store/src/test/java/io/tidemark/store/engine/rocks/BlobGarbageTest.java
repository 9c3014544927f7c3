package io.tidemark.store.engine.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.tidemark.store.data.ByteWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.CompactRangeOptions;

class BlobGarbageTest {
  private static final int FILES = 8;
  private static final int KEYS_EACH = 20;

  private final Random random = new Random(1);

  @Test
  void largeValuesAreMovedOnlyOnceManyHaveDied(@TempDir Path temp) throws Exception {
    try (Database database = new Database(new StateFolder(temp).prepare(), 32 << 20)) {
      BlobGarbage garbage = new BlobGarbage(database);
      for (int file = 0; file < FILES; file++) {
        write(database, file * KEYS_EACH, KEYS_EACH, 1);
      }
      write(database, 0, FILES, KEYS_EACH);
      List<Path> before = blobFiles(database);
      compact(database, garbage);
      assertThat(blobFiles(database)).isEqualTo(before);

      for (int offset = 1; offset < KEYS_EACH * 3 / 4; offset++) {
        write(database, offset, FILES, KEYS_EACH);
      }
      compact(database, garbage);
      assertThat(property(database, "garbage-size")).isLessThan(property(database, "size") / 4);
    }
  }

  private void write(Database database, int first, int count, int step) {
    byte[] value = new byte[2000];
    database.write(
        writes -> {
          for (int i = 0; i < count; i++) {
            random.nextBytes(value);
            byte[] key = Rig.key(Rig.SPACES.get(2), "k" + (first + i * step));
            writes.put(Column.LARGE, key, new ByteWriter(0).put(value, 0, value.length));
          }
        });
    database.flush();
  }

  private static void compact(Database database, BlobGarbage garbage) {
    try (CompactRangeOptions all = new CompactRangeOptions()) {
      all.setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForce);
      for (int pass = 0; pass < 4; pass++) {
        garbage.review();
        database.run(db -> db.compactRange(database.handle(Column.LARGE), null, null, all));
      }
    }
  }

  private static long property(Database database, String name) {
    return database.call(
        db -> db.getLongProperty(database.handle(Column.LARGE), "rocksdb.live-blob-file-" + name));
  }

  private static List<Path> blobFiles(Database database) throws Exception {
    return MoreFiles.listFiles(database.folder()).stream()
        .filter(file -> file.toString().endsWith(".blob"))
        .sorted()
        .toList();
  }
}
