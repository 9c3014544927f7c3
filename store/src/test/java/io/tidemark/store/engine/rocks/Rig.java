package io.tidemark.store.engine.rocks;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.View;
import io.tidemark.store.engine.rocks.files.StateFolder;
import io.tidemark.store.engine.rocks.read.Shortcut;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A real engine and the model beside it, with a clock and a disk that the test controls. */
public final class Rig implements AutoCloseable {
  public static final EngineOptions SMALLEST =
      EngineOptions.DEFAULT.withMemoryBytes(EngineOptions.LEAST_MEMORY_BYTES);
  public static final Space BALANCES = new Space(Family.SMALL, "balances");
  public static final List<Space> SPACES =
      List.of(
          BALANCES,
          new Space(Family.SMALL, "balances2"),
          new Space(Family.LARGE, "details"),
          new Space(Family.APPEND, "payments"));

  public final MemoryEngine model = new MemoryEngine();
  public final Path folder;
  public final EngineOptions options;
  public RocksEngine engine;
  public long nowMillis = 1_800_000_000_000L;
  public volatile long freeBytes = Long.MAX_VALUE;
  public long term = 1;

  /** Whether new batches are dated, which sends their appended rows to the record's files. */
  public boolean isDated;

  private final Set<Shortcut> shortcuts;

  public Rig(Path folder, EngineOptions options) {
    this(folder, options, Shortcut.ALL);
  }

  Rig(Path folder, EngineOptions options, Set<Shortcut> shortcuts) {
    this.shortcuts = shortcuts;
    this.folder = folder;
    this.options = options;
    this.engine = open();
  }

  public static byte[] key(Space space, String text) {
    return space.key(Bytes.utf8(text));
  }

  public static List<String> rows(View view, byte[] from, byte[] to) {
    return rows(view, ScanRange.forward(from, to), Integer.MAX_VALUE);
  }

  public static List<String> rows(View view, ScanRange range, int limit) {
    List<String> rows = new ArrayList<>();
    try (Cursor cursor = view.scan(range)) {
      while (rows.size() < limit && cursor.next()) {
        Versioned value = cursor.value();
        rows.add(Bytes.wrap(cursor.key()) + "=" + value + Arrays.hashCode(value.value()));
      }
    }
    return rows;
  }

  RocksEngine open() {
    return new RocksEngine(
        new StateFolder(folder),
        options,
        () -> Instant.ofEpochMilli(nowMillis),
        () -> freeBytes,
        shortcuts);
  }

  /**
   * Stores the small and large rows that were only {@linkplain #prepare prepared} as an {@link
   * EarlierState}, and opens that. The engine must never have applied a batch.
   */
  TxId flushAsEarlierRelease() {
    Map<Bytes, @Nullable Versioned> changed = new HashMap<>();
    try (View before = model.viewAt(engine.position());
        View now = model.view()) {
      for (View view : List.of(before, now)) {
        for (Space space : SPACES.subList(0, 3)) {
          try (Cursor rows = view.scan(space.start(), space.end())) {
            while (rows.next()) {
              if (!Objects.equals(before.get(rows.key()), now.get(rows.key()))) {
                changed.put(Bytes.wrap(rows.key()), now.get(rows.key()));
              }
            }
          }
        }
      }
    }
    engine.close();
    try (var earlier = new EarlierState(folder)) {
      earlier.flush(model.position(), changed);
    }
    engine = open();
    return engine.position();
  }

  public void restart() {
    engine.close();
    engine = open();
  }

  /** Copies what a killed process would leave. Starts over if background work changes a file. */
  Path filesOnDisk(Path target) throws IOException {
    Path copy = Files.createDirectories(target.resolve("db"));
    while (true) {
      try {
        Map<Path, Long> sizes = fileSizes();
        for (Path file : sizes.keySet()) {
          Files.copy(file, copy.resolve(file.getFileName()));
        }
        if (sizes.equals(fileSizes())) {
          return target;
        }
      } catch (NoSuchFileException moved) {
        // Handled like any other change to the listing.
      }
      MoreFiles.deleteDirectoryContents(copy);
    }
  }

  private Map<Path, Long> fileSizes() throws IOException {
    Map<Path, Long> sizes = new HashMap<>();
    for (Path file : MoreFiles.listFiles(folder.resolve("db"))) {
      sizes.put(file, Files.size(file));
    }
    return sizes;
  }

  /** One transaction, applied to the model only. */
  public TxBatch prepare(Consumer<BatchWriter> writes) {
    BatchWriter writer = new BatchWriter();
    if (isDated) {
      writer.beginDated(term, model.position().seqno() + 1, nowMillis, false);
    } else {
      writer.begin(term, model.position().seqno() + 1, nowMillis);
    }
    writes.accept(writer);
    writer.endTransaction();
    TxBatch batch = writer.seal();
    model.apply(List.of(batch));
    return batch;
  }

  public TxId commit(Consumer<BatchWriter> writes) {
    engine.apply(List.of(prepare(writes)));
    return engine.position();
  }

  public TxId put(Space space, String key, String value) {
    return commit(writer -> writer.write(key(space, key), value.getBytes(UTF_8)));
  }

  /** Lets time pass, and upkeep run to its end. */
  public void pass(Duration time) {
    nowMillis += time.toMillis();
    engine.maintain();
    engine.flush();
    engine.maintain();
  }

  /** Flushes, and makes every compaction that the engine would come to. */
  public void settle() {
    pass(Duration.ZERO);
    engine.state().collector().finish();
    engine.state().upkeep().finish();
  }

  /** The value as text, or null. */
  public String read(TxId version, Space space, String key) {
    try (View view = engine.viewAt(version)) {
      Versioned value = view.get(key(space, key));
      return value == null ? null : value.bytes().asUtf8();
    }
  }

  @Override
  public void close() {
    engine.close();
  }
}
