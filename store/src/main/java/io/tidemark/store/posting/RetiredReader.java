package io.tidemark.store.posting;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.RecordIndex;
import io.tidemark.api.procedure.RecordIndexer;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.RetiredRecord;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Snapshot;
import io.tidemark.store.StoredTable;
import io.tidemark.store.data.FormatException;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.batch.BatchReader;
import io.tidemark.store.os.StackRoom;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The {@link RetiredRecord} of one application, for one query. It has one index open at a time. */
public final class RetiredReader implements RetiredRecord, AutoCloseable {
  /** Well within a query's time limit, as the last step may take several round trips. */
  private static final long PAGE_NANOS = Duration.ofSeconds(1).toNanos();

  /** What it needs of the archive. Each call throws what the client is to be told. */
  public interface Origin {
    /**
     * Consecutive committed batches, of which the first has the transaction after {@code after}.
     * They need have only their appended rows, and may end before {@code through} or after it.
     */
    List<TxBatch> batches(long after, long through);

    /** A file of this history's index that has the transaction after this one, if there is any. */
    @Nullable RunSource runAfter(String application, int indexerVersion, long seqno);

    /** See {@link RetiredRecord#givenUpBefore}. */
    long givenUpBefore(long millis);

    /** Whether the query should end its page before its time is up. */
    default boolean hasGivenEnough() {
      return false;
    }
  }

  private record Open(RunSource source, RunFile file, RecordIndex view) {}

  private final Application application;
  private final Snapshot snapshot;
  private final RetiredRuns local;
  private final Origin origin;
  private final LongSupplier nanoClock;
  private final long startNanos;
  private final long retiredSeqno;
  private final List<Space> spaces;
  private @Nullable Open open;

  public RetiredReader(
      Application application,
      Snapshot snapshot,
      RetiredRuns local,
      Origin origin,
      LongSupplier nanoClock) {
    this.application = application;
    this.snapshot = snapshot;
    this.local = local;
    this.origin = origin;
    this.nanoClock = nanoClock;
    startNanos = nanoClock.getAsLong();
    retiredSeqno = snapshot.retired().through().seqno();
    spaces =
        application.tables().stream()
            .filter(table -> table.layout() == Table.Layout.RECORD)
            .map(Space::of)
            .toList();
  }

  @Override
  public Part read(long after, long through) {
    StackRoom.READ.require();
    if (after < 0 || after >= through || through > retiredSeqno) {
      throw new IllegalArgumentException(
          "%d to %d is no span of retired transactions".formatted(after, through));
    }
    List<Appended> rows = new ArrayList<>();
    List<TxBatch> batches = origin.batches(after, through);
    var reader = new BatchReader();
    for (TxBatch batch : batches) {
      reader.open(batch);
      while (reader.nextTransaction() && reader.seqno() <= through) {
        reader.skipDerivedRows();
        while (reader.seqno() > after && reader.nextWrite()) {
          addIfOwn(reader, batch.term(), rows);
        }
      }
    }
    rows.sort(
        Comparator.comparingLong((Appended each) -> each.row().version().seqno())
            .thenComparingInt(each -> RecordKey.number(each.row().key())));
    return new Part(rows, Math.min(through, batches.getLast().lastSeqno()));
  }

  private void addIfOwn(BatchReader write, long term, List<Appended> rows) {
    for (Space space : spaces) {
      if (space.contains(write.keyArray())) {
        var row =
            new Row(
                Space.userKey(write.copyKey()),
                Bytes.wrap(Objects.requireNonNull(write.copyValue())),
                new TxId(term, write.seqno()));
        rows.add(new Appended(space.name(), row));
      }
    }
  }

  @Override
  public @Nullable RecordIndex indexAfter(long seqno) {
    StackRoom.READ.require();
    if (open == null || seqno < open.file.after() || seqno >= open.view.through()) {
      close();
      RecordIndexer indexer = application.recordIndexer();
      open = indexer == null ? null : find(indexer.version(), seqno);
    }
    return open == null ? null : open.view;
  }

  @Override
  public long givenUpBefore(long millis) {
    StackRoom.READ.require();
    return Math.min(retiredSeqno, origin.givenUpBefore(millis));
  }

  @Override
  public List<Row> scanKept(Table table, KeyRange range, int limit) {
    StackRoom.READ.require();
    List<Row> rows = new ArrayList<>();
    new StoredTable(table).scanKept(snapshot, range, limit, Long.MAX_VALUE, rows::add);
    return rows;
  }

  @Override
  public boolean isTimeUp() {
    return nanoClock.getAsLong() - startNanos >= PAGE_NANOS || origin.hasGivenEnough();
  }

  @Override
  public void close() {
    if (open != null) {
      close(open.source, open.file.damage() != null);
      open = null;
    }
  }

  private @Nullable Open find(int indexerVersion, long seqno) {
    RunSource archived = origin.runAfter(application.name(), indexerVersion, seqno);
    Open found = archived == null ? null : tryOpen(archived, indexerVersion, seqno);
    for (var runs =
            (found == null ? local.after(application.name(), seqno) : List.<RetiredRuns.Run>of())
                .iterator();
        found == null && runs.hasNext(); ) {
      try {
        found = tryOpen(RunSource.of(runs.next().path()), indexerVersion, seqno);
      } catch (IOException _) {
        // It has just been merged or archived.
      }
    }
    return found;
  }

  /** The rows can be read without an index, so one that fails is passed over. */
  private @Nullable Open tryOpen(RunSource source, int indexerVersion, long seqno) {
    boolean hasFailed = false;
    try {
      var file = new RunFile(local.root(), source);
      RunsView view =
          file.through() <= retiredSeqno
              ? new RunsView(List.of(file), file.through())
              : RunsView.upTo(List.of(file), retiredSeqno);
      if (view != null
          && view.through() > seqno
          && file.trailer().indexerVersion() == indexerVersion) {
        return new Open(source, file, view);
      }
    } catch (IOException | FormatException | TidemarkException _) {
      hasFailed = true;
    }
    close(source, hasFailed);
    return null;
  }

  private static void close(RunSource source, boolean hasFailed) {
    try (source) {
      if (hasFailed) {
        source.noteFailure();
      }
    } catch (IOException _) {
      // It was only read.
    }
  }
}
