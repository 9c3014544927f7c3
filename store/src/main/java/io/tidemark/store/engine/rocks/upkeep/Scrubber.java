package io.tidemark.store.engine.rocks.upkeep;

import com.google.common.collect.Maps;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.rocks.db.DataFiles;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.db.EngineFailures;
import io.tidemark.store.engine.rocks.db.EngineThreads;
import io.tidemark.store.engine.rocks.files.ManifestFile;
import io.tidemark.store.engine.rocks.recordfile.RecordFiles;
import io.tidemark.store.engine.rocks.values.ValueFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks every data file against its checksum, slowly and over and over. A bad block in a file that
 * nobody reads is then found and repaired while the other replicas still have theirs.
 */
public final class Scrubber implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

  /** At this pace a pass over 400 GB takes 13 hours. A larger state is read faster. */
  private static final long LEAST_BYTES_PER_SECOND = 8 << 20;

  /** The pauses of a pass take no longer, which leaves the rest of a day for the reading. */
  private static final Duration LONGEST_PAUSES = Duration.ofHours(16);

  /** A younger file was checked as it was written, and is probably still in the page cache. */
  private static final Duration COLD = Duration.ofHours(1);

  private static final Duration BETWEEN_PASSES = Duration.ofHours(12);

  /** Before the first pass, a node that has just started gets its disk to itself. */
  private static final Duration BEFORE_FIRST_PASS = Duration.ofMinutes(10);

  /** It is small, and without it no file can be used. */
  private static final Duration BETWEEN_MANIFEST_CHECKS = Duration.ofSeconds(30);

  private final ExecutorService manifestThread = EngineThreads.named("scrub-manifest-", 1);
  private final ExecutorService thread = EngineThreads.yielding("scrub-");
  private final LongAdder checkedBytes = new LongAdder();
  private final Database database;
  private final RecordFiles recordFiles;
  private final ValueFiles values;
  private final InstantSource clock;
  private Future<?> pass = CompletableFuture.completedFuture(true);
  private Instant nextPass;
  private Future<?> manifestCheck = CompletableFuture.completedFuture(true);
  private Instant nextManifestCheck;

  public Scrubber(
      Database database, RecordFiles recordFiles, ValueFiles values, InstantSource clock) {
    this.values = values;
    this.recordFiles = recordFiles;
    this.database = database;
    this.clock = clock;
    this.nextPass = clock.instant().plus(BEFORE_FIRST_PASS);
    this.nextManifestCheck = clock.instant().plus(BETWEEN_MANIFEST_CHECKS);
  }

  /** A file of values is opened only when it is read, so a state opens without one. */
  public void noteMissingFiles() {
    for (String name : files().keySet()) {
      Path path = database.folder().resolve(name);
      // Compaction may have replaced it meanwhile.
      if (Files.notExists(path) && files().containsKey(name)) {
        database.noteDamage(
            new EngineException(EngineException.Kind.DAMAGED, path + " is missing", null));
        return;
      }
    }
  }

  /** Checks the files that could not be read, and says whether that has ended the damage. */
  public boolean forgetPassedError() {
    Map<String, EngineException> known = database.damage().byFile();
    if (known.isEmpty() || !known.values().stream().allMatch(EngineFailures::mayPass)) {
      return false;
    }
    try {
      ManifestFile.verify(database.folder());
      Maps.filterKeys(files(), known::containsKey)
          .forEach((name, sum) -> DataFiles.check(database.folder().resolve(name), sum, _ -> {}));
    } catch (EngineException _) {
      return false;
    }
    known.forEach(database.damage()::forget);
    return database.damage().any().isEmpty();
  }

  /** Drain thread: forgets the damage of files that have gone, and begins a pass if one is due. */
  public void advance() {
    database.damage().keepOnly(() -> files().keySet());
    if (manifestCheck.isDone() && clock.instant().isAfter(nextManifestCheck)) {
      nextManifestCheck = clock.instant().plus(BETWEEN_MANIFEST_CHECKS);
      manifestCheck =
          manifestThread.submit(
              () -> {
                checkManifest();
                database.damage().checkUnreadableHistory(this::checkTableIfUsed);
              });
    }
    if (pass.isDone() && clock.instant().isAfter(nextPass)) {
      nextPass = clock.instant().plus(BETWEEN_PASSES);
      pass = thread.submit(this::checkAll);
    }
  }

  /** Drain thread: waits for the end of any pass. */
  public void awaitPass() {
    EngineThreads.await(pass);
    EngineThreads.await(manifestCheck);
  }

  public long checkedBytes() {
    return checkedBytes.sum();
  }

  @Override
  public void close() {
    thread.shutdownNow();
    thread.close();
    manifestThread.close();
  }

  /** All but those of the record. */
  private Map<String, OptionalInt> files() {
    Map<String, OptionalInt> files = new TreeMap<>(database.files());
    files.putAll(values.list().checksums());
    return files;
  }

  private void checkManifest() {
    try {
      ManifestFile.verify(database.folder());
    } catch (EngineException e) {
      note(e);
    }
  }

  private void checkTableIfUsed(String name) {
    try {
      OptionalInt checksum = database.files().getOrDefault(name, OptionalInt.empty());
      DataFiles.check(database.folder().resolve(name), checksum, _ -> {});
    } catch (EngineException e) {
      if (database.files().containsKey(name)) {
        throw e;
      }
    }
  }

  private void note(EngineException failure) {
    if (failure.kind() == EngineException.Kind.DAMAGED) {
      database.noteDamage(failure);
    } else {
      LOG.error("A file of the state cannot be checked: {}", failure.getMessage());
    }
  }

  /** In a random order, so that a node that restarts often still comes to every file. */
  private void checkAll() {
    List<Map.Entry<String, OptionalInt>> files = new ArrayList<>(files().entrySet());
    files.addAll(recordFiles.checksums().entrySet());
    Collections.shuffle(files);
    recordFiles.checkOpenFile();
    long bytesPerSecond =
        bytesPerSecond(
            database.sum("live-sst-files-size")
                + database.sum("live-blob-file-size")
                + values.list().bytes()
                + recordFiles.bytes());
    for (Map.Entry<String, OptionalInt> file : files) {
      if (Thread.currentThread().isInterrupted() || database.damage().any().isPresent()) {
        return;
      }
      check(file.getKey(), file.getValue(), bytesPerSecond);
    }
  }

  /** The pace of a pass over a state of this size. */
  private static long bytesPerSecond(long stateBytes) {
    return Math.max(LEAST_BYTES_PER_SECOND, stateBytes / LONGEST_PAUSES.toSeconds());
  }

  private void check(String name, OptionalInt checksum, long bytesPerSecond) {
    Path path = database.folder().resolve(name);
    try {
      if (path.toFile().lastModified() < clock.instant().minus(COLD).toEpochMilli()) {
        DataFiles.check(path, checksum, bytes -> pace(bytes, bytesPerSecond));
      }
    } catch (EngineException e) {
      // A file that compaction has replaced meanwhile is cut down as it is deleted.
      if (Thread.currentThread().isInterrupted()
          || recordFiles.noteDamage(e)
          || !files().containsKey(name)) {
        return;
      }
      note(e);
    }
  }

  private void pace(long bytes, long bytesPerSecond) {
    checkedBytes.add(bytes);
    try {
      Thread.sleep(Duration.ofSeconds(bytes).dividedBy(bytesPerSecond));
    } catch (InterruptedException closing) {
      // The next read from the file fails for it.
      Thread.currentThread().interrupt();
    }
  }
}
