package io.tidemark.server.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.TxId;
import io.tidemark.log.Envelope;
import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.DiskFullException;
import java.net.URI;
import java.util.Optional;

/** A place in one archive, which outlasts a restart. */
record Bookmark(Disk disk, URI archive, String name) {
  private static final Envelope FORMAT = new Envelope("TMAB", 1, "archive bookmark");

  /** How far this node has checked it, so that a restart need not read it all again. */
  Bookmark(Disk disk, URI archive) {
    this(disk, archive, "bookmark");
  }

  /** Empty if the node has not used this archive before. */
  Optional<TxId> read() {
    return FORMAT
        .readIfPresent(disk, name)
        .map(body -> UTF_8.decode(body).toString().split(" ", 2))
        .filter(words -> words[1].equals(archive.toString()))
        .map(words -> TxId.parse(words[0]));
  }

  /** Whether this disk has used any archive, under whatever URL. */
  boolean exists() {
    return !disk.lacks(name);
  }

  void write(TxId through) {
    try {
      disk.replace(name, FORMAT.wrap(UTF_8.encode(through + " " + archive)));
    } catch (DiskFullException _) {
      // An older one costs only some reading, and going on is what frees the disk.
    }
  }
}
