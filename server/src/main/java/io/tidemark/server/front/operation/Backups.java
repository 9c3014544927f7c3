package io.tidemark.server.front.operation;

import io.tidemark.api.Bytes;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.log.TermHistory;
import io.tidemark.replica.answer.ReadRights;
import io.tidemark.replica.answer.ReadVersions;
import io.tidemark.server.front.operation.BackupViews.Opened;
import io.tidemark.server.front.request.Caller;
import io.tidemark.server.front.request.Source;
import io.tidemark.server.provenance.Attestor;
import io.tidemark.store.engine.View;
import io.tidemark.store.history.Backup;
import io.tidemark.store.history.History;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.AdminReply;
import io.tidemark.wire.v1.ArchiveSyncReply;
import io.tidemark.wire.v1.ArchiveSyncRequest;
import io.tidemark.wire.v1.BackupChunk;
import io.tidemark.wire.v1.BackupRequest;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Opens the state for backups. One of the newest version reads the engine's own snapshot, which
 * needs no history and so can last for hours. The snapshot of an interrupted backup is kept for a
 * while, so that it can go on from there.
 */
final class Backups {
  private final Sources sources;
  private final ReadVersions versions;
  private final String cluster;
  private final Consumer<Caller> check;
  private final Attestor attestor;
  private final AuditedRequests acts;

  private final BackupViews views =
      new BackupViews(
          CompletableFuture.delayedExecutor(BackupViews.TICK.toNanos(), TimeUnit.NANOSECONDS));

  Backups(
      Sources sources,
      ReadVersions versions,
      String cluster,
      Consumer<Caller> check,
      Attestor attestor,
      AuditedRequests acts) {
    this.attestor = attestor;
    this.acts = acts;
    this.sources = sources;
    this.versions = versions;
    this.cluster = cluster;
    this.check = check;
  }

  Source<BackupChunk> start(Caller caller, BackupRequest request) {
    if (!request.getAfterKey().isEmpty() && !request.hasAt()) {
      throw TidemarkException.badRequest("a backup can go on only at the version that it began at");
    }
    CompletableFuture<TxId> ready =
        request.hasAt()
            ? versions.drained(request.getAt())
            : allCommitted().thenCompose(_ -> versions.drained(null));
    return new BackupStream(this, caller, request, ready, check);
  }

  CompletableFuture<ArchiveSyncReply> syncArchive(ArchiveSyncRequest request) {
    CompletableFuture<TxId> through =
        request.hasThrough()
            ? versions.committed(request.getThrough())
            : allCommitted().thenCompose(_ -> versions.committed(null));
    return through
        .thenCompose(sources.archive()::sync)
        .thenApply(id -> ArchiveSyncReply.newBuilder().setThrough(Wire.version(id)).build());
  }

  AdminReply waiveArchive() {
    return AdminReply.newBuilder().setMessage(sources.archive().waive()).build();
  }

  /** This node may lag, so it learns from a majority what has been Committed by now, and waits. */
  private CompletableFuture<?> allCommitted() {
    return sources.replica().prepareRead(io.tidemark.replica.read.ReadView.LINEARIZABLE, null);
  }

  /** Rights as new as the data. It may wait for the disk. */
  void requireRights(Caller caller) {
    ReadRights.toCommitted(caller, sources).close();
  }

  Opened open(Caller caller, BackupRequest request) {
    if (!request.hasAt()) {
      return views.open(sources.engine().view(), () -> {});
    }
    TxId at = Wire.txId(request.getAt());
    Optional<Opened> kept = views.resume(at);
    if (kept.isPresent()) {
      return kept.get();
    }
    History history = sources.history();
    Runnable hold = () -> history.hold(Audits.owner(caller), at);
    hold.run();
    return views.open(sources.engine().viewAt(at), hold);
  }

  /** Records the act, and begins to read. */
  Backup read(Caller caller, View view, Bytes afterKey) {
    acts.backupBegins(caller, view.position(), !afterKey.isEmpty());
    TermHistory terms =
        sources.replica().replicaStatus().terms().truncateAfter(view.position().seqno());
    var encoded = ByteBuffer.allocate(terms.encodedBytes());
    terms.encode(encoded);
    // The header is signed, so a backup that goes on later must get the same format.
    boolean isUpgraded =
        sources
            .log()
            .positionAt(sources.engine().position().seqno())
            .members()
            .truncateAfter(view.position().seqno())
            .namesRowFormats();
    return Backup.signed(
        view, cluster, Bytes.wrap(encoded.array()), afterKey, attestor::sign, isUpgraded);
  }

  void end(Caller caller, Opened opened) {
    sources.history().endHold(Audits.owner(caller), opened.view().position());
    views.close(opened);
  }

  BackupViews views() {
    return views;
  }
}
