package io.tidemark.server.archive;

import io.tidemark.api.Bytes;
import io.tidemark.api.Row;
import io.tidemark.api.history.Head;
import io.tidemark.log.Ancestry;
import io.tidemark.log.LogPosition;
import io.tidemark.replica.answer.Revocations;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.provenance.Signers;
import io.tidemark.server.transfer.Restoration.Hindsight;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.FormatException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One cluster's objects, encrypted, as one of its incarnations sees them. Thread-safe.
 *
 * <pre>
 * CLUSTER/INCARNATION/log/BILLIONS/MILLIONS/LAST-FIRST   a {@link LogChunk}
 * CLUSTER/INCARNATION/appends/BILLIONS/MILLIONS/LAST-FIRST  an {@link AppendsChunk}, for a hole
 * CLUSTER/INCARNATION/announced/BILLIONS/MILLIONS/LAST-FIRST  its {@link ChunkOutline}
 * CLUSTER/INCARNATION/checked/...                        a {@link ChunkHead}
 * CLUSTER/INCARNATION/index/..., index-pieces/...        the {@link ArchivedIndex}
 * CLUSTER/INCARNATION/pieces/NODE/HASH                   a part of a file of the state
 * CLUSTER/INCARNATION/record/FILE/NUMBER                 a part of a file of the {@link ArchivedRecord}
 * CLUSTER/INCARNATION/state/SEQNO-TERM-NODE              a {@link StateCopy}, which lists pieces
 * CLUSTER/revoked/HASH                                   a revocation, of any incarnation
 * CLUSTER/identity/INCARNATION-KIND-VALUE                the {@link ArchiveIdentity}
 * CLUSTER/spare/NAME/UUID                                stands in for the damaged object NAME
 * </pre>
 *
 * Chunks sort by their last sequence number, so one listing finds the chunk that holds any other.
 * The {@link TwinStore} keeps a second copy of each object that a restore needs.
 *
 * @param chunks the folder that the methods for chunks mean
 */
