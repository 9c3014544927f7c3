package io.tidemark.store.engine.rocks.recordfile;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.FormatException;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.Stamp;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.Halving;
import io.tidemark.store.engine.RecordFileId;
import io.tidemark.store.engine.Refusals;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.StateSection;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.db.EngineFailures;
import io.tidemark.store.engine.rocks.db.RecordSource;
import io.tidemark.store.engine.rocks.owner.OwnerFilters;
import io.tidemark.store.engine.rocks.recordformat.FileBytes;
import io.tidemark.store.engine.rocks.recordformat.Place;
import io.tidemark.store.engine.rocks.recordformat.StoredIndex;
import io.tidemark.store.engine.rocks.recordformat.WantedRows;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The list of the record's files, reads of them, and which of them are damaged. Thread-safe.
 *
 * <p>Rows are written before their transactions are published, and a file leaves the list only when
 * no reader needs its rows. So the list covers every reader's version. It may hold later rows too,
 * so each read says up to which sequence number it goes.
 */
public final class RecordFiles {
  /** A disk reads about this much in the time that it takes to find one row. */
  static final int BYTES_IN_A_WAIT = 128 << 10;

  private static final int MOST_FILES_WITH_WAITS = 256;
  private static final long CACHED_INDEX_BYTES = 24 << 20;
  private static final int SAMPLED_FILES = 16;

  /** An import's files each have other owners, so few of them would not stand for the rest. */
  private static final int MOST_ESTIMATED_FILES = 128;

  private static final int MEASURED_TABLES = 1000;
  private static final Pattern MENTION =
      Pattern.compile(RecordFileId.PREFIX + "(\\d{1,15})-(open|\\d+-\\d+-)");

  private final Path folder;
  private final OwnerFilters filters;
  private final LongAdder seeks = new LongAdder();
  private final Map<Long, Integer> waitsByNumber = new ConcurrentHashMap<>();
  private final NavigableMap<Long, EngineException> damageByNumber = new ConcurrentSkipListMap<>();
  private final Cache<RecordFileId, StoredIndex> indexes =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(CACHED_INDEX_BYTES)
          .weigher((RecordFileId _, StoredIndex index) -> index.weight())
          .build();

  /** Oldest first. Unless there is none, the last one is open. */
  private volatile List<RecordFile> all = List.of();

  /** The {@link #filters} speak for the files below this number. */
  private volatile long firstUnfiltered;

  private volatile boolean closed;

  private RecordFiles(Path folder, OwnerFilters filters) {
    this.folder = folder;
    this.filters = filters;
  }

  /**
   * The files of a flush at a sequence number. If the open one is damaged, it is taken to end
   * there, so that it can be made again like any other while the engine goes on.
   */
  static RecordFiles open(Path folder, FileList listed, long seqno, OwnerFilters filters) {
    var files = new RecordFiles(folder, filters);
    OpenPart part = listed.open();
    if (part == null) {
      return files;
    }
    files.all = List.copyOf(listed.finished());
    files.firstUnfiltered = part.number();
    try {
      files.add(GrowingFile.resume(folder, part));
    } catch (IOException | FormatException e) {
      var id = new RecordFileId(part.after(), seqno, part.prefix().bytes(), part.prefix().hash());
      files.add(new FinishedFile(part.number(), id, id.rowBytes()));
      files.add(
          new GrowingFile(folder.resolve(GrowingFile.nameAfter(seqno)), part.number() + 1, seqno));
      EngineException failure = RecordFolder.unreadable(folder.resolve(part.name()), e);
      if (!files.noteDamage(failure)) {
        throw failure;
      }
    }
    return files;
  }

