package io.tidemark.cli.export;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.cli.export.Manifest.Scope;
import io.tidemark.cli.export.Manifest.TableFile;
import io.tidemark.cli.export.TableReader.Place;
import io.tidemark.cli.user.WriterLock;
import io.tidemark.client.Snapshot;
import io.tidemark.client.TableInfo;
import io.tidemark.client.TidemarkClient;
import io.tidemark.server.provenance.RowChain;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes an export's folder. Until the manifest is there, {@code progress.json} says how much is
 * durable. A later run keeps whatever still matches its hash, and reads the rest again.
 */
final class Export {
  static final String PROGRESS = "progress.json";
  static final String LOCK = "export.lock";

  /** How many small rows are written between two notes of progress: about a second's work. */
  private static final int ROWS_PER_SAVE = 250_000;

  /** A table costs a request and a sync, and so counts as this many rows. */
  private static final int ROWS_PER_TABLE = ROWS_PER_SAVE / 100;

  /** A row counts once more for each time that its value has this size. */
  private static final int BYTES_PER_ROW = 256;

  /**
   * What is durable.
   *
   * @param place where to go on in the last file, or null if that is whole too
   */
  record Progress(Scope scope, List<TableFile> files, @Nullable Place place) {}

  private final Path folder;
  private final Scope scope;
  private final Consumer<String> report;
  private final List<TableFile> done = new ArrayList<>();
  private long unsaved;

  Export(Path folder, Scope scope, Consumer<String> report) {
    this.folder = folder;
    this.scope = scope;
    this.report = report;
  }

  /** What an earlier run left unfinished in the folder, if anything. */
  static @Nullable Progress progressIn(Path folder) throws IOException {
    Path file = folder.resolve(PROGRESS);
    try {
      return Files.exists(file)
          ? Json.read(Bytes.wrap(Files.readAllBytes(file)), Progress.class)
          : null;
    } catch (TidemarkException e) {
      throw new IOException(file + " is damaged; export to another folder", e);
    }
  }

  Manifest write(TidemarkClient client, Snapshot snapshot)
      throws IOException, InterruptedException {
    List<TableInfo> tables = snapshot.tables();
    Files.createDirectories(folder);
    try (var _ = WriterLock.take(folder.resolve(LOCK), "another export is writing to " + folder)) {
      Progress before = progressIn(folder);
      if (before == null
          ? Files.exists(folder.resolve(Manifest.FILE))
          : !before.scope().equals(scope)) {
        throw new IOException("another export has just written to " + folder);
      }
      Map<String, TableFile> saved = new HashMap<>();
      if (before == null) {
        saveProgress(List.of(), null);
      } else {
        before.files().forEach(file -> saved.put(file.table(), file));
      }
      Map<String, Integer> twins =
          TableFile.twinsAmong(tables.stream().map(TableInfo::name).toList());
      int count = 0;
      for (TableInfo table : tables) {
        TableFile file = saved.get(table.name());
        Place place =
            before != null && file != null && file.equals(before.files().getLast())
                ? before.place()
                : null;
        TableFile written =
            writeTable(client, snapshot, table, twins.get(table.name()), file, place);
        if (written.rows() > 0 || RowChain.isExportedIfEmpty(table.name())) {
          done.add(written);
        } else {
          Files.delete(folder.resolve(TableFile.nameOf(table.name(), written.twin())));
        }
        report.accept(
            "%s: %,d rows (table %d of %d)"
                .formatted(table.name(), written.rows(), ++count, tables.size()));
      }
      var manifest = new Manifest(Manifest.FORMAT, scope, done);
      sign(client, snapshot, manifest);
      replace(Manifest.SUMS, manifest.sums());
      replace(Manifest.FILE, manifest.bytes());
      Files.delete(folder.resolve(PROGRESS));
      Files.delete(folder.resolve(LOCK));
      return manifest;
    }
  }

  /** Has a node record the export and sign its hash. */
  private void sign(TidemarkClient client, Snapshot snapshot, Manifest manifest)
      throws IOException {
    String note =
        client
            .admin()
            .reportExport(manifest.report(), snapshot, scope.recordAfter(), scope.recordThrough());
    replace(Manifest.SIGNATURE, Bytes.utf8(note).array());
  }

  private TableFile writeTable(
      TidemarkClient client,
      Snapshot snapshot,
      TableInfo table,
      @Nullable Integer twin,
      @Nullable TableFile saved,
      @Nullable Place place)
      throws IOException, InterruptedException {
    try (var writer = new TableWriter(folder, table.name(), twin)) {
      boolean isKept = saved != null && writer.carryOnFrom(saved);
      if (isKept && place == null) {
        return writer.save();
      }
      Place from = isKept && place != null ? place : Place.START;
      new TableReader(client, snapshot, scope, new Saving(writer)).read(table, from);
      unsaved += ROWS_PER_TABLE;
      if (unsaved >= ROWS_PER_SAVE) {
        saveWith(writer, null);
      }
      return writer.save();
    }
  }

  @CanIgnoreReturnValue
  private TableFile saveWith(TableWriter writer, @Nullable Place place) throws IOException {
    List<TableFile> files = new ArrayList<>(done);
    files.add(writer.save());
    saveProgress(files, place);
    return files.getLast();
  }

  private void saveProgress(List<TableFile> files, @Nullable Place place) throws IOException {
    replace(PROGRESS, Json.write(new Progress(scope, files, place)).array());
    unsaved = 0;
  }

  private void replace(String name, byte[] content) throws IOException {
    Path draft = folder.resolve(name + ".new");
    Files.write(draft, content, CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
    Files.move(draft, folder.resolve(name), StandardCopyOption.ATOMIC_MOVE);
    try (FileChannel names = FileChannel.open(folder)) {
      names.force(true);
    }
  }

  private final class Saving implements TableReader.Sink {
    private final TableWriter writer;

    Saving(TableWriter writer) {
      this.writer = writer;
    }

    @Override
    public void add(Row row) throws IOException {
      writer.add(row);
      unsaved += 1 + row.value().length() / BYTES_PER_ROW;
    }

    @Override
    public void reached(Place place) throws IOException {
      if (unsaved >= ROWS_PER_SAVE) {
        TableFile file = saveWith(writer, place);
        report.accept("%s: %,d rows so far".formatted(file.table(), file.rows()));
      }
    }
  }
}
