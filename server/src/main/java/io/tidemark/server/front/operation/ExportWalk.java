package io.tidemark.server.front.operation;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.Table;
import io.tidemark.server.front.request.ReplyChannel;
import io.tidemark.server.front.request.Source;
import io.tidemark.server.provenance.RowChain;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ExportedRows;
import io.tidemark.wire.v1.FeedPage;
import io.tidemark.wire.v1.FeedRequest;
import io.tidemark.wire.v1.FeedTransaction;
import io.tidemark.wire.v1.Page;
import io.tidemark.wire.v1.ReadOptions;
import io.tidemark.wire.v1.ScanRequest;
import io.tidemark.wire.v1.TablesReply;
import io.tidemark.wire.v1.TablesRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Reads and hashes for one request what an export must hold, in the order of its files: of each
 * table the rows that were put, then the archived ones, then each stretch of the other appended
 * ones.
 */
final class ExportWalk {
  private static final long STEP_NANOS = Duration.ofSeconds(1).toNanos();

  /** The sequence numbers in a stretch, which the format of an export fixes. */
  private static final long STRETCH = 1 << 22;

  /** What is read next. */
  enum Part {
    TABLE,
    PLAIN,
    PUT,
    ARCHIVED,
    KEPT,
    END
  }

  /**
   * Where to go on.
   *
   * @param fed the transaction up to which the archive is read
   * @param stretch the sequence number after which the stretch begins, and the archived rows end
   */
  record Place(String table, Part part, Bytes key, TxId fed, long stretch) {
    Place in(Part next, long nextStretch) {
      return new Place(table, next, Bytes.EMPTY, fed, nextStretch);
    }
  }

  /** All that the next request needs. */
  record Progress(TxId at, TxId after, TxId through, Place place, RowChain chain) {
    static Progress start(ExportedRows scope) {
      TxId at = Wire.txId(scope.getAt());
      TxId after = Wire.txId(scope.getRecordAfter());
      TxId through = Wire.txId(scope.getRecordThrough());
      if (after.seqno() > through.seqno() || through.seqno() > at.seqno()) {
        throw TidemarkException.badRequest("the IDs of the export are out of order");
      }
      var first = new Place("", Part.TABLE, Bytes.EMPTY, after, 0);
      return new Progress(at, after, through, first, RowChain.of(at, after, through));
    }
  }

  /** The reads that the caller could make itself. */
  record Readers(
      Function<TablesRequest, CompletableFuture<TablesReply>> tables,
      Function<ScanRequest, CompletableFuture<Page>> scan,
      Function<FeedRequest, Source<FeedPage>> feed) {}

  private final ReplyChannel origin;
  private final Readers readers;
  private final Progress start;
  private final long startNanos = System.nanoTime();
  private TablesReply listed = TablesReply.newBuilder().setNext("").build();
  private Place place;
  private RowChain chain;

  ExportWalk(ReplyChannel origin, Readers readers, Progress start) {
    this.origin = origin;
    this.readers = readers;
    this.start = start;
    place = start.place;
    chain = start.chain;
  }

  /** Reads for about a second, or to the end. */
  CompletableFuture<Progress> step() {
    var reached = new CompletableFuture<Progress>();
    goOn(reached);
    return reached;
  }

  private void goOn(CompletableFuture<Progress> reached) {
    var _ =
        Tasks.now()
            .thenComposeAsync(_ -> readPage(), origin.mailbox()::post)
            .whenComplete(
                (_, thrown) -> {
                  if (thrown != null) {
                    reached.completeExceptionally(thrown);
                  } else if (place.part == Part.END
                      || System.nanoTime() - startNanos > STEP_NANOS) {
                    reached.complete(
                        new Progress(start.at, start.after, start.through, place, chain));
                  } else {
                    goOn(reached);
                  }
                });
  }

  private CompletableFuture<?> readPage() {
    return switch (place.part) {
      case TABLE -> nextTable();
      case PLAIN -> scan(ScanRequest.newBuilder(), _ -> place.in(Part.TABLE, 0));
      case PUT ->
          scan(
              ScanRequest.newBuilder().setSkipArchived(true).setAppendedThrough(0),
              last ->
                  place.in(
                      Part.ARCHIVED,
                      Math.clamp(
                          last.getArchivedThrough().getSeqno(),
                          start.after.seqno(),
                          start.through.seqno())));
      case ARCHIVED ->
          place.fed.seqno() < place.stretch ? feed() : moveTo(place.in(Part.KEPT, place.stretch));
      case KEPT -> {
        long end = Math.min(start.through.seqno(), place.stretch + STRETCH);
        yield place.stretch < end
            ? scan(
                ScanRequest.newBuilder().setAppendedAfter(place.stretch).setAppendedThrough(end),
                _ -> place.in(Part.KEPT, end))
            : moveTo(place.in(Part.TABLE, 0));
      }
      case END -> Tasks.now();
    };
  }

