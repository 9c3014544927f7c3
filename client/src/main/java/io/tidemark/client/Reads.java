package io.tidemark.client;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.GetReply;
import io.tidemark.wire.v1.GetRequest;
import io.tidemark.wire.v1.HistoryReply;
import io.tidemark.wire.v1.HistoryRequest;
import io.tidemark.wire.v1.IndexRequest;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.ScanRequest;
import io.tidemark.wire.v1.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Builds the requests that read, and decodes their replies. */
final class Reads {
  private final Dispatcher dispatcher;
  private final Supplier<Route> route;

  Reads(Dispatcher dispatcher, Supplier<Route> route) {
    this.dispatcher = dispatcher;
    this.route = route;
  }

  CompletableFuture<Read<Optional<Row>>> get(String table, Bytes key, View view) {
    return getAll(List.of(new TableKey(table, key)), view)
        .thenApply(read -> read.with(read.value().getFirst()));
  }

  CompletableFuture<Read<List<Optional<Row>>>> getAll(List<TableKey> wanted, View view) {
    List<TableKey> keys = List.copyOf(wanted);
    GetRequest.Builder get = GetRequest.newBuilder();
    keys.forEach(key -> get.addKeys(Wire.keyName(key.table(), key.key())));
    return dispatcher.submit(
        new ReadOperation<>(
            route.get(),
            get.build().getSerializedSize(),
            view,
            dispatcher.ownWrites(),
            options -> Request.newBuilder().setGet(get.setOptions(options)),
            reply -> rows(keys, reply.getGet())));
  }

  Rows scan(String table, KeyRange range, View view) {
    return new Rows(
        dispatcher,
        view,
        Limits.PACKED_PAGE_ROWS,
        (pageView, next, limit) -> {
          var rest = Wire.range(table, next == null ? range : new KeyRange(next, range.to()));
          ScanRequest.Builder scan =
              ScanRequest.newBuilder().setRange(rest).setLimit(limit).setPacked(true);
          return page(
              pageView,
              rest.getSerializedSize(),
              options -> Request.newBuilder().setScan(scan.setOptions(options)));
        });
  }

  Rows lookup(String table, String index, Bytes indexKey, View view) {
    return new Rows(
        dispatcher,
        view,
        Limits.PAGE_ROWS,
        (pageView, next, limit) -> {
          IndexRequest.Builder lookup =
              IndexRequest.newBuilder()
                  .setTable(table)
                  .setIndex(index)
                  .setIndexKey(Wire.bytes(indexKey))
                  .setFrom(Wire.bytes(next == null ? Bytes.EMPTY : next))
                  .setLimit(limit);
          return page(
              pageView,
              indexKey.length(),
              options -> Request.newBuilder().setIndex(lookup.setOptions(options)));
        });
  }

  List<Change> history(String table, Bytes key, TxId at, int limit) {
    HistoryRequest.Builder request =
        HistoryRequest.newBuilder().setKey(Wire.keyName(table, key)).setAt(Wire.version(at));
    List<Change> changes = new ArrayList<>();
    while (changes.size() < limit) {
      request.setLimit(Math.min(limit - changes.size(), Limits.PAGE_ROWS));
      HistoryReply page =
          dispatcher.call(
              new Query<>(
                  route.get(),
                  Request.newBuilder().setHistory(request),
                  (reply, _) -> reply.getHistory()));
      page.getChangesList().forEach(value -> changes.add(change(table, key, value)));
      if (!page.hasNext()) {
        break;
      }
      request.setAt(page.getNext());
    }
    return changes;
  }

  private CompletableFuture<Reply> page(
      View view, int bytes, Function<io.tidemark.wire.v1.ReadOptions, Request.Builder> request) {
    return dispatcher.submit(
        new ReadOperation<>(
            route.get(), bytes, view, dispatcher.ownWrites(), request, Function.identity()));
  }

  private static Read<List<Optional<Row>>> rows(List<TableKey> keys, GetReply reply) {
    if (reply.getValuesCount() != keys.size()) {
      throw TidemarkException.unavailable("the reply does not have one value for each key");
    }
    List<Optional<Row>> rows = new ArrayList<>(keys.size());
    for (Value value : reply.getValuesList()) {
      Bytes key = keys.get(rows.size()).key();
      rows.add(
          value.getFound()
              ? Optional.of(
                  new Row(key, Wire.bytes(value.getValue()), Wire.txId(value.getVersion())))
              : Optional.empty());
    }
    return Read.of(rows, reply.getPoint());
  }

  private static Change change(String table, Bytes key, Value value) {
    Bytes written = value.getFound() ? Wire.bytes(value.getValue()) : null;
    return new Change(Wire.txId(value.getVersion()), table, key, written);
  }
}
