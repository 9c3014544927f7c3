package io.tidemark.server.front.operation;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.api.Order;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.Table;
import io.tidemark.replica.answer.MemoryReads;
import io.tidemark.replica.answer.QueryRights;
import io.tidemark.replica.answer.ReadRights;
import io.tidemark.replica.answer.ReadVersions;
import io.tidemark.replica.answer.WriteReplies;
import io.tidemark.server.app.HotKeysQuery;
import io.tidemark.server.front.admission.FairPool;
import io.tidemark.server.front.request.Caller;
import io.tidemark.server.front.request.ReplyChannel;
import io.tidemark.store.Snapshot;
import io.tidemark.store.StoredTable;
import io.tidemark.store.rights.RuleReader;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Result;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.GetReply;
import io.tidemark.wire.v1.GetRequest;
import io.tidemark.wire.v1.IndexRequest;
import io.tidemark.wire.v1.KeyName;
import io.tidemark.wire.v1.LookUpOfRequest;
import io.tidemark.wire.v1.LookUpRequest;
import io.tidemark.wire.v1.Page;
import io.tidemark.wire.v1.QueryReply;
import io.tidemark.wire.v1.QueryRequest;
import io.tidemark.wire.v1.ReadOptions;
import io.tidemark.wire.v1.ReadPoint;
import io.tidemark.wire.v1.ScanRequest;
import io.tidemark.wire.v1.Status;
import io.tidemark.wire.v1.Value;
import io.tidemark.wire.v1.Version;
import io.tidemark.wire.v1.View;
import io.tidemark.wire.v1.WriteReply;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gets, scans and index reads. Each is authorised, read, and only then vouched for. */
final class Reads {
  /** Also the most that a read may ask for and still share threads with point reads. */
  private static final int DEFAULT_ROWS = 1000;

  /** A multi-get has no next page, so it gets room for one more value than a page has. */
  private static final int GET_BYTES = Limits.PAGE_BYTES + Limits.VALUE_BYTES;

  private final Sources sources;
  private final ReadVersions versions;
  private final RecordScans localRecord;
  private final RecordScans wholeRecord;
  private final PagePrefetch prefetch = new PagePrefetch();

  Reads(Sources sources, ReadVersions versions) {
    this.sources = sources;
    this.versions = versions;
    this.localRecord = new RecordScans(sources, false);
    this.wholeRecord = new RecordScans(sources, true);
  }

  /** Answers on the origin's loop if {@link MemoryReads} can, and otherwise returns null. */
  @Nullable GetReply getAtOnce(ReplyChannel origin, GetRequest request) {
    if (!MemoryReads.isWorthTrying(request) || !origin.mailbox().hasTimeForARead()) {
      return null;
    }
    requireRoom(origin);
    GetReply reply = getFromMemory(origin, request);
    if (reply != null) {
      origin.requireOwnWrites(Wire.txId(reply.getPoint().getAsOf()), request.getOptions());
    }
    return reply;
  }

  private @Nullable GetReply getFromMemory(ReplyChannel origin, GetRequest request) {
    ReadOptions options = request.getOptions();
    try (Snapshot snapshot = versions.openIfReady(options)) {
      if (snapshot == null) {
        return null;
      }
      var rows = MemoryReads.rows(snapshot, request.getKeysList(), origin.caller(), sources);
      if (rows == null) {
        return null;
      }
      GetReply.Builder reply = GetReply.newBuilder();
      for (Row row : rows) {
        reply.addValues(valueOf(row));
      }
      return reply.setPoint(vouch(snapshot)).build();
    } catch (TidemarkException e) {
      throw versions.explain(e);
    }
  }

  private static Value valueOf(@Nullable Row row) {
    return row == null
        ? Value.getDefaultInstance()
        : Value.newBuilder()
            .setFound(true)
            .setValue(Wire.bytes(row.value()))
            .setVersion(Wire.version(row.version()))
            .build();
  }

  CompletableFuture<GetReply> get(ReplyChannel origin, GetRequest request) {
    Limits.require("the number of keys in a get", request.getKeysCount(), Limits.PAGE_ROWS);
    var local = get(origin, request, lane(origin.caller(), request.getKeysCount()), localRecord);
    return RecordScans.mayReplay(request)
            || request.getKeysList().stream().map(KeyName::getTable).anyMatch(AuditRows::covers)
        ? ArchiveNeeded.ifSo(local, () -> get(origin, request, archiveLane(origin), wholeRecord))
        : local;
  }