  /** For reading a damaged state, which has every row up to a sequence number. */
  public static RecordFiles salvaged(Database database, long seqno) {
    FileList listed;
    try {
      listed = FileList.read(database.live());
    } catch (EngineException _) {
      try {
        listed = FileList.guess(database.folder(), seqno);
      } catch (IOException e) {
        throw EngineFailures.ofReading(e, database.folder());
      }
    }
    OpenPart part = listed.open();
    long through = part == null ? seqno : Math.max(seqno, part.after());
    return open(database.folder(), listed, through, OwnerFilters.unused(database.live()));
  }

  /** The files have no row up to this sequence number, and every row after it. */
  public long after() {
    List<RecordFile> files = all;
    return files.isEmpty() ? Long.MAX_VALUE : files.getFirst().after();
  }

  /** The row under a stored key, as a {@code StoredValue}, if it was appended by then. */
  public byte @Nullable [] get(byte[] key, long through) {
    long seqno = Stamp.seqno(key, key.length);
    if (seqno <= 0 || seqno > through) {
      return null;
    }
    var range = ScanRange.forward(key, Arrays.copyOf(key, key.length + 1));
    try (var rows = new KeyOrder(this, new WantedRows(range, seqno - 1, seqno))) {
      return rows.next() ? rows.storedValue() : null;
    }
  }

  /**
   * Visits a range's rows that were appended after one sequence number, up to and with another.
   *
   * @param earlier has the rows from before the files, which it merges with their own
   */
  public void scan(
      ScanRange range,
      long after,
      long through,
      Consumer<RecordSource.Visitor> earlier,
      RecordSource.Visitor visitor) {
    if (through <= after()) {
      earlier.accept(visitor);
      return;
    }
    try (var rows = new KeyOrder(this, new WantedRows(range, after, through))) {
      rows.visitWith(after >= after() ? _ -> {} : earlier, visitor);
    }
  }

  /**
   * The rows of a span in commit order. It must not start before {@link #after}.
   *
   * @param requireKept throws if a file of the span can have retired by now
   */
  public Cursor inCommitOrder(long after, long through, Runnable requireKept) {
    return new CommitOrder(this, after, through, requireKept);
  }

  /** The files that have been cut, and lie wholly within a span. */
  public List<RecordFileId> within(long after, long through) {
    return touching(after, through).stream()
        .filter(file -> file.after() >= after && file.through() <= through)
        .map(file -> Objects.requireNonNull(file.id()))
        .toList();
  }

  /** About how much a section's rows take. */
  public long storedBytes(StateSection section) {
    double bytes = 0;
    try (var reads = new FileReads(this)) {
      for (List<RecordFile> alike :
          inGroups(touching(section.after(), section.through()), MOST_ESTIMATED_FILES)) {
        long whole = alike.stream().mapToLong(RecordFile::bytes).sum();
        bytes += reads.shareOf(alike.getFirst(), section.range()) * whole;
      }
    }
    return (long) bytes;
  }

  public long bytes() {
    return all.stream().mapToLong(RecordFile::bytes).sum();
  }

  /**
   * For each table, a number that is about in proportion to what it takes, by a few of the files.
   */
  public Map<String, Double> tableWeights() {
    Map<String, Double> weights = new HashMap<>();
    try (var reads = new FileReads(this)) {
      for (List<RecordFile> alike : inGroups(all, SAMPLED_FILES)) {
        if (!isDamaged(alike.getFirst())) {
          weigh(alike.getFirst(), reads, weights);
        }
      }
    }
    return weights;
  }

  /** An estimate takes the first file of each group for all of them. */
  private static List<List<RecordFile>> inGroups(List<RecordFile> files, int most) {
    return Lists.partition(files, files.size() / most + 1);
  }

  private static void weigh(RecordFile file, FileReads reads, Map<String, Double> weights) {
    byte[] from = {Family.RECORD.code()};
    byte[] to = {Family.RECORD.code(), RecordKey.MARK};
    for (int count = 0; count < MEASURED_TABLES; count++) {
      var rest = new WantedRows(ScanRange.forward(from, to), 0, Long.MAX_VALUE);
      List<Place> first = reads.places(file, rest, 1);
      if (first.isEmpty()) {
        return;
      }
      Space table = Space.ofKey(first.getFirst().key());
      double share = reads.shareOf(file, ScanRange.forward(table.start(), table.end()));
      weights.merge(table.name(), 1 + share * file.bytes(), Double::sum);
      from = table.end();
    }
  }

