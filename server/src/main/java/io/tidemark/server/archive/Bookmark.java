package io.tidemark.server.archive;

import io.tidemark.api.TxId;
import io.tidemark.log.FileEnvelope;
import io.tidemark.log.disk.Disk;
import io.tidemark.log.meta.MetaFile;
import java.net.URI;
import java.util.Optional;

/** How far this node has checked one archive, so that a restart need not read it all again. */
record Bookmark(Disk disk, URI archive) {
  private static final FileEnvelope FORMAT = new FileEnvelope("TMAB", 1, "archive bookmark");

  /** Empty if the node has not used this archive, or the file is damaged: it then checks afresh. */
  Optional<TxId> read() {
    return words()
        .filter(words -> words[1].equals(archive.toString()))
        .map(words -> TxId.parse(words[0]));
  }

  /** The archive that this disk has used last, whichever that was. */
  Optional<URI> lastUsed() {
    return words().map(words -> URI.create(words[1]));
  }

  /** How far it had checked that one. */
  TxId reachedAnywhere() {
    return words().map(words -> TxId.parse(words[0])).orElse(TxId.ZERO);
  }

  /** Whether this disk has used any archive, under whatever URL. A damaged file shows that too. */
  boolean exists() {
    return !file().read().isAbsent();
  }

  /** A full disk keeps the older place, which costs only some reading. Going on frees the disk. */
  void write(TxId through) {
    file().tryUpdate(through + " " + archive);
  }

  private Optional<String[]> words() {
    return file().read().ifSound().map(text -> text.split(" ", 2));
  }

  private MetaFile<String> file() {
    return MetaFile.ofText(disk, "bookmark", FORMAT, text -> text, text -> text);
  }
}