  private CompletableFuture<GetReply> get(
      ReplyChannel origin, GetRequest request, FairPool.Lane lane, RecordScans recordScans) {
    boolean mayWait = RecordScans.mayReplay(request);
    return read(
        origin,
        request.getOptions(),
        List.of(),
        lane,
        (access, snapshot) -> {
          GetReply.Builder reply = GetReply.newBuilder();
          var acts = new AuditRows(snapshot, recordScans::replayAll);
          long bytes = 0;
          for (KeyName name : request.getKeysList()) {
            Table table = access.table(name.getTable(), snapshot);
            Bytes key = Wire.bytes(name.getKey());
            access.requireKey(table, key);
            Row row = mayWait ? recordScans.row(snapshot, table, key) : snapshot.row(table, key);
            row = row == null ? null : acts.shown(table, row);
            bytes += row == null ? 0 : row.value().length();
            Limits.require("the size of the values in a get", bytes, GET_BYTES);
            reply.addValues(valueOf(row));
          }
          return reply.setPoint(vouch(snapshot)).build();
        });
  }

  CompletableFuture<QueryReply> query(ReplyChannel origin, QueryRequest request) {
    int rows = origin.caller().principal().role() == Role.AUDITOR ? DEFAULT_ROWS : 1;
    return ArchiveNeeded.ifSo(
        query(origin, request, lane(origin.caller(), rows), false),
        () -> query(origin, request, archiveLane(origin), true));
  }

  private CompletableFuture<QueryReply> query(
      ReplyChannel origin, QueryRequest request, FairPool.Lane lane, boolean waitsForArchive) {
    Principal caller = origin.caller().principal();
    var call =
        new Operation.Call(
            request.getCall().getProcedure(), Wire.bytes(request.getCall().getArguments()));
    return read(
        origin,
        request.getOptions(),
        List.of(),
        lane,
        (access, snapshot) -> {
          Result result = answer(access, snapshot, caller, call, waitsForArchive);
          return QueryReply.newBuilder()
              .setResult(Wire.bytes(result.json()))
              .setDeclined(result instanceof Result.Declined)
              .setPoint(vouch(snapshot))
              .build();
        });
  }

  Result answer(
      ReadRights access,
      Snapshot data,
      Principal caller,
      Operation.Call call,
      boolean waitsForArchive) {
    if (!caller.readsEverything()) {
      if (call.procedure().equals(HotKeysQuery.PROCEDURE)) {
        // Its keys are the last minute's at any version, so that version's rules must not decide.
        try (Snapshot head = sources.store().snapshot()) {
          var newest = new RuleReader(sources.catalog(), head);
          return sources.preparer().query(access.committed(), newest, caller, call);
        }
      }
      QueryRights.requireAtWatermark(sources.preparer(), access, data, caller, call);
    }
    var archive = new QueryArchive(sources, waitsForArchive);
    try (archive) {
      return sources
          .preparer()
          .query(data, access.agreed(), caller, call, archive, access.hiddenSince(data));
    } catch (TidemarkException e) {
      archive.requireNotNeeded();
      throw e;
    }
  }

  CompletableFuture<WriteReply> lookUp(ReplyChannel origin, LookUpRequest request) {
    return lookUp(origin, List.of(origin.caller().principal()), Wire.bytes(request.getRequestId()));
  }

  /** A request belongs to a name and a role, and this finds it whatever the role was. */
  CompletableFuture<WriteReply> lookUpOf(ReplyChannel origin, LookUpOfRequest request) {
    List<Principal> senders =
        Stream.of(Role.ADMIN, Role.OPERATOR, Role.MEMBER)
            .map(role -> new Principal(request.getIdentity(), role))
            .toList();
    return lookUp(origin, senders, Wire.bytes(request.getRequestId()));
  }

  /** It says that the request has not run only if that is certain for each of the senders. */
  private CompletableFuture<WriteReply> lookUp(
      ReplyChannel origin, List<Principal> senders, Bytes id) {
    return read(
        origin,
        ReadOptions.newBuilder().setView(View.VIEW_LINEARIZABLE).build(),
        1,
        (_, snapshot) -> {
          TidemarkException absent = null;
          for (Principal sender : senders) {
            try {
              var found = sources.preparer().lookUp(snapshot, sender, id);
              return WriteReplies.describe(found, sender)
                  .setStatus(Status.STATUS_COMMITTED)
                  .build();
            } catch (TidemarkException e) {
              absent = absent == null || absent.code() == ErrorCode.NOT_FOUND ? e : absent;
            }
          }
          throw Objects.requireNonNull(absent);
        });
  }

  CompletableFuture<Page> scan(ReplyChannel origin, ScanRequest request) {
    return prefetch.page(origin.caller().principal(), request, wanted -> readPage(origin, wanted));
  }

  private CompletableFuture<Page> readPage(ReplyChannel origin, ScanRequest request) {
    return ArchiveNeeded.ifSo(
        readPage(origin, request, lane(origin.caller(), rowLimit(request)), localRecord),
        () -> readPage(origin, request, archiveLane(origin), wholeRecord));
  }