  /** How often a scan has looked into a file. */
  public long seeks() {
    return seeks.sum();
  }

  /** The name of each finished file, with its CRC-32C. */
  public Map<String, OptionalInt> checksums() {
    var finished =
        all.stream().filter(FinishedFile.class::isInstance).map(FinishedFile.class::cast);
    return new FileList(finished.toList(), null).checksums();
  }

  /** Reads the open file through, and notes any damage. */
  public void checkOpenFile() {
    List<RecordFile> files = all;
    if (!files.isEmpty() && files.getLast() instanceof GrowingFile open) {
      try {
        open.verify();
      } catch (EngineException e) {
        var _ = all.contains(open) && noteDamage(e); // Or else it has been renamed.
      }
    }
  }

  /** Reads a file through, and throws {@code DAMAGED} unless it is sound or has retired. */
  public void verify(RecordFileId id) {
    for (RecordFile file : touching(id.after(), id.through())) {
      try {
        switch (file) {
          case GrowingFile growing -> growing.verify();
          case FinishedFile _ -> RecordRebuild.requireSound(folder.resolve(file.name()));
        }
      } catch (EngineException e) {
        if (closed) {
          throw Refusals.closed();
        }
        if (all.contains(file)) {
          var _ = noteDamage(e);
          throw e;
        }
        verify(id); // It has been renamed or retired meanwhile.
      }
    }
  }

  /** What is wrong with the oldest damaged file. */
  public Optional<EngineException> damage() {
    return damageByNumber.values().stream().findFirst();
  }

  /** The damaged files that are finished. */
  public List<RecordFileId> damaged() {
    return damageByNumber.keySet().stream()
        .flatMap(number -> numbered(number).stream())
        .flatMap(file -> file instanceof FinishedFile done ? Stream.of(done.id()) : Stream.empty())
        .toList();
  }

  /** Takes note of damage if its message names a file of the record, and says whether it does. */
  public boolean noteDamage(EngineException found) {
    Matcher mention = MENTION.matcher(String.valueOf(found.getMessage()));
    if (found.kind() != EngineException.Kind.DAMAGED || !mention.find()) {
      return false;
    }
    long after = Long.parseLong(mention.group(1));
    synchronized (this) {
      touching(after, after + 1).forEach(file -> damageByNumber.putIfAbsent(file.number(), found));
    }
    return true;
  }

  /** Puts a file that {@link RecordRebuild} has made in the place of the one with its name. */
  public synchronized void replace(RecordFileId id, Path sound) throws IOException {
    for (RecordFile file : touching(id.after(), id.through())) {
      if (!closed && file instanceof FinishedFile && id.equals(file.id())) {
        RecordFolder.sync(sound);
        Files.move(sound, folder.resolve(id.fileName()), StandardCopyOption.ATOMIC_MOVE);
        RecordFolder.sync(folder);
        if (file.number() < firstUnfiltered) {
          Files.deleteIfExists(folder.resolve(GrowingFile.nameAfter(id.after())));
        }
        damageByNumber.remove(file.number());
      }
    }
  }

  /** This replica's copy, unchecked, of the file that follows a sequence number. */
  public FileBytes copyAfter(long seqno) {
    return (offset, length) -> {
      for (RecordFile file : touching(seqno, seqno + 1)) {
        if (file.after() == seqno) {
          try (PlainFile opened = openToRead(file)) {
            return opened.read(offset, length);
          }
        }
      }
      return new byte[0];
    };
  }

  List<RecordFile> all() {
    return all;
  }

  OwnerFilters filters() {
    return filters;
  }

