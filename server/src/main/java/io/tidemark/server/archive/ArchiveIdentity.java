package io.tidemark.server.archive;

import io.tidemark.api.Bytes;
import io.tidemark.api.history.HistoryId;
import io.tidemark.log.TermHistory;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The objects that say whose an archive is, as one listing found them.
 *
 * <p>Each is named {@code CLUSTER/identity/INCARNATION-KIND-VALUE}, and is written once. Beside it
 * lies a <em>proof</em>, whose name only a holder of the key can derive. Nodes go by the names
 * alone, so neither damage to an object nor a stranger's file can change who may write.
 *
 * @param records in the order of their incarnations
 * @param unproved those of the records that lack a proof, as all do that release 0.3.0 stored
 * @param doubtful named like records, with nothing to show that a holder of the key made them
 */
record ArchiveIdentity(List<Entry> records, List<Entry> unproved, List<Entry> doubtful) {
  /** What a record says of its incarnation. */
  enum Kind {
    /** It writes here. The value is its history's ID. */
    HISTORY("[0-9a-f]{32}"),
    /** It succeeds all earlier ones. The value is its first term, a dash and the restored ID. */
    TAKEOVER("[0-9]{1,18}-[0-9]{1,18}\\.[0-9]{1,18}"),
    /**
     * An operator has declared it the real cluster, so it tells its parent's nodes to stop. The
     * value is its first term.
     */
    DECLARED("[0-9]{1,18}"),
    /** It has been recovered. The value is that of an {@link Epochs.Recovery}. */
    RECOVERY("[0-9]{1,15}-[0-9]{1,18}\\.[0-9]{1,18}-[0-9]{1,18}"),
    /**
     * It has moved on to the URL in the object. The value is that of the move's {@link #ARRIVING},
     * or the URL's hash.
     */
    LEFT("[0-9a-f]{64}"),
    /** It is moving here, until it has a {@link #HISTORY} record. The value is random. */
    ARRIVING("[0-9a-f]{64}"),
    /** Releases before 0.5.0 noted a fork so, with a term. It is passed over. */
    FORKED("[0-9]{1,18}"),
    /** The retention or an administrator has given up the log through this sequence number. */
    LOST("[0-9]{1,18}");

    @SuppressWarnings("ImmutableEnumChecker") // A pattern is immutable.
    private final Pattern pattern;

    Kind(String value) {
      pattern = Pattern.compile(".*/([0-9]{15})-%s-(%s)".formatted(word(), value));
    }

    private String word() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** One record. */
  record Entry(long incarnation, Kind kind, String value) {
    String nameIn(Archive archive) {
      return folderOf(archive)
          + String.format(Locale.ROOT, "%015d-%s-%s", incarnation, kind.word(), value);
    }

    void putInto(Archive archive, byte[] content) throws IOException {
      proveIn(archive);
      archive.put(nameIn(archive), content);
    }

    void proveIn(Archive archive) throws IOException {
      archive.put(proofIn(archive), new byte[0]);
    }

    void deleteFrom(Archive archive) throws IOException {
      archive.store().delete(nameIn(archive));
      archive.store().delete(proofIn(archive));
    }

    private String proofIn(Archive archive) {
      String proof = archive.key().nameOf(Bytes.utf8(nameIn(archive)).array());
      return folderOf(archive) + String.format(Locale.ROOT, "%015d-proof-%s", incarnation, proof);
    }
  }

  static ArchiveIdentity read(Archive archive) throws IOException {
    Set<String> names = new LinkedHashSet<>(archive.listAll(folderOf(archive)));
    List<Entry> records = new ArrayList<>();
    List<Entry> unproved = new ArrayList<>();
    List<Entry> damaged = new ArrayList<>();
    for (Entry record : parse(names)) {
      try {
        if (!names.contains(record.proofIn(archive))) {
          var _ = archive.get(record.nameIn(archive));
          unproved.add(record);
        }
        records.add(record);
      } catch (DamagedObjectException _) {
        damaged.add(record);
      } catch (NoSuchFileException _) {
        // It has just been deleted.
      }
    }
    var sound = new ArchiveIdentity(List.copyOf(records), unproved, List.of());
    List<Entry> doubtful = new ArrayList<>();
    for (Entry record : damaged) {
      (sound.callsFor(record) ? records : doubtful).add(record);
    }
    records.sort(Comparator.comparing(record -> record.nameIn(archive)));
    return new ArchiveIdentity(records, unproved, doubtful);
  }