  private CompletableFuture<Page> readPage(
      ReplyChannel origin, ScanRequest request, FairPool.Lane lane, RecordScans recordScans) {
    KeyRange range = Wire.range(request.getRange());
    boolean packed = request.getPacked();
    int limit = rowLimit(request);
    Limits.require("the number of IDs for a span", request.getSpanIdsCount(), 2);
    return read(
        origin,
        request.getOptions(),
        request.getSpanIdsList(),
        lane,
        (access, snapshot) -> {
          Table table = access.table(request.getRange().getTable(), snapshot);
          access.requireRange(table, range);
          // The next page of a reverse scan ends where this one did.
          var page =
              new PageWriter(limit, packed, key -> request.getReverse() ? key : key.successor());
          if (RecordScans.covers(table, request)) {
            recordScans.read(snapshot, table, range, request, page);
          } else if (AuditRows.covers(table.name())) {
            new AuditRows(snapshot, recordScans::replayAll)
                .scan(range, Order.of(request.getReverse()), limit, page);
          } else {
            new StoredTable(table)
                .scan(
                    snapshot,
                    range,
                    Order.of(request.getReverse()),
                    limit,
                    Limits.PAGE_BYTES,
                    page);
          }
          return page.finish(vouch(snapshot));
        });
  }

  CompletableFuture<Page> index(ReplyChannel origin, IndexRequest request) {
    int limit = rowLimit(request.getLimit());
    var page = new IndexPage(request, limit);
    return read(
        origin,
        request.getOptions(),
        limit,
        (access, snapshot) -> {
          Table table = access.table(request.getTable(), snapshot);
          Index index = access.index(request.getTable(), request.getIndex());
          return page.read(snapshot, access, table, index).finish(vouch(snapshot));
        });
  }

  /** The limit that a request asks for, which is unsigned on the wire. */
  static int rowLimit(int asked) {
    return rowLimit(asked, Limits.PAGE_ROWS);
  }

  private static int rowLimit(ScanRequest request) {
    return rowLimit(
        request.getLimit(), request.getPacked() ? Limits.PACKED_PAGE_ROWS : Limits.PAGE_ROWS);
  }

  private static int rowLimit(int asked, int most) {
    Limits.require("a page's limit", Integer.toUnsignedLong(asked), most);
    return asked == 0 ? DEFAULT_ROWS : asked;
  }

  /** Refuses to produce a large reply for a client that is not taking those it has. */
  static void requireRoom(ReplyChannel origin) {
    if (origin.isBackedUp()) {
      throw Tasks.overloaded("replies");
    }
  }

  private <T> CompletableFuture<T> read(
      ReplyChannel origin,
      ReadOptions options,
      int rows,
      BiFunction<ReadRights, Snapshot, T> body) {
    return read(origin, options, List.of(), lane(origin.caller(), rows), body);
  }

  /** The same, once some IDs are Committed. */
  private <T> CompletableFuture<T> read(
      ReplyChannel origin,
      ReadOptions options,
      List<Version> committed,
      FairPool.Lane lane,
      BiFunction<ReadRights, Snapshot, T> body) {
    ReadVersions.Choice choice = versions.choose(options);
    CompletableFuture<?> ready = choice.ready();
    for (Version id : committed) {
      ready = ready.thenCompose(_ -> versions.committed(id));
    }
    // The disk can outrun a long link, which is no reason to refuse an audit's next page.
    boolean isLong = !lane.equals(origin.caller().account().readers());
    // A second look would refuse a read whose room another thread's page has just taken.
    var foundRoom = new AtomicBoolean();
    return Tasks.runAfterWaiting(
        ready,
        lane,
        () -> {
          foundRoom.set(!origin.isBackedUp());
          return isLong && !foundRoom.get() && !origin.isGone();
        },
        () -> {
          if (!foundRoom.get()) {
            requireRoom(origin);
          }
          try (Snapshot snapshot = versions.explained(choice.open());
              var access =
                  versions.explained(() -> ReadRights.to(snapshot, origin.caller(), sources))) {
            // A notice is about the caller and not the snapshot, so it leaves as it is.
            origin.requireOwnWrites(snapshot.version(), options);
            return versions.explained(() -> body.apply(access, snapshot));
          }
        });
  }

  private static FairPool.Lane lane(Caller caller, int rows) {
    int mostRows = caller.principal().role() == Role.AUDITOR ? 1 : DEFAULT_ROWS;
    return rows > mostRows ? caller.account().auditors() : caller.account().readers();
  }

  private static FairPool.Lane archiveLane(ReplyChannel origin) {
    return origin.caller().account().archiveReaders();
  }

  private ReadPoint vouch(Snapshot snapshot) {
    return versions.vouch(snapshot.version());
  }
}
