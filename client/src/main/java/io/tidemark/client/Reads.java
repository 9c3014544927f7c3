package io.tidemark.client;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.api.Order;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Table;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Call;
import io.tidemark.wire.v1.DeclaredTable;
import io.tidemark.wire.v1.GetReply;
import io.tidemark.wire.v1.GetRequest;
import io.tidemark.wire.v1.HistoryReply;
import io.tidemark.wire.v1.HistoryRequest;
import io.tidemark.wire.v1.IndexRequest;
import io.tidemark.wire.v1.QueryRequest;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.ScanRequest;
import io.tidemark.wire.v1.TablesReply;
import io.tidemark.wire.v1.TablesRequest;
import io.tidemark.wire.v1.Value;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Builds the requests that read, and decodes their replies. */
final class Reads {
  private final Dispatcher dispatcher;
  private final Supplier<Route> route;
  private final Supplier<Duration> timeout;

  Reads(Dispatcher dispatcher, Supplier<Route> route) {
    this(dispatcher, route, dispatcher::timeout);
  }

  Reads(Dispatcher dispatcher, Supplier<Route> route, Supplier<Duration> timeout) {
    this.timeout = timeout;
    this.dispatcher = dispatcher;
    this.route = route;
  }

  /** The same reads, for one call: together they take no longer than what is left. */
  Reads within(Supplier<Duration> left) {
    return new Reads(dispatcher, route, left);
  }

  TxId version(View view) {
    return dispatcher.await(getAll(List.of(), view)).asOf();
  }

  CompletableFuture<Read<Optional<Row>>> get(String table, Bytes key, View view) {
    return get(List.of(new TableKey(table, key)), view, read -> read.with(read.value().get(0)));
  }

  CompletableFuture<Read<List<Optional<Row>>>> getAll(List<TableKey> wanted, View view) {
    return get(wanted, view, Function.identity());
  }

  private <T> CompletableFuture<T> get(
      List<TableKey> wanted, View view, Function<Read<List<Optional<Row>>>, T> result) {
    List<TableKey> keys = List.copyOf(wanted);
    GetRequest.Builder get = GetRequest.newBuilder();
    keys.forEach(key -> get.addKeys(Wire.keyName(key.table(), key.key())));
    return read(
        view,
        get.build().getSerializedSize(),
        options -> Request.newBuilder().setGet(get.setOptions(options)),
        reply -> result.apply(rows(keys, reply.getGet())));
  }

  CompletableFuture<Answer> query(String query, Bytes arguments, View view) {
    QueryRequest.Builder request =
        QueryRequest.newBuilder()
            .setCall(Call.newBuilder().setProcedure(query).setArguments(Wire.bytes(arguments)));
    return read(
        view,
        arguments.length(),
        options -> Request.newBuilder().setQuery(request.setOptions(options)),
        reply -> Answer.of(reply.getQuery()));
  }

  Rows scan(String table, KeyRange range, Order order, View view) {
    return scan(
        table, range, view, ScanRequest.newBuilder().setReverse(order == Order.REVERSE).build());
  }

  /** Takes the direction, and what applies only to record tables, from {@code extra}. */
  Rows scan(String table, KeyRange range, View view, ScanRequest extra) {
    return new Rows(
        dispatcher,
        view,
        Limits.PACKED_PAGE_ROWS,
        (pageView, next, limit) -> {
          var rest =
              Wire.range(table, next == null ? range : rest(range, next, extra.getReverse()));
          ScanRequest.Builder scan =
              extra.toBuilder().setRange(rest).setLimit(limit).setPacked(true).setPipelined(true);
          return page(
              pageView,
              rest.getSerializedSize(),
              options -> Request.newBuilder().setScan(scan.setOptions(options)));
        });
  }

  private static KeyRange rest(KeyRange range, Bytes next, boolean reverse) {
    return reverse ? range.before(next) : new KeyRange(next, range.to());
  }

  Rows scanIndex(String table, String index, KeyRange indexKeys, Order order, View view) {
    return new Rows(
        dispatcher,
        view,
        Limits.PAGE_ROWS,
        (pageView, next, limit) -> {
          IndexRequest.Builder lookup =
              IndexRequest.newBuilder()
                  .setTable(table)
                  .setIndex(index)
                  .setRange(Wire.indexKeys(indexKeys))
                  .setReverse(order == Order.REVERSE)
                  .setFrom(Wire.bytes(next == null ? Bytes.EMPTY : next))
                  .setLimit(limit);
          return page(
              pageView,
              lookup.getRange().getSerializedSize(),
              options -> Request.newBuilder().setIndex(lookup.setOptions(options)));
        });
  }

  List<TableInfo> tables(TxId at) {
    TablesRequest.Builder request = TablesRequest.newBuilder().setAt(Wire.version(at));
    Map<String, TableInfo> tables = new TreeMap<>();
    do {
      TablesReply page = ask(Request.newBuilder().setTables(request)).getTables();
      for (String name : page.getTablesList()) {
        tables.put(name, new TableInfo(name, true, Table.Layout.LARGE, List.of()));
      }
      for (DeclaredTable table : page.getDeclaredList()) {
        var layout = Table.Layout.valueOf(table.getLayout());
        List<String> indexes = List.copyOf(table.getIndexesList());
        tables.put(table.getName(), new TableInfo(table.getName(), false, layout, indexes));
      }
      request.setNext(page.getNext());
    } while (!request.getNext().isEmpty());
    return List.copyOf(tables.values());
  }

  List<Change> history(String table, Bytes key, TxId at, int limit) {
    HistoryRequest.Builder request =
        HistoryRequest.newBuilder().setKey(Wire.keyName(table, key)).setAt(Wire.version(at));
    List<Change> changes = new ArrayList<>();
    while (changes.size() < limit) {
      request.setLimit(Math.min(limit - changes.size(), Limits.PAGE_ROWS));
      HistoryReply page = ask(Request.newBuilder().setHistory(request)).getHistory();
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
    return read(view, bytes, request, Function.identity());
  }

  /** The future is the operation's own and not one derived from it, so that giving it up shows. */
  private <T> CompletableFuture<T> read(
      View view,
      int bytes,
      Function<io.tidemark.wire.v1.ReadOptions, Request.Builder> request,
      Function<Reply, T> result) {
    return dispatcher.submit(
        new ReadOperation<>(route.get(), bytes, view.options(), dispatcher, request, result),
        timeout.get());
  }

  private Reply ask(Request.Builder request) {
    return dispatcher.await(askAsync(request));
  }

  CompletableFuture<Reply> askAsync(Request.Builder request) {
    return dispatcher.submit(
        new Query<>(route.get(), request, (reply, from) -> reply), timeout.get());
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
