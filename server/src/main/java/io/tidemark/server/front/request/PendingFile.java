package io.tidemark.server.front.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.log.Envelope;
import io.tidemark.log.disk.Disk;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.stream.Stream;

/**
 * The text of {@link PooledWrites} on disk. It goes over two files in turn, so a write takes one
 * sync and seldom any space, and a crash in the middle leaves the other. One thread at a time.
 */
final class PendingFile {
  private static final Envelope FORMAT = new Envelope("TMPW", 1, "list of Pending writes");

  private final Disk disk;
  private long updates;
  private String text = "";

  /** How many of the two files this process knows to have a durable name. */
  private int named;

  PendingFile(Disk disk) {
    this.disk = disk;
    Stream.of(name(0), name(1))
        .flatMap(name -> FORMAT.readIfPresent(disk, name).stream())
        .max(Comparator.comparingLong(body -> body.getLong(0)))
        .ifPresent(
            body -> {
              updates = body.getLong();
              text = UTF_8.decode(body).toString();
            });
  }

  String text() {
    return text;
  }

  /** Returns once the text is durable. It may be called again after a full disk. */
  void write(String changed) {
    if (changed.equals(text)) {
      return;
    }
    byte[] bytes = changed.getBytes(UTF_8);
    var body = ByteBuffer.allocate(Long.BYTES + bytes.length).putLong(updates + 1).put(bytes);
    String name = name(updates + 1);
    boolean exists = named == 2 || disk.list().contains(name);
    try (Disk.File file = exists ? disk.open(name) : disk.create(name)) {
      file.write(0, FORMAT.wrap(body.flip()));
      file.sync();
    }
    if (named < 2) {
      disk.syncFolder();
      named++;
    }
    updates++;
    text = changed;
  }

  private static String name(long update) {
    return "pending-" + (update & 1);
  }
}
