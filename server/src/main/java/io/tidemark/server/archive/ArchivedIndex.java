package io.tidemark.server.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.tidemark.log.TermHistory;
import io.tidemark.store.posting.RetiredRuns;
import io.tidemark.store.posting.RunSource;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The files of the record's indexes whose rows have retired. Each node cuts its files at other
 * places, so they may overlap. Rows that none of them covers are found by reading the log.
 * Thread-safe.
 *
 * <pre>
 * index/APPLICATION/THROUGH-AFTER-TERM-VERSION-BYTES-RANDOM    nothing; it is stored last
 * index-pieces/APPLICATION/THROUGH-AFTER-TERM-VERSION-BYTES-RANDOM/NUMBER
 * </pre>
 */
final class ArchivedIndex {
  static final List<String> FOLDERS = List.of("index-pieces", "index");

  private static final int PIECE_BYTES = StateCopy.PIECE_BYTES;
  private static final int MOST_OVERLAPPING = 64;
  private static final Pattern NAME =
      Pattern.compile(
          ".*/([^/]+/([0-9]{18})-([0-9]{18})-([0-9]{1,18})-(-?[0-9]{1,10})-([0-9]{1,18})-[0-9a-f-]{36})(/[0-9]+)?");

  /**
   * What a file's name says. The term is that of its last transaction, and so names its history.
   */
  private record Listed(
      Archive part, String stem, long through, long after, long term, long version, long bytes) {
    static Optional<Listed> parse(Archive part, String name) {
      Matcher words = NAME.matcher(name);
      if (!words.matches()) {
        return Optional.empty();
      }
      long[] numbers =
          IntStream.rangeClosed(2, 6).mapToLong(i -> Long.parseLong(words.group(i))).toArray();
      return Optional.of(
          new Listed(
              part, words.group(1), numbers[0], numbers[1], numbers[2], numbers[3], numbers[4]));
    }
  }

  private final Archive archive;
  private final ArchivedLog log;

  /** A file that could not be read is passed over for a while, so that a query's retry succeeds. */
  private final Cache<String, Boolean> failed =
      CacheBuilder.newBuilder().maximumSize(1000).expireAfterWrite(Duration.ofMinutes(1)).build();

  ArchivedIndex(Archive archive, ArchivedLog log) {
    this.archive = archive;
    this.log = log;
  }

  /** A file that has the transaction after this one. */
  @Nullable RunSource runAfter(TermHistory terms, String application, int version, long seqno)
      throws IOException {
    return endingAfter(terms, application, version, seqno).stream()
        .filter(run -> run.after <= seqno && failed.getIfPresent(run.stem) == null)
        .max(Comparator.comparingLong(Listed::through))
        .map(Pieces::new)
        .orElse(null);
  }

  /**
   * Deletes this node's retired files once the archive covers their rows. The writer stores its
   * own, and another node only those that fill a hole which the writers have left behind.
   */
  void takeRetired(RetiredRuns runs, TermHistory terms, boolean isWriter, long givenUpSeqno)
      throws IOException {
    for (RetiredRuns.Run run : runs.waiting()) {
      long covered = Math.max(run.after(), givenUpSeqno);
      List<Listed> later = List.of();
      for (long before = -1; before < covered && covered < run.through(); ) {
        before = covered;
        later = endingAfter(terms, run.application(), null, covered);
        for (Listed listed : later) {
          covered = listed.after <= covered ? Math.max(covered, listed.through) : covered;
        }
      }
      if (covered < run.through()) {
        if (!isWriter && later.isEmpty()) {
          continue;
        }
        put(run, terms.termAt(run.through()));
      }
      Files.deleteIfExists(run.path());
    }
  }

  /** Deletes the files that end at or before a sequence number. */
  static void deleteThrough(Archive archive, long seqno) throws IOException {
    for (String folder : FOLDERS.reversed()) {
      archive.forEachPage(
          archive.folder(folder),
          names -> {
            for (String name : names) {
              if (Listed.parse(archive, name).filter(run -> run.through <= seqno).isPresent()) {
                archive.store().delete(name);
              }
            }
          });
    }
  }

  /** A damaged file is left out. */
  private void put(RetiredRuns.Run run, long term) throws IOException {
    OptionalInt version = run.verify();
    if (version.isEmpty()) {
      return;
    }
    var summed = SummedFile.of(run.path());
    if (run.verify().isEmpty()) {
      return;
    }
    long bytes = Files.size(run.path());
    String stem =
        String.format(
            Locale.ROOT,
            "%s/%018d-%018d-%d-%d-%d-%s",
            run.application(),
            run.through(),
            run.after(),
            term,
            version.getAsInt(),
            bytes,
            idOf(run.path()));
    for (int i = 0; i < summed.sums().size(); i++) {
      archive.put(pieceAt(archive, stem, (long) i * PIECE_BYTES), summed.piece(i));
    }
    archive.put(archive.folder("index") + stem, new byte[0]);
  }

  /** Two nodes' files of the same rows differ, but a second attempt at one file has the same ID. */
  private static UUID idOf(Path file) throws IOException {
    BasicFileAttributes facts = Files.readAttributes(file, BasicFileAttributes.class);
    return UUID.nameUUIDFromBytes(
        (file + " " + facts.fileKey() + " " + facts.lastModifiedTime()).getBytes(UTF_8));
  }

  /** The first few files of this history, and of one version unless that is null. */
  private List<Listed> endingAfter(
      TermHistory terms, String application, @Nullable Integer version, long seqno)
      throws IOException {
    List<Listed> found = new ArrayList<>();
    for (Archive part : log.parts()) {
      String folder = part.folder("index") + application + "/";
      String from = folder + String.format(Locale.ROOT, "%018d", seqno + 1);
      for (String name : archive.store().list(folder, from, MOST_OVERLAPPING)) {
        Listed.parse(part, name)
            .filter(
                run ->
                    terms.termAt(run.through) == run.term
                        && (version == null || run.version == version))
            .ifPresent(found::add);
      }
    }
    return found;
  }

  private static String pieceAt(Archive part, String stem, long offset) {
    return part.folder("index-pieces") + stem + "/" + offset / PIECE_BYTES;
  }

  private final class Pieces implements RunSource {
    private final Listed run;

    Pieces(Listed run) {
      this.run = run;
    }

    @Override
    public long length() {
      return run.bytes;
    }

    @Override
    public void read(long offset, byte[] into, int length) throws IOException {
      for (var out = ByteBuffer.wrap(into, 0, length); out.hasRemaining(); ) {
        long at = offset + out.position();
        int within = (int) (at % PIECE_BYTES);
        int size = (int) Math.min(PIECE_BYTES, run.bytes - (at - within));
        out.put(
            log.ranges()
                .read(
                    pieceAt(run.part, run.stem, at),
                    size,
                    within,
                    Math.min(out.remaining(), size - within)));
      }
    }

    @Override
    public void noteFailure() {
      failed.put(run.stem, true);
    }

    @Override
    public void close() {}
  }
}