public record Archive(
    ObjectStore store, ArchiveKey key, String cluster, long incarnation, String chunks) {
  static final int PAGE = 1000;
  private static final int FEW = 16;
  static final long LAST_SEQNO = 999_999_999_999_999_999L;
  private static final Pattern CHUNK = Pattern.compile(".*/([0-9]{18})-([0-9]{18})");
  private static final Pattern INCARNATION = Pattern.compile("[0-9]{15}");

  /** The sequence numbers that a chunk's name claims, both included. */
  record Span(long first, long last) {}

  /** An object that is ready to be stored. */
  record Sealed(String name, Bytes stored) {}

  public Archive(ObjectStore store, ArchiveKey key, String cluster, long incarnation) {
    this(store, key, cluster, incarnation, "log");
  }

  /** Contacts nothing yet. Close its {@link #store} afterwards. */
  public static Archive open(URI url, Path keyFile, NodeConfig node) throws IOException {
    var store = new TwinStore(ObjectStore.open(url, node.cluster()));
    return new Archive(store, ArchiveKey.read(keyFile), node.cluster(), node.incarnation());
  }

  /** The same archive, where reading an object fails unless it is as a node stored it. */
  public Archive checkedBy(Signers signers) {
    return with(new ObjectSignatures(null, signers, ""));
  }

  Archive with(ObjectSignatures signatures) {
    return new Archive(store, key.with(signatures), cluster, incarnation, chunks);
  }

  /** The same archive for reading, where a request that hangs fails. */
  public Archive impatient() {
    return new Archive(
        new ImpatientStore(store, ImpatientStore.PATIENCE), key, cluster, incarnation, chunks);
  }

  /** The same archive, where reading an object also replaces a bad copy of it. */
  Archive mending(BooleanSupplier mayWrite, Consumer<IOException> onDamage) {
    return new Archive(
        store.mending(mayWrite, new GivenUp(this)::covers, onDamage),
        key,
        cluster,
        incarnation,
        chunks);
  }

  /** The same archive, at the objects of another incarnation. */
  Archive in(long other) {
    return new Archive(store, key, cluster, other, chunks);
  }

  /** The same archive, at the chunks that have only appended rows. */
  Archive appends() {
    return new Archive(store, key, cluster, incarnation, "appends");
  }

  /** The same archive, at the chunks' announcements. */
  Archive announcements() {
    return new Archive(store, key, cluster, incarnation, "announced");
  }

  /** The incarnations that have written here, oldest first. */
  List<Long> incarnations() throws IOException {
    return store.folders(cluster + "/").stream()
        .filter(INCARNATION.asMatchPredicate())
        .map(Long::valueOf)
        .toList();
  }

  /** The highest term that any incarnation has archived. */
  long highestTerm() throws IOException {
    long highest = 0;
    for (long each : incarnations()) {
      highest = Math.max(highest, in(each).lastTerm());
    }
    return highest;
  }

  /** Any ID shows when the incarnation was restored, as its later terms differ only by a few. */
  long lastTerm() throws IOException {
    LogReach.Proof proof = LogReach.provedIn(this);
    long proved = proof.lastCommit().term();
    try {
      return Math.max(proved, lastReadableChunk().map(chunk -> chunk.end().term()).orElse(0L));
    } catch (DamagedObjectException e) {
      if (proof.vouched().term() == 0) {
        throw e;
      }
      return proved;
    }
  }

  /** What the names of all this incarnation's objects start with. */
  String root() {
    return String.format(Locale.ROOT, "%s/%015d/", cluster, incarnation);
  }

  String folder(String kind) {
    return root() + kind + "/";
  }

  /** Where the store refuses to overwrite a damaged object, this adds a spare under a new name. */
  void put(String name, byte[] plain) throws IOException {
    put(name, key.sign(name, plain));
  }

  /** The same, for content that keeps the signature that it has. */
  void put(String name, ArchiveKey.Content content) throws IOException {
    put(new Sealed(name, Bytes.wrap(key.seal(name, content))));
  }

  Sealed seal(String name, byte[] plain) throws IOException {
    return new Sealed(name, Bytes.wrap(key.seal(name, key.sign(name, plain))));
  }

  void put(Sealed object) throws IOException {
    String name = object.name();
    byte[] sealed = object.stored().array();
    try {
      store.put(name, sealed);
    } catch (RefusedException refusal) {
      try {
        if (!Arrays.equals(get(name), key.cipherOf(name, sealed).open(sealed))) {
          throw refusal;
        }
      } catch (DamagedObjectException _) {
        store.put(sparesOf(name) + UUID.randomUUID(), sealed);
      } catch (NoSuchFileException _) {
        throw refusal;
      }
    }
  }

  byte[] get(String name) throws IOException {
    return contentOf(name).plain().array();
  }

  ArchiveKey.Content contentOf(String name) throws IOException {
    return read(name, stored -> open(name, stored));
  }

  private <T> T read(String name, ObjectStore.Opener<T> opener) throws IOException {
    try {
      return store.read(name, opener);
    } catch (DamagedObjectException damage) {
      for (String spare : listAll(sparesOf(name))) {
        try {
          return store.read(spare, opener);
        } catch (DamagedObjectException _) {
          // Another spare may be whole.
        }
      }
      throw damage;
    }
  }

  boolean hasWhole(String name) throws IOException {
    try {
      var _ = contentOf(name);
      return true;
    } catch (DamagedObjectException | NoSuchFileException _) {
      return false;
    }
  }

  static String sparesOf(String name) {
    return name.replaceFirst("/", "/spare/") + "/";
  }

  String spareFolder() {
    return cluster + "/spare/";
  }

  /** Deletes the spares of objects that have been deleted. */
  void deleteNeedlessSpares() throws IOException {
    for (String spare : listAll(spareFolder())) {
      int end = Math.max(spareFolder().length(), spare.lastIndexOf('/'));
      String name = cluster + "/" + spare.substring(spareFolder().length(), end);
      try {
        var _ = store.read(name, stored -> open(name, stored));
      } catch (NoSuchFileException _) {
        store.delete(spare);
      } catch (DamagedObjectException _) {
        // It is still needed.
      }
    }
  }

  /**
   * A revocation is named after whom it revokes, so even an unsigned one cannot be turned on
   * another.
   */
  private ArchiveKey.Content open(String name, byte[] stored) throws IOException {
    ArchiveKey.Content content = key.open(name, stored);
    try {
      if (name.startsWith(revocationFolder())
          && !revocationName(rowIn(content).getKey()).equals(name)) {
        throw DamagedObjectException.forged(name, new IOException("it revokes somebody else"));
      }
      return content;
    } catch (FormatException e) {
      throw new DamagedObjectException(name, e);
    }
  }

  static Map.Entry<Bytes, Bytes> rowIn(ArchiveKey.Content revocation) {
    var in = new ByteReader(revocation.plain().array());
    return Map.entry(
        Bytes.wrap(in.getBytes(in.getLength())), Bytes.wrap(in.getBytes(in.remaining())));
  }

  /** Takes some names. */
  interface PageTaker {
    void take(List<String> names) throws IOException;
  }

  /** Goes through all names in a folder, in order, without holding them all. */
  void forEachPage(String folder, PageTaker taker) throws IOException {
    for (List<String> page = store.list(folder, "", PAGE); ; ) {
      taker.take(page);
      if (page.size() < PAGE) {
        return;
      }
      page = store.list(folder, page.getLast(), PAGE);
    }
  }

  List<String> listAll(String folder) throws IOException {
    List<String> names = new ArrayList<>();
    forEachPage(folder, names::addAll);
    return names;
  }

  String nameOf(Span span) {
    return endingAt(span.last()) + String.format(Locale.ROOT, "-%018d", span.first());
  }

  void put(LogChunk chunk) throws IOException {
    put(nameOf(new Span(chunk.firstSeqno(), chunk.end().seqno())), chunk.encode());
  }

  LogChunk get(Span span) throws IOException {
    return decode(span, get(nameOf(span)));
  }

  /** Reads a chunk whole, but keeps none of its entries while it waits for the twin. */
  LogChunk.Summary summaryOf(Span span) throws IOException {
    String name = nameOf(span);
    return read(name, stored -> decode(span, open(name, stored).plain().array()).summary());
  }

  private LogChunk decode(Span span, byte[] plain) throws IOException {
    try {
      return LogChunk.decode(plain);
    } catch (FormatException | NoSuchElementException e) {
      throw new DamagedObjectException(nameOf(span), e);
    }
  }

  /** The first few chunks that end at or after a sequence number; among them, all that hold it. */
  List<Span> chunksFrom(long seqno) throws IOException {
    return atLeastChunksFrom(seqno, FEW);
  }

  /** The same, and no fewer than so many if the archive has them. */
  List<Span> atLeastChunksFrom(long seqno, int least) throws IOException {
    int limit = Math.max(FEW, least);
    List<Span> few = chunksFrom(seqno, limit);
    return few.size() < limit || few.stream().anyMatch(span -> span.first() <= seqno)
        ? few
        : chunksFrom(seqno, PAGE);
  }

  /** How far the chunks' names go on after a sequence number without a hole. */
  long reachAfter(long seqno) throws IOException {
    return reachAfter(seqno, Long.MAX_VALUE);
  }

  /** The same, where it is enough to know that they reach a limit. */
  long reachAfter(long seqno, long limit) throws IOException {
    for (long reached = seqno; ; ) {
      long before = reached;
      for (Span span : chunksFrom(reached + 1, PAGE)) {
        reached = span.first() <= reached + 1 ? span.last() : reached;
      }
      if (reached == before || reached >= limit) {
        return reached;
      }
    }
  }

  /**
   * The last chunk by name. It doubles and then halves the range, as listing years of chunks would
   * take minutes.
   */
  Optional<Span> lastSpan() throws IOException {
    return lastSpanBefore(LAST_SEQNO);
  }

  /** The last chunk that is whole. The name of a damaged one proves nothing. */
  Optional<LogChunk> lastChunk() throws IOException {
    return lastChunk(0);
  }

  /** The same, but it passes over a few on bad sectors if one before them is whole. */
  Optional<LogChunk> lastReadableChunk() throws IOException {
    return lastChunk(FEW);
  }

  private Optional<LogChunk> lastChunk(int mostUnreadable) throws IOException {
    List<DamagedObjectException> unreadable = new ArrayList<>();
    for (Optional<Span> span = lastSpan();
        span.isPresent();
        span = lastSpanBefore(span.get().last())) {
      try {
        return Optional.of(get(span.get()));
      } catch (DamagedObjectException e) {
        // A share that is failing gives the same error, and must not make the archive seem shorter.
        if (e.isUnreadable() && unreadable.add(e) && unreadable.size() > mostUnreadable) {
          break;
        }
      }
    }
    if (!unreadable.isEmpty()) {
      throw unreadable.getFirst();
    }
    return Optional.empty();
  }

  /** The claim that an archived position is Committed in its history. */
  Head headAt(LogPosition position) {
    return position.head(Ancestry.of(position.terms(), cluster).id());
  }

  Optional<Span> lastSpanBefore(long limit) throws IOException {
    Optional<Span> last = Optional.empty();
    long noneFrom = limit;
    for (long from = 0; from < noneFrom; ) {
      List<Span> page =
          chunksFrom(from, PAGE).stream().filter(span -> span.last() < limit).toList();
      if (page.isEmpty()) {
        noneFrom = from;
      } else {
        last = Optional.of(page.getLast());
        noneFrom = page.size() < PAGE / 2 ? 0 : noneFrom;
      }
      long known = last.map(Span::last).orElse(noneFrom) + 1;
      from = known + Math.max(0, Math.min(known, (noneFrom - known) / 2));
    }
    return last;
  }

  /** Deletes the chunks that end at or before a sequence number. */
  void deleteChunksThrough(long seqno) throws IOException {
    for (boolean more = true; more; ) {
      List<Span> old = chunksFrom(0, PAGE).stream().filter(span -> span.last() <= seqno).toList();
      for (Span span : old) {
        store.delete(nameOf(span));
      }
      more = old.size() == PAGE;
    }
  }

  /** Saves a row of the table of revocations, apart from the log so that every restore finds it. */
  public void putRevocation(Bytes rowKey, Bytes value) throws IOException {
    var row = new ByteWriter(64).putSized(rowKey.array(), 0, rowKey.length());
    put(revocationName(rowKey), row.put(value.array(), 0, value.length()).toArray());
  }

  /**
   * Saves a revocation again if it is damaged, gone or unsigned, or if a restore has stored its own
   * under that name. The last happens to the nodes of a cluster whose take-over was undone.
   */
  void mendRevocation(Bytes rowKey, Bytes value, Consumer<IOException> onDamage)
      throws IOException {
    try {
      String name = revocationName(rowKey);
      ArchiveKey.Content stored = contentOf(name);
      if (!isARestoresOwn(Map.entry(rowKey, value))
          && (isARestoresOwn(rowIn(stored)) || key.lacksSignature(name, stored))) {
        putRevocation(rowKey, value);
      }
    } catch (RefusedException _) {
      // A bucket that refuses overwrites keeps the restore's, which every restore applies too.
    } catch (DamagedObjectException e) {
      onDamage.accept(e);
      putRevocation(rowKey, value);
    } catch (NoSuchFileException _) {
      putRevocation(rowKey, value);
    }
  }

  /**
   * Throws if it has a revocation that is neither among the cluster's own, nor signed by a node.
   */
  void requireNoStrangeRevocation(List<Row> own) throws IOException {
    var names = new TreeSet<>(listAll(revocationFolder()));
    own.forEach(row -> names.remove(revocationName(row.key())));
    for (String name : names) {
      ArchiveKey.Content content = contentOf(name);
      if (!key.isSigned(name, content) && !isARestoresOwn(rowIn(content))) {
        throw new IOException(
            ("%s revokes %s, which this cluster has not done and no node has signed. A restore would"
                    + " apply it. Make that revocation, or delete the object and its twin")
                .formatted(name, rowIn(content).getKey()));
      }
    }
  }

  /** Whether a restore has revoked this certificate, as it does those of its parent's nodes. */
  static boolean isARestoresOwn(Map.Entry<Bytes, Bytes> revocation) {
    return revocation.getValue().equals(Hindsight.BY_RESTORE)
        && !revocation.getKey().asUtf8().startsWith(Revocations.NAME_PREFIX);
  }

  String revocationName(Bytes rowKey) {
    return revocationFolder() + key.nameOf(rowKey.array());
  }

  String revocationFolder() {
    return cluster + "/revoked/";
  }

  /** The revocations of all incarnations, by their keys. */
  public Map<Bytes, Bytes> revocations() throws IOException {
    Map<Bytes, Bytes> rows = new TreeMap<>();
    revocationObjectsOtherThan(List.of())
        .forEach((rowKey, content) -> rows.put(rowKey, rowIn(content).getValue()));
    return rows;
  }

  /** Each object takes a request, so those with known keys are not read. */
  Map<Bytes, ArchiveKey.Content> revocationObjectsOtherThan(Iterable<String> known)
      throws IOException {
    var names = new TreeSet<>(listAll(revocationFolder()));
    known.forEach(rowKey -> names.remove(revocationName(Bytes.utf8(rowKey))));
    Map<Bytes, ArchiveKey.Content> rows = new TreeMap<>();
    for (String name : names) {
      try {
        ArchiveKey.Content content = contentOf(name);
        rows.put(rowIn(content).getKey(), content);
      } catch (DamagedObjectException e) {
        throw new IOException(
            e.getMessage()
                + (e.isUnreadable() ? ". If that cannot be mended" : ". If the key is right")
                + ", delete that object and its twin, restore, and then repeat the revocations"
                + " that were made after the restored point",
            e);
      }
    }
    return rows;
  }

  static void requireFormat(long found, int known) throws IOException {
    if (found != known) {
      throw new IOException(
          "the archive has format %d, and this release reads format %d".formatted(found, known));
    }
  }

  List<Span> chunksFrom(long seqno, int limit) throws IOException {
    return store.list(folder(chunks), endingAt(seqno), limit).stream()
        .flatMap(name -> spanOf(name).stream())
        .toList();
  }

  Optional<Span> spanOf(String name) {
    var matcher = CHUNK.matcher(name);
    return Optional.of(matcher)
        .filter(Matcher::matches)
        .map(parts -> new Span(Long.parseLong(parts.group(2)), Long.parseLong(parts.group(1))))
        .filter(span -> nameOf(span).equals(name));
  }

  private String endingAt(long seqno) {
    return folder(chunks) + pathOf(seqno);
  }

  /** A number as a path that sorts as it does, in folders of at most a million. */
  static String pathOf(long number) {
    return String.format(
        Locale.ROOT, "%09d/%03d/%018d", number / 1_000_000_000, number / 1_000_000 % 1000, number);
  }
}