  Optional<RecordFile> numbered(long number) {
    List<RecordFile> files = all;
    long index = files.isEmpty() ? -1 : number - files.getFirst().number();
    return index >= 0 && index < files.size()
        ? Optional.of(files.get((int) index))
        : Optional.empty();
  }

  /** The files that can have rows after one sequence number, up to and with another. */
  List<RecordFile> touching(long after, long through) {
    List<RecordFile> files = all;
    int from = Halving.firstMatch(files, file -> file.through() > after);
    int to = Halving.firstMatch(files, file -> file.after() >= through);
    return files.subList(from, after >= through ? from : Math.max(from, to));
  }

  /** The numbers of the most files around one that surely lack a marked owner, if it does. */
  OwnerFilters.@Nullable Numbers lacking(byte[] owner, long number) {
    long end = firstUnfiltered; // Read first, as the filters only grow.
    OwnerFilters.Numbers group = number < end ? filters.lacking(owner, number, end) : null;
    return group == null
        ? null
        : new OwnerFilters.Numbers(group.first(), Math.min(group.end(), end));
  }

  boolean isDamaged(RecordFile file) {
    return damageByNumber.containsKey(file.number());
  }

  synchronized void add(RecordFile file) {
    all = ImmutableList.<RecordFile>builder().addAll(all).add(file).build();
  }

  /** Takes a flush's list, and returns the files that have retired or were finished with it. */
  synchronized List<RecordFile> adopt(FileList flushed) {
    OpenPart part = flushed.open();
    List<RecordFile> before = all;
    if (part == null) {
      return List.of();
    }
    long first = before.getFirst().number();
    int open = (int) (part.number() - first);
    int kept = open - flushed.finished().size();
    int newlyFinished = Math.max(kept, (int) (firstUnfiltered - first));
    List<RecordFile> gone = new ArrayList<>(before.subList(0, kept));
    gone.addAll(before.subList(newlyFinished, open));
    if (!gone.isEmpty()) {
      var after = ImmutableList.<RecordFile>builder().addAll(flushed.finished());
      all = after.addAll(before.subList(open, before.size())).build();
      firstUnfiltered = part.number();
      damageByNumber.headMap(first + kept).clear();
    }
    return gone;
  }

  /** Opens a file under the name that it has by now. */
  PlainFile openToRead(RecordFile file) throws IOException {
    if (closed) {
      throw Refusals.closed();
    }
    try {
      return PlainFile.toRead(folder.resolve(file.name()));
    } catch (NoSuchFileException e) {
      RecordFileId id = file.id();
      if (file instanceof GrowingFile && id != null) {
        return PlainFile.toRead(folder.resolve(id.fileName()));
      }
      throw e;
    }
  }

  Cache<RecordFileId, StoredIndex> indexes() {
    return indexes;
  }

  /**
   * Counts a wait for the disk, and says whether they now add up to a reading of the whole file.
   */
  boolean notesEnoughWaits(RecordFile file) {
    if (waitsByNumber.size() > MOST_FILES_WITH_WAITS) {
      waitsByNumber.clear();
    }
    int waits = waitsByNumber.merge(file.number(), 1, Integer::sum);
    return waits > file.bytes() / BYTES_IN_A_WAIT && waitsByNumber.remove(file.number()) != null;
  }

  void countSeek() {
    seeks.increment();
  }

  /** Throws what a read has met, unless the file has retired meanwhile and so is not needed. */
  void failUnlessRetired(RecordFile file, Exception cause) {
    if (closed) {
      throw Refusals.closed();
    }
    if (numbered(file.number()).isPresent()) {
      EngineException failure = RecordFolder.unreadable(folder.resolve(file.name()), cause);
      var _ = noteDamage(failure);
      throw failure;
    }
  }

  synchronized void close() {
    closed = true;
    for (RecordFile file : all) {
      if (file instanceof GrowingFile growing) {
        growing.close();
      }
    }
  }
}
