package io.tidemark.server.front.operation;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.RetiredRecord;
import io.tidemark.store.Snapshot;
import io.tidemark.store.posting.RetiredReader;
import io.tidemark.store.txn.execute.Preparer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What one run of a query gets when it asks for retired rows. Close it when the run is over. */
final class QueryArchive implements Preparer.RetiredRecords, AutoCloseable {
  private final Sources sources;
  private final boolean waitsForArchive;
  private final Map<String, RetiredReader> readers = new HashMap<>();
  private boolean wasNeeded;

  QueryArchive(Sources sources, boolean waitsForArchive) {
    this.sources = sources;
    this.waitsForArchive = waitsForArchive;
  }

  @Override
  public @Nullable RetiredRecord find(Application application, Snapshot snapshot) {
    RetiredReader reader =
        readers.computeIfAbsent(
            application.name(), _ -> sources.archive().retiredRows(application, snapshot));
    if (reader != null && !waitsForArchive) {
      wasNeeded = true;
      throw TidemarkException.unavailable(
          "the query starts again where it may wait for the archive");
    }
    return reader;
  }

  /** Throws {@link ArchiveNeeded} if the run has ended for lack of the archive. */
  void requireNotNeeded() {
    if (wasNeeded) {
      throw new ArchiveNeeded();
    }
  }

  @Override
  public void close() {
    readers.values().forEach(RetiredReader::close);
  }
}