  /**
   * Whether a damaged record without a proof fills a gap among the sound ones. An incarnation has
   * one history, and a successor with a history has taken over.
   */
  private boolean callsFor(Entry record) {
    return first(record.kind, record.incarnation).isEmpty()
        && (record.kind == Kind.HISTORY
            || (record.kind == Kind.TAKEOVER && historyOf(record.incarnation).isPresent()));
  }

  private static List<Entry> parse(Set<String> names) {
    List<Entry> records = new ArrayList<>();
    for (String name : names) {
      for (Kind kind : Kind.values()) {
        Matcher parts = kind.pattern.matcher(name);
        if (parts.matches()) {
          records.add(new Entry(Long.parseLong(parts.group(1)), kind, parts.group(2)));
        }
      }
    }
    return records;
  }

  /** Nodes pass over a doubtful record. A restore must not, since it may be a damaged real one. */
  void requireNoneDoubtful(Archive archive) throws IOException {
    if (!doubtful.isEmpty()) {
      var _ = KeyClaim.holds(archive);
      throw new IOException(
          ("%s is damaged, or was not made with the archive's key. Unless what its name says has"
                  + " happened, delete it")
              .formatted(doubtful.getFirst().nameIn(archive)));
    }
  }

  /** Stores a record of the archive's own incarnation. */
  static void add(Archive archive, Kind kind, String value, byte[] content) throws IOException {
    new Entry(archive.incarnation(), kind, value).putInto(archive, content);
  }

  /**
   * Records that an administrator has given up whatever is lacking through a sequence number. The
   * leading zero tells this from a retention's record, which says that all of it is gone.
   */
  static void giveUpThrough(Archive archive, long seqno) throws IOException {
    add(archive, Kind.LOST, "0" + seqno, new byte[0]);
  }

  /** Records that the retention deletes the log before the copy of the state at this number. */
  static void noteDeletionBefore(Archive archive, long seqno) throws IOException {
    add(archive, Kind.LOST, Long.toString(seqno), new byte[0]);
  }

  /**
   * How far the rows of one incarnation's history are gone on purpose. A parent's record counts
   * only as far as the restore kept the parent's log, since later sequence numbers are used again.
   */
  long givenUpThrough(long incarnation, TermHistory terms) {
    Epochs epochs = Epochs.of(this);
    long through = 0;
    for (Entry lost : all(Kind.LOST)) {
      long owner = epochs.incarnationOf(lost.incarnation());
      long heir =
          all(Kind.TAKEOVER).stream()
              .mapToLong(Entry::incarnation)
              .filter(later -> later > owner)
              .reduce(incarnation, Math::min);
      long kept =
          owner == incarnation ? Long.MAX_VALUE : terms.firstSeqnoAfter(heir - 1).orElse(0) - 1;
      if (owner <= incarnation) {
        through = Math.max(through, Math.min(kept, Long.parseLong(lost.value())));
      }
    }
    return through;
  }

  List<Entry> all(Kind kind) {
    return records.stream().filter(record -> record.kind() == kind).toList();
  }

  /** If two were written at once, the first by name counts. */
  Optional<Entry> first(Kind kind, long incarnation) {
    return all(kind).stream().filter(record -> record.incarnation() == incarnation).findFirst();
  }

  Optional<HistoryId> historyOf(long incarnation) {
    return first(Kind.HISTORY, incarnation).map(record -> new HistoryId(record.value()));
  }

  /** Whether a move to this place has begun, and has not ended. */
  boolean isArriving() {
    return all(Kind.ARRIVING).stream().anyMatch(move -> historyOf(move.incarnation()).isEmpty());
  }

  private static String folderOf(Archive archive) {
    return archive.cluster() + "/identity/";
  }
}
