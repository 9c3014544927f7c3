package io.tidemark.server.front.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.TxId;
import io.tidemark.log.FileEnvelope;
import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.DiskFullException;
import io.tidemark.log.meta.MetaFile;
import io.tidemark.log.meta.Stored;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The text of {@link PooledWrites} on disk, in two files that are overwritten one after the other.
 * A crash can tear one and damage can spoil one, and the other still has every text whose {@link
 * #write} returned. One thread at a time may write.
 */
final class PendingFile {
  private static final Logger LOG = LoggerFactory.getLogger(PendingFile.class);
  private static final FileEnvelope FORMAT = new FileEnvelope("TMPW", 1, "list of Pending writes");

  /** For this long after both files were found damaged, readers are told so. */
  static final Duration DOUBT = Duration.ofDays(1);

  /** Begins a first line that ends with {@link #doubtEnds}. To 0.2.0 it is a source without IDs. */
  private static final String DOUBT_LINE = "damaged NODE ";

  /** The content of one file. Of two sound ones, that with the higher count is the later. */
  private record Copy(long count, String text) {
    ByteBuffer encode() {
      byte[] bytes = text.getBytes(UTF_8);
      return ByteBuffer.allocate(Long.BYTES + bytes.length).putLong(count).put(bytes).flip();
    }

    static Copy decode(ByteBuffer body) {
      return new Copy(body.getLong(), UTF_8.decode(body).toString());
    }
  }

  private final List<MetaFile<Copy>> files;
  private final InstantSource clock;
  private final @Nullable Instant doubtEnds;
  private final String recalled;
  private long count;

  /** The text of both files, or null if they may differ. */
  private @Nullable String inBoth;

  PendingFile(Disk disk, InstantSource clock) {
    this(disk, "pending", clock);
  }

  PendingFile(Disk disk, String stem, InstantSource clock) {
    this.clock = clock;
    files =
        Stream.of(stem + "-0", stem + "-1")
            .map(name -> new MetaFile<>(disk, name, FORMAT, Copy::encode, Copy::decode))
            .toList();
    List<Stored<Copy>> found = files.stream().map(MetaFile::read).toList();
    Copy latest =
        found.stream()
            .flatMap(stored -> stored.ifSound().stream())
            .max(Comparator.comparingLong(Copy::count))
            .orElseGet(() -> new Copy(0, textWithoutASoundFile(found, clock.instant())));
    count = latest.count();
    String text = latest.text();
    int doubtLineEnd = text.startsWith(DOUBT_LINE) ? text.indexOf('\n') : -1;
    doubtEnds =
        doubtLineEnd < 0 ? null : Instant.parse(text.substring(DOUBT_LINE.length(), doubtLineEnd));
    recalled = text.substring(doubtLineEnd + 1);
    inBoth = found.stream().allMatch(stored -> holds(stored, text)) ? text : null;
    try {
      write(recalled);
    } catch (DiskFullException _) {
      // The next write makes the two files alike.
    }
  }

  private static String textWithoutASoundFile(List<Stored<Copy>> found, Instant now) {
    if (found.stream().allMatch(Stored::isAbsent)) {
      return "";
    }
    LOG.warn("The list of Pending writes is damaged. Each client's next current read is told so");
    return DOUBT_LINE + now.plus(DOUBT) + "\n";
  }

  private static boolean holds(Stored<Copy> file, String text) {
    return file.ifSound().map(Copy::text).orElse("").equals(text) && !file.isDamaged();
  }

  /** What an earlier start wrote last. */
  String text() {
    return recalled;
  }

  /** Whether {@link #text} may lack writes, since both files were damaged. Any thread may ask. */
  boolean isInDoubt() {
    return doubtEnds != null && clock.instant().isBefore(doubtEnds);
  }

  /** What names the present doubt in a notice, or null. No transaction has term 0. */
  @Nullable TxId doubt() {
    return doubtEnds != null && isInDoubt() ? new TxId(0, doubtEnds.toEpochMilli()) : null;
  }

  /** Returns once the text is durable in both files. It may be called again after a full disk. */
  void write(String lines) {
    String text = isInDoubt() ? DOUBT_LINE + doubtEnds + "\n" + lines : lines;
    if (text.equals(inBoth)) {
      return;
    }
    inBoth = null;
    for (int i = 0; i < files.size(); i++) {
      // The count picks the file that is older, or was torn.
      files.get((int) ((count + 1) & 1)).overwrite(new Copy(count + 1, text));
      count++;
    }
    inBoth = text;
  }
}
