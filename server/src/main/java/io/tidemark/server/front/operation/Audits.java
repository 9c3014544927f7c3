package io.tidemark.server.front.operation;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import io.tidemark.api.Bytes;
import io.tidemark.api.Limits;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Table;
import io.tidemark.replica.answer.ReadRights;
import io.tidemark.replica.answer.ReadVersions;
import io.tidemark.replica.service.ReplicaService;
import io.tidemark.server.front.admission.FairPool;
import io.tidemark.server.front.admission.IdentityBudget;
import io.tidemark.server.front.request.Caller;
import io.tidemark.server.front.request.ReplyChannel;
import io.tidemark.store.Snapshot;
import io.tidemark.store.engine.RecordFileId;
import io.tidemark.store.engine.Revision;
import io.tidemark.store.history.History;
import io.tidemark.store.history.Omissions;
import io.tidemark.store.history.Pin;
import io.tidemark.store.history.StateDigest;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.DigestReply;
import io.tidemark.wire.v1.DigestRequest;
import io.tidemark.wire.v1.HistoryReply;
import io.tidemark.wire.v1.HistoryRequest;
import io.tidemark.wire.v1.PinReply;
import io.tidemark.wire.v1.PinRequest;
import io.tidemark.wire.v1.RecordSpan;
import io.tidemark.wire.v1.Value;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Requests about the committed past: a key's history, pins and digests. */
final class Audits {
  private static final int MOST_RECORD_SPANS = 10_000;
  private static final int MOST_LISTED_FILES = 500;

  private final ReplicaService replica;
  private final Sources sources;
  private final History history;
  private final ReadVersions versions;
  private final DigestPrefetch partsAhead = new DigestPrefetch();

  Audits(Sources sources, ReadVersions versions) {
    this.replica = sources.replica();
    this.sources = sources;
    this.history = sources.history();
    this.versions = versions;
  }

  CompletableFuture<HistoryReply> history(ReplyChannel origin, HistoryRequest request) {
    IdentityBudget account = origin.caller().account();
    return ArchiveNeeded.ifSo(
        history(origin, request, account.auditors(), new RecordScans(sources, false)),
        () -> history(origin, request, account.archiveReaders(), new RecordScans(sources, true)));
  }

  private CompletableFuture<HistoryReply> history(
      ReplyChannel origin, HistoryRequest request, FairPool.Lane lane, RecordScans record) {
    Bytes key = Wire.bytes(request.getKey().getKey());
    Limits.require("a key's size", key.length(), Limits.KEY_BYTES);
    int limit = Reads.rowLimit(request.getLimit());
    CompletableFuture<TxId> at = versions.committed(request.hasAt() ? request.getAt() : null);
    return Tasks.run(
        at,
        lane,
        () -> {
          Reads.requireRoom(origin);
          try (var access = ReadRights.toCommitted(origin.caller(), sources);
              Snapshot snapshot = sources.store().snapshotAt(at.join())) {
            Table table = access.table(request.getKey().getTable(), snapshot);
            access.requireKey(table, key);
            return page(
                at.join(),
                new AuditRows(snapshot, record::replayAll)
                    .shown(table, key, snapshot.revisions(table, key, limit)),
                access.shownSeqnos(table, key),
                limit);
          }
        });
  }

  CompletableFuture<PinReply> pin(Caller caller, PinRequest request) {
    String owner = owner(caller);
    Duration lease = Duration.ofMillis(Integer.toUnsignedLong(request.getLeaseMs()));
    long id = request.getPinId();
    if (request.getRelease()) {
      history.release(owner, id);
      return CompletableFuture.completedFuture(PinReply.newBuilder().setPinId(id).build());
    }
    CompletableFuture<TxId> at = versions.committed(request.hasAt() ? request.getAt() : null);
    return Tasks.run(
            at,
            caller.account().readers(),
            () ->
                describe(
                    id == 0
                        ? history.pin(owner, at.join(), lease)
                        : history.renew(owner, id, lease)))
        .thenCompose(
            reply ->
                id == 0
                    ? history.savePins().thenApply(_ -> reply)
                    : CompletableFuture.completedFuture(reply));
  }

