package io.tidemark.store.engine.rocks.files;

import io.tidemark.api.Bytes;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.rocks.buffer.StoredValue;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.ColumnFiles;
import io.tidemark.store.engine.rocks.db.DataFiles;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.os.Trees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.rocksdb.SstFileMetaData;

/** A prototype: one state's newer balances over another's older ones. Each has lost one table. */
public final class Overlay {
  private Overlay() {}

  /**
   * The version of each of these keys that is alive, or empty if the rule refuses.
   *
   * @param strict whether only an older table of level 0 may date the donor's lost one
   */
  public static Optional<Map<Bytes, Long>> of(
      Path newer, Path older, Path scratch, List<byte[]> keys, boolean strict) throws IOException {
    try (var upper = Database.openDamaged(newer);
        var donor = Database.openDamaged(older)) {
      long through = new TableSpans(upper).through(lostIn(upper));
      SstFileMetaData lost = lostIn(donor);
      List<List<SstFileMetaData>> levels = new ColumnFiles(donor, Column.SMALL).levels();
      int level = 0;
      while (levels.get(level).stream().noneMatch(t -> t.fileName().equals(lost.fileName()))) {
        level++;
      }
      List<SstFileMetaData> dating =
          strict
              ? levels.getFirst().stream()
                  .dropWhile(t -> !t.fileName().equals(lost.fileName()))
                  .skip(1)
                  .toList()
              : List.of(lost);
      var spans = new TableSpans(donor);
      if (dating.stream().noneMatch(t -> spans.after(t).seqno() >= through)) {
        return Optional.empty();
      }
      Files.createDirectories(scratch);
      for (Path file : Trees.list(older)) {
        Files.copy(file, scratch.resolve(file.getFileName()));
      }
      ManifestFile.removeTable(
          scratch.resolve(ManifestFile.nameIn(scratch)),
          donor.handle(Column.SMALL).getID(),
          level,
          TableSpans.numberOf(lost));
      try (var lower = Database.openDamaged(scratch)) {
        Map<Bytes, Long> versions = new TreeMap<>();
        for (byte[] key : keys) {
          byte[] stored;
          long most = Long.MAX_VALUE;
          try {
            stored = upper.live().get(Column.SMALL, key);
          } catch (EngineException _) {
            stored = lower.live().get(Column.SMALL, key);
            most = through; // A later row that the newer state has no trace of came and went.
          }
          Versioned row = stored == null ? null : StoredValue.decode(stored);
          if (row != null && row.seqno() <= most) {
            versions.put(Bytes.wrap(key), row.seqno());
          }
        }
        return Optional.of(versions);
      }
    }
  }

  private static SstFileMetaData lostIn(Database database) {
    return new ColumnFiles(database, Column.SMALL)
        .levels().stream()
            .flatMap(List::stream)
            .filter(table -> Files.notExists(database.folder().resolve(DataFiles.nameOf(table))))
            .findAny()
            .orElseThrow();
  }
}
