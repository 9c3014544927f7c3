package io.tidemark.log;

import io.tidemark.log.disk.Disk;
import io.tidemark.log.meta.MetaFile;
import io.tidemark.log.meta.Stored;
import java.util.List;

/**
 * Whose a data folder is. Without that none of its data can be used, so it is kept in two files.
 * Earlier releases know only the first, which therefore decides whenever it is sound or absent.
 */
record IdentityFiles(Disk folder) {
  static final String NAME = "identity";
  static final String COPY = "identity-copy";

  private static final FileEnvelope FORMAT = new FileEnvelope("TMID", 1, "data folder");

  Stored<String> read() {
    Stored<String> first = file(NAME).read();
    return first.isDamaged() && file(COPY).read() instanceof Stored.Present<String> copy
        ? copy
        : first;
  }

  /** The copy is made by {@link #mend}, once the folder is in use. */
  void write(String owner) {
    file(COPY).delete();
    file(NAME).write(owner);
  }

  /** Writes each file that does not name this owner, if the disk has room. */
  void mend(String owner) {
    for (MetaFile<String> each : List.of(file(NAME), file(COPY))) {
      var _ = each.read();
      var _ = each.tryUpdate(owner);
    }
  }

  private MetaFile<String> file(String name) {
    return MetaFile.ofText(folder, name, FORMAT, text -> text, text -> text);
  }
}