  CompletableFuture<DigestReply> digest(ReplyChannel origin, DigestRequest request) {
    Caller caller = origin.caller();
    CompletableFuture<TxId> at = versions.drained(request.hasAt() ? request.getAt() : null);
    return Tasks.run(
            at,
            caller.account().readers(),
            () -> {
              ReadRights.toCommitted(caller, sources).close();
              return at.join();
            })
        .thenCompose(
            version ->
                partsAhead.part(
                    owner(caller),
                    request,
                    (part, isUnwanted) ->
                        Tasks.run(
                            at,
                            caller.account().auditors(),
                            () ->
                                hash(
                                    caller,
                                    version,
                                    part,
                                    () -> origin.isGone() || isUnwanted.getAsBoolean()))));
  }

  private DigestReply hash(
      Caller caller, TxId at, DigestRequest request, BooleanSupplier isAbandoned) {
    long mostBytes = request.getMostBytes() > 0 ? request.getMostBytes() : Long.MAX_VALUE;
    StateDigest.Part part =
        history.digest(
            owner(caller),
            at,
            Wire.bytes(request.getAfterKey()),
            omissionsOf(request),
            mostBytes,
            isAbandoned);
    DigestReply.Builder reply =
        DigestReply.newBuilder()
            .setAt(Wire.version(at))
            .setDigest(ByteString.fromHex(part.digest().hash()))
            .setKeys(part.digest().keys());
    Optional.ofNullable(part.last()).map(Wire::bytes).ifPresent(reply::setLastKey);
    if (request.hasRecordFilesAfter()) {
      for (RecordFileId file :
          history.recordFiles(at, request.getRecordFilesAfter(), MOST_LISTED_FILES)) {
        reply
            .addRecordFilesBuilder()
            .setAfter(file.after())
            .setThrough(file.through())
            .setHash(ByteString.copyFrom(file.hash().asBytes()));
      }
    }
    return reply.build();
  }

  private static Omissions omissionsOf(DigestRequest request) {
    if (request.getWithoutCount() > MOST_RECORD_SPANS) {
      throw TidemarkException.badRequest("a digest can leave out at most 10,000 spans");
    }
    RangeSet<Long> seqnos = TreeRangeSet.create();
    for (RecordSpan span : request.getWithoutList()) {
      if (span.getAfter() < 0 || span.getAfter() >= span.getThrough()) {
        throw TidemarkException.badRequest("a span to leave out must end after its start");
      }
      seqnos.add(Range.openClosed(span.getAfter(), span.getThrough()));
    }
    return new Omissions(seqnos);
  }

  /** Whose pins a caller may renew and release. */
  static String owner(Caller caller) {
    return caller.principal().role() + "/" + caller.principal().name();
  }

  private HistoryReply page(TxId at, List<Revision> revisions, RangeSet<Long> shown, int limit) {
    HistoryReply.Builder reply = HistoryReply.newBuilder().setAsOf(Wire.version(at));
    long bytes = 0;
    for (Revision revision : revisions) {
      Bytes value = revision.value();
      bytes += value == null ? 0 : value.length();
      if (shown.contains(revision.version().seqno())) {
        Value.Builder change =
            reply.addChangesBuilder().setVersion(Wire.version(revision.version()));
        if (value != null) {
          change.setFound(true).setValue(Wire.bytes(value));
        }
      }
    }
    if (revisions.size() == limit || bytes >= Limits.PAGE_BYTES) {
      RangeSet<Long> older =
          shown.subRangeSet(Range.lessThan(revisions.getLast().version().seqno()));
      long seqno = older.isEmpty() ? -1 : older.span().upperEndpoint() - 1;
      if (seqno >= 0) {
        var next = new TxId(replica.replicaStatus().terms().termAt(seqno), seqno);
        if (history.keeps(next)) {
          reply.setNext(Wire.version(next));
        }
      }
    }
    return reply.build();
  }

  private static PinReply describe(Pin pin) {
    return PinReply.newBuilder()
        .setPinId(pin.id())
        .setAt(Wire.version(pin.version()))
        .setLeaseMs(Math.toIntExact(pin.lease().toMillis()))
        .build();
  }
}
