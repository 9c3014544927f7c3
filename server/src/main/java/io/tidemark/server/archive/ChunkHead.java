package io.tidemark.server.archive;

import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.log.LogPosition;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A node's word that it has read the archive's log through the end of a chunk, and found its own
 * committed log there. Chunks that go missing at the end leave no hole, so only a head shows it.
 *
 * <pre>
 * head = FORMAT, after, time, sized note, log position
 * </pre>
 *
 * Every head has a name of its own, since a bucket may refuse to overwrite. The names count down,
 * so one short listing finds the newest.
 *
 * @param after every chunk after this sequence number has been read
 * @param millis the latest time in those chunks
 * @param note the node's signed head at that end, as clients get it; empty until the cluster keeps
 *     heads. Nodes go by the archive's seal instead, so that revoking the signer's certificate does
 *     not make an archived commit count for less
 */
record ChunkHead(LogPosition end, long after, long millis, Bytes note) {
  private static final int FORMAT = 1;
  private static final int RECENT = 64;
  private static final Pattern NAME =
      Pattern.compile(".*/([0-9]{18})-([0-9]{1,18})-(read|wrote)-([^/]+)");

  /**
   * What a head's name says.
   *
   * @param byWriter whether the node had written that chunk itself
   */
  record Listed(String name, TxId end, boolean byWriter, String node) {
    Optional<ChunkHead> readIfWhole(Archive archive) throws IOException {
      try {
        var in = new ByteReader(archive.get(name));
        Archive.requireFormat(in.getNumber(), FORMAT);
        long after = in.getNumber();
        long millis = in.getNumber();
        Bytes note = Bytes.wrap(in.getBytes(in.getLength()));
        var position = LogPosition.decode(ByteBuffer.wrap(in.getBytes(in.remaining())));
        return Optional.of(new ChunkHead(position, after, millis, note));
      } catch (DamagedObjectException | NoSuchFileException _) {
        return Optional.empty();
      }
    }
  }

  /** An incarnation's last few heads, newest first. */
  static List<Listed> recent(Archive archive) throws IOException {
    return list(archive, "", RECENT);
  }

  /** The newest of the recent heads that is wanted and whole. */
  static Optional<ChunkHead> newest(Archive archive, Predicate<Listed> isWanted)
      throws IOException {
    for (Listed listed : recent(archive)) {
      Optional<ChunkHead> head =
          isWanted.test(listed) ? listed.readIfWhole(archive) : Optional.empty();
      if (head.isPresent()) {
        return head;
      }
    }
    return Optional.empty();
  }

  /** Deletes the heads at or before a sequence number. */
  static void deleteThrough(Archive archive, long seqno) throws IOException {
    for (boolean more = seqno > 0; more; ) {
      List<Listed> old = list(archive, stemOf(archive, seqno), Archive.PAGE);
      for (Listed head : old) {
        archive.store().delete(head.name());
      }
      more = old.size() == Archive.PAGE;
    }
  }

  void put(Archive archive, String node, boolean byWriter) throws IOException {
    String name =
        stemOf(archive, end.seqno())
            + String.format(
                Locale.ROOT, "-%d-%s-%s", end.id().term(), byWriter ? "wrote" : "read", node);
    byte[] position = end.encode();
    var out = new ByteWriter(position.length + note.length() + 32).putNumber(FORMAT);
    out.putNumber(after).putNumber(millis).putSized(note.array(), 0, note.length());
    out.put(position, 0, position.length);
    try {
      archive.put(name, out.toArray());
    } catch (RefusedException e) {
      // The node may have stored this head before a restart.
      var _ = new Listed(name, end.id(), byWriter, node).readIfWhole(archive).orElseThrow(() -> e);
    }
  }

  static Optional<Listed> parse(String name) {
    return Optional.of(NAME.matcher(name))
        .filter(Matcher::matches)
        .map(
            parts ->
                new Listed(
                    name,
                    new TxId(
                        Long.parseLong(parts.group(2)),
                        Archive.LAST_SEQNO - Long.parseLong(parts.group(1))),
                    parts.group(3).equals("wrote"),
                    parts.group(4)));
  }

  private static List<Listed> list(Archive archive, String after, int limit) throws IOException {
    return archive.store().list(archive.folder("checked"), after, limit).stream()
        .flatMap(name -> parse(name).stream())
        .toList();
  }

  private static String stemOf(Archive archive, long seqno) {
    return archive.folder("checked") + Archive.pathOf(Archive.LAST_SEQNO - seqno);
  }
}