  private CompletableFuture<?> nextTable() {
    String name =
        listed.getTablesList().stream()
            .filter(each -> each.compareTo(place.table) > 0)
            .findFirst()
            .orElse(null);
    if (name == null) {
      var request = TablesRequest.newBuilder().setAt(Wire.version(start.at)).setNext(place.table);
      return listed.hasNext()
          ? readers.tables.apply(request.build()).thenAccept(page -> listed = page)
          : moveTo(place.in(Part.END, 0));
    }
    boolean isRecord =
        listed.getDeclaredList().stream()
            .anyMatch(
                each ->
                    each.getName().equals(name)
                        && each.getLayout().equals(Table.Layout.RECORD.name()));
    chain = chain.withTable(name);
    return moveTo(new Place(name, isRecord ? Part.PUT : Part.PLAIN, Bytes.EMPTY, start.after, 0));
  }

  private CompletableFuture<?> scan(ScanRequest.Builder request, Function<Page, Place> afterLast) {
    request
        .setOptions(ReadOptions.newBuilder().setAt(Wire.version(start.at)))
        .setRange(Wire.range(place.table, new KeyRange(place.key, null)))
        .setLimit(Limits.PAGE_ROWS);
    return take(
        readers.scan.apply(request.build()),
        page -> {
          Stream<Row> rows = page.getRowsList().stream().map(Wire::row);
          add(place.part == Part.PUT ? within(start.through.seqno(), rows) : rows);
          place =
              page.hasNext()
                  ? new Place(
                      place.table, place.part, Wire.bytes(page.getNext()), place.fed, place.stretch)
                  : afterLast.apply(page);
        });
  }

  private CompletableFuture<?> feed() {
    var request = FeedRequest.newBuilder().setAppendsOnly(true).addTables(place.table);
    Source<FeedPage> feed = readers.feed.apply(request.setAfter(Wire.version(place.fed)).build());
    return take(
        nextThatMoves(feed).whenComplete((_, _) -> feed.close()),
        page -> {
          add(
              within(
                  place.stretch,
                  page.getTransactionsList().stream().flatMap(ExportWalk::appendedBy)));
          place =
              new Place(
                  place.table, place.part, place.key, Wire.txId(page.getThrough()), place.stretch);
        });
  }

  private CompletableFuture<FeedPage> nextThatMoves(Source<FeedPage> feed) {
    return feed.next()
        .thenApply(
            page ->
                page.filter(_ -> !origin.isGone())
                    .orElseThrow(() -> TidemarkException.unavailable("the feed has ended")))
        .thenCompose(
            page ->
                page.getThrough().getSeqno() > place.fed.seqno()
                    ? CompletableFuture.completedFuture(page)
                    : nextThatMoves(feed));
  }

  private static Stream<Row> appendedBy(FeedTransaction transaction) {
    TxId id = Wire.txId(transaction.getTxid());
    return transaction.getChangesList().stream()
        .filter(change -> !change.getDeleted())
        .map(change -> new Row(Wire.bytes(change.getKey()), Wire.bytes(change.getValue()), id))
        .filter(row -> RecordKey.isStamped(row.key()) && RecordKey.seqno(row.key()) == id.seqno());
  }

  private Stream<Row> within(long through, Stream<Row> rows) {
    return rows.filter(
        row -> row.version().seqno() > start.after.seqno() && row.version().seqno() <= through);
  }

  private void add(Stream<Row> rows) {
    rows.forEachOrdered(row -> chain = chain.withRow(place.table, row));
  }

  private CompletableFuture<?> moveTo(Place next) {
    place = next;
    return Tasks.now();
  }

  /** Hashes on a thread for long reads. */
  private <P> CompletableFuture<?> take(CompletableFuture<P> page, Consumer<P> taker) {
    return Tasks.run(
        page,
        origin.caller().account().auditors(),
        () -> {
          taker.accept(page.join());
          return true;
        });
  }
}
