package io.tidemark.server.archive;

import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Application;
import io.tidemark.consensus.history.ArchiveEvidence;
import io.tidemark.log.LogReader;
import io.tidemark.log.TermHistory;
import io.tidemark.replica.service.ReplicaService;
import io.tidemark.server.peer.Dismissals;
import io.tidemark.store.Snapshot;
import io.tidemark.store.posting.RetiredReader;
import io.tidemark.wire.v1.ArchiveStatus;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** For a node whose configuration names no archive. */
record NoArchive(LogReader local, AtomicReference<ArchiveEvidence> heard)
    implements ArchiveService {
  /** A successor's word stops the node until its restart. */
  static NoArchive of(LogReader local, Dismissals dismissals) {
    var heard = new AtomicReference<>(ArchiveEvidence.NONE);
    dismissals.onTakeOver(
        reason ->
            heard.set(new ArchiveEvidence(ArchiveEvidence.State.TAKEN_OVER, List.of(), reason)));
    return new NoArchive(local, heard);
  }

  @Override
  public void start(ReplicaService replica, Supplier<List<Row>> revocations) {}

  @Override
  public long logNeededAfter() {
    return Long.MAX_VALUE;
  }

  @Override
  public long retirableAfter(long seqno, long due) {
    return seqno;
  }

  @Override
  public boolean isWriter() {
    return false;
  }

  @Override
  public ArchiveEvidence evidence() {
    return heard.get();
  }

  @Override
  public String waive() {
    throw none();
  }

  @Override
  public LogReader log(Supplier<TermHistory> terms, Reading reading) {
    if (reading.archiveOnly()) {
      throw none();
    }
    return new WholeLog(local, terms, null, () -> false);
  }

  @Override
  public @Nullable RetiredReader retiredRows(Application application, Snapshot snapshot) {
    return null;
  }

  @Override
  public CompletableFuture<TxId> sync(TxId through) {
    throw none();
  }

  @Override
  public CompletableFuture<?> awaitRevocations(TxId through) {
    return CompletableFuture.completedFuture(through);
  }

  @Override
  public CompletableFuture<ArchivedRevocations> readRevocations(Set<String> known) {
    return CompletableFuture.completedFuture(ArchivedRevocations.NONE);
  }

  @Override
  public Optional<ArchiveStatus> status() {
    return Optional.empty();
  }

  @Override
  public void close() {}

  private static TidemarkException none() {
    return TidemarkException.badRequest("this node has no [archive] in its configuration");
  }
}
