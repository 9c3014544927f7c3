package io.tidemark.server.archive;

import io.tidemark.api.history.HistoryId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The objects that say whose an archive is, as one listing found them.
 *
 * <p>Each is named {@code CLUSTER/identity/INCARNATION-KIND-VALUE}, and is written once. Nodes go
 * by the names alone, so damage to an object cannot change who may write.
 *
 * @param records in the order of their incarnations
 */
record ArchiveIdentity(List<Entry> records) {
  /** What a record says of its incarnation. */
  enum Kind {
    /** It writes here. The value is its history's ID. */
    HISTORY("[0-9a-f]{32}"),
    /** It succeeds all earlier ones. The value is its first term, a dash and the restored ID. */
    TAKEOVER("[0-9]{1,18}-[0-9]{1,18}\\.[0-9]{1,18}"),
    /** It has moved on to the URL in the object. The value is that URL's hash. */
    LEFT("[0-9a-f]{64}"),
    /** It is moving here, until it has a {@link #HISTORY} record. The value is random. */
    ARRIVING("[0-9a-f]{64}"),
    /**
     * Its nodes have stopped at a fork. The value is the last term that either side is known by.
     */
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
  }

  static ArchiveIdentity read(Archive archive) throws IOException {
    List<Entry> records = new ArrayList<>();
    for (String name : archive.listAll(folderOf(archive))) {
      for (Kind kind : Kind.values()) {
        Matcher parts = kind.pattern.matcher(name);
        if (parts.matches()) {
          records.add(new Entry(Long.parseLong(parts.group(1)), kind, parts.group(2)));
        }
      }
    }
    return new ArchiveIdentity(records);
  }

  /** Stores a record of the archive's own incarnation. */
  static void add(Archive archive, Kind kind, String value, byte[] content) throws IOException {
    archive.put(new Entry(archive.incarnation(), kind, value).nameIn(archive), content);
  }

  /**
   * Records that rows through a sequence number are gone on purpose, so that no node reports it.
   */
  static void giveUpThrough(Archive archive, long seqno) throws IOException {
    add(archive, Kind.LOST, Long.toString(seqno), new byte[0]);
  }

  long givenUpThrough() {
    return all(Kind.LOST).stream().mapToLong(lost -> Long.parseLong(lost.value())).max().orElse(0);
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
