package io.tidemark.lab.history.probe;

import com.google.protobuf.ByteString;
import io.tidemark.api.Json;
import io.tidemark.api.TxId;
import io.tidemark.lab.history.Event;
import io.tidemark.lab.history.Event.Cell;
import io.tidemark.lab.history.Request;
import io.tidemark.ledger.Hold;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.Open;
import io.tidemark.ledger.Release;
import io.tidemark.ledger.Tables;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Add;
import io.tidemark.wire.v1.Call;
import io.tidemark.wire.v1.Commit;
import io.tidemark.wire.v1.FeedRequest;
import io.tidemark.wire.v1.GetReply;
import io.tidemark.wire.v1.GetRequest;
import io.tidemark.wire.v1.IndexRequest;
import io.tidemark.wire.v1.KeyName;
import io.tidemark.wire.v1.KeyRange;
import io.tidemark.wire.v1.KeyRead;
import io.tidemark.wire.v1.Mutation;
import io.tidemark.wire.v1.Page;
import io.tidemark.wire.v1.ReadOptions;
import io.tidemark.wire.v1.Row;
import io.tidemark.wire.v1.ScanRequest;
import io.tidemark.wire.v1.Value;
import io.tidemark.wire.v1.View;
import io.tidemark.wire.v1.WriteRequest;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Turns the probes' requests into messages under one member's keys, and replies back into rows. */
record Encoding(String member) {
  static final List<String> REGISTERS = IntStream.range(0, 10).mapToObj(i -> "r" + i).toList();

  private static final List<String> KEYS =
      Stream.concat(Stream.of(Request.COUNTER), REGISTERS.stream()).toList();
  private static final String TABLE = "probe";

  /** Reserved for testing by ISO 4217, so these units never mix with real money. */
  private static final String CURRENCY = "XTS";

  /** Opens the two accounts between which holds are placed. Only an administrator may send it. */
  WriteRequest openAccounts() {
    var accounts =
        List.of(
            new Open.NewAccount(own("payer"), CURRENCY, Request.FUNDS, null),
            new Open.NewAccount(own("payee"), CURRENCY, 0, null));
    return WriteRequest.newBuilder().setCall(call(Ledger.OPEN, new Open(accounts))).build();
  }

  WriteRequest.Builder write(Request request) {
    var write = WriteRequest.newBuilder().setRequestId(ByteString.copyFromUtf8(request.name()));
    return switch (request) {
      case Request.Edit edit -> write.setCommit(commit(edit));
      case Request.Hold(String name) ->
          write.setCall(
              call(
                  Ledger.HOLD,
                  new Hold(own(name), own("payer"), own("payee"), 1, CURRENCY, null, name)));
      case Request.Release release ->
          write.setCall(call(Ledger.RELEASE, new Release(own(release.hold()))));
    };
  }

  GetRequest get(Event.Question question) {
    var get = GetRequest.newBuilder().setOptions(options(question));
    KEYS.forEach(name -> get.addKeys(KeyName.newBuilder().setTable(TABLE).setKey(key(name))));
    return get.build();
  }

  ScanRequest scan(Event.Question question) {
    return ScanRequest.newBuilder().setOptions(options(question)).setRange(range("", "~")).build();
  }

  IndexRequest index(Event.Question question) {
    return IndexRequest.newBuilder()
        .setOptions(options(question))
        .setTable(Tables.HOLDS.name())
        .setIndex(Tables.HOLDS_BY_PAYEE.name())
        .setIndexKey(key(""))
        .build();
  }

  FeedRequest feed(TxId after) {
    return FeedRequest.newBuilder().setAfter(Wire.version(after)).addTables(TABLE).build();
  }

  Map<String, Cell> rows(GetReply reply) {
    var rows = new TreeMap<String, Cell>();
    for (int i = 0; i < KEYS.size(); i++) {
      Value value = reply.getValues(i);
      if (value.getFound()) {
        rows.put(
            KEYS.get(i),
            new Cell(text(KEYS.get(i), value.getValue()), Wire.txId(value.getVersion())));
      }
    }
    return rows;
  }

  Map<String, Cell> rows(Page page, Event.Scope scope) {
    var rows = new TreeMap<String, Cell>();
    for (Row row : page.getRowsList()) {
      String name = row.getKey().toStringUtf8().substring(own("").length()).intern();
      String value =
          scope == Event.Scope.REGISTERS
              ? text(name, row.getValue())
              : String.valueOf(
                  Hold.decode(Wire.bytes(row.getKey()), Wire.bytes(row.getValue())).message());
      rows.put(name, new Cell(value, Wire.txId(row.getVersion())));
    }
    return rows;
  }

  private Commit.Builder commit(Request.Edit edit) {
    var commit = Commit.newBuilder();
    new TreeMap<>(edit.read())
        .forEach(
            (name, version) -> {
              var read = KeyRead.newBuilder().setTable(TABLE).setKey(key(name));
              if (!version.equals(TxId.ZERO)) {
                commit.addReads(read.setVersion(Wire.version(version)));
              } else if (!edit.asRange()) {
                commit.addReads(read);
              }
            });
    if (edit.asRange()) {
      commit.addRanges(
          range(
              Collections.min(edit.read().keySet()), Collections.max(edit.read().keySet()) + "~"));
    }
    edit.puts().stream()
        .sorted()
        .forEach(
            name ->
                commit.addMutations(mutation(name).setPut(ByteString.copyFromUtf8(edit.name()))));
    edit.deletes().stream()
        .sorted()
        .forEach(name -> commit.addMutations(mutation(name).setDelete(true)));
    return commit.addMutations(mutation(Request.COUNTER).setAdd(Add.newBuilder().setDelta(1)));
  }

  private static ReadOptions.Builder options(Event.Question question) {
    var options = ReadOptions.newBuilder().setView(View.valueOf("VIEW_" + question.view().name()));
    if (question.at() != null) {
      options.setAt(Wire.version(question.at()));
    }
    if (question.after() != null) {
      options.setAfter(Wire.version(question.after()));
    }
    return options;
  }

  private static Call.Builder call(String procedure, Object arguments) {
    return Call.newBuilder()
        .setProcedure(procedure)
        .setArguments(Wire.bytes(Json.write(arguments)));
  }

  private static String text(String name, ByteString value) {
    return name.equals(Request.COUNTER)
        ? Long.toString(Wire.bytes(value).asLong())
        : value.toStringUtf8().intern();
  }

  private Mutation.Builder mutation(String name) {
    return Mutation.newBuilder().setTable(TABLE).setKey(key(name));
  }

  private KeyRange.Builder range(String from, String to) {
    return KeyRange.newBuilder().setTable(TABLE).setFrom(key(from)).setTo(key(to));
  }

  private ByteString key(String name) {
    return ByteString.copyFromUtf8(own(name));
  }

  private String own(String name) {
    return member + "/" + name;
  }
}
