package io.tidemark.store.txn.sequence;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Catalog;
import io.tidemark.store.Catalogs;
import io.tidemark.store.Declaration;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.StoredTable;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.Result;
import io.tidemark.store.txn.TransactionOptions;
import io.tidemark.store.txn.contention.Rerun;
import io.tidemark.store.txn.execute.Prepared;
import io.tidemark.store.txn.execute.Preparer;
import io.tidemark.store.txn.execute.WriteCodec;
import io.tidemark.store.txn.flat.FlatRun;
import io.tidemark.store.txn.flat.RunBytes;
import io.tidemark.store.window.WindowLimits;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;

/** A leader's store on one thread, with fake clocks, whose every step a test takes by hand. */
public final class Leader implements Sequencer.Output<Leader.Reply> {
  public static final Principal ADMIN = new Principal("root", Role.ADMIN);

  public record App(String name, List<Table> tables, List<Procedure<?>> procedures)
      implements Application {}

  public static final class Reply {
    final Request request;
    public Outcome outcome;

    Reply(Request request) {
      this.request = request;
    }

    public Outcome.Applied applied() {
      return (Outcome.Applied) outcome;
    }
  }

  final Store store;
  final Catalogs catalogs;
  final List<TxBatch> log = new ArrayList<>();
  final List<Reply> answered = new ArrayList<>();
  final List<Rerun<Reply>> reruns = new ArrayList<>();
  Sequencer<Reply> sequencer;
  boolean commitsByItself;
  boolean keepsDatesInOrder = true;
  long ledgerAheadMillis;
  long nanos;
  long millis = 1_800_000_000_000L;
  final Preparer preparer;
  private long term = 1;

  public Leader(WindowLimits limits, Application... applications) {
    this(limits, _ -> Catalog.of(List.of(applications)));
  }

  Leader(WindowLimits limits, Function<Store, Catalogs> catalogsOf) {
    this(new MemoryEngine(), limits, catalogsOf);
  }

  Leader(Engine engine, WindowLimits limits, Function<Store, Catalogs> catalogsOf) {
    store = new Store(engine, limits);
    catalogs = catalogsOf.apply(store);
    preparer =
        new Preparer(
            catalogs,
            TransactionOptions.DEFAULT.withClocks(() -> Instant.ofEpochMilli(millis), () -> nanos));
    sequencer = new Sequencer<>(store, term, this);
  }

  /** A leader whose indexes have numbered builds, as an activated application's have. */
  static Leader withDeclared(WindowLimits limits, Application application) {
    var catalog = new Catalog.Builder();
    catalog.serve(application, table -> new StoredTable(table, declaration(table)));
    var leader = new Leader(limits, _ -> catalog.build());
    for (Table table : application.tables()) {
      Bytes row = declaration(table).encode();
      leader.execute(
          new Operation.Inline(tx -> tx.put(Declaration.TABLE, Bytes.utf8(table.name()), row)));
    }
    leader.store.commit(leader.store.head());
    leader.answered.clear();
    return leader;
  }

  private static Declaration declaration(Table table) {
    var builds = new TreeMap<String, String>();
    table.indexes().forEach(index -> builds.put(index.name(), Declaration.build(index.name(), 1)));
    return new Declaration(table.layout(), builds);
  }

  static Operation call(String procedure, Object arguments) {
    return new Operation.Call(procedure, Json.write(arguments));
  }

  Prepared<Reply> prepare(Request request) {
    try (Snapshot snapshot = store.snapshot()) {
      return preparer.prepare(snapshot, request, new Reply(request));
    }
  }

  /** Runs the request as a follower at this version would, and returns what it would send. */
  Request ship(Request request) {
    return ship(preparer, request);
  }

  Request ship(Preparer follower, Request request) {
    try (Snapshot snapshot = store.snapshot()) {
      var out = new ByteWriter(16);
      return follower.propose(snapshot, request, follower.newReadTimer(), out).result() != null
          ? WriteCodec.get(new ByteReader(out.toArray()))
          : request;
    }
  }

  /** Gives the sequencer one proposal of runs from {@link #ship}, and does not flush. */
  List<Reply> receive(List<Request> shipped) {
    return receive(shipped, millis);
  }

  /** The same for a proposal that has waited here since an earlier time. */
  List<Reply> receive(List<Request> shipped, long arrivedMillis) {
    var flat = new ByteWriter(16);
    shipped.forEach(run -> WriteCodec.putRequest(run, flat));
    return receive(shipped, flat, arrivedMillis);
  }

  /** The same, with the bytes that are to stand for the runs. */
  List<Reply> receive(List<Request> shipped, ByteWriter flat, long arrivedMillis) {
    List<Reply> replies = shipped.stream().map(Reply::new).toList();
    byte[] proposal = flat.toArray();
    sequencer.submitAll(
        new ProposedWrites<>(proposal, replies.size(), arrivedMillis, new Follower(replies)),
        preparer);
    if (!Arrays.equals(proposal, flat.toArray())) {
      throw new AssertionError("the sequencer changed a proposal's bytes");
    }
    return replies;
  }

  Prepared<Reply> prepare(Operation operation) {
    return prepare(Request.of(ADMIN, operation));
  }

  Reply submit(Prepared<Reply> prepared) {
    sequencer.submit(prepared);
    sequencer.flush(nanos);
    return prepared.token();
  }

  public Reply execute(Request request) {
    Reply reply =
        request.operation() instanceof Operation.Shipped
            ? receive(List.of(request)).getFirst()
            : submit(prepare(request));
    finishReruns();
    return reply;
  }

  Reply execute(Operation operation) {
    return execute(Request.of(ADMIN, operation));
  }

  void finishReruns() {
    flushAll();
    while (!reruns.isEmpty()) {
      Rerun<Reply> rerun = reruns.removeFirst();
      rerun.run();
      sequencer.resume(rerun);
      flushAll();
    }
  }

  private void flushAll() {
    do {
      sequencer.flush(nanos);
    } while (sequencer.hasWork());
  }

  /** Applies the empty entry with which a real leader begins, before it takes any proposal. */
  void beginTerm() {
    store.apply(TxBatch.empty(new TxId(term, store.head().seqno() + 1)));
  }

  /** Loses leadership, undoes all above the position, and leads again. */
  void newTerm(TxId position) {
    sequencer.close();
    for (Rerun<Reply> rerun : reruns) {
      rerun.run();
      sequencer.resume(rerun);
    }
    reruns.clear();
    store.rollbackTo(position);
    log.removeIf(batch -> batch.firstSeqno() > position.seqno());
    sequencer = new Sequencer<>(store, ++term, this);
  }

  Bytes get(Table table, Bytes key) {
    try (Snapshot snapshot = store.snapshot()) {
      return snapshot.get(table, key);
    }
  }

  @Override
  public void append(TxBatch batch) {
    log.add(batch);
  }

  @Override
  public void outcome(Reply reply, Outcome outcome) {
    if (reply.outcome != null) {
      throw new AssertionError("two outcomes for " + reply.request);
    }
    if (outcome instanceof Outcome.Applied applied
        && applied.id().seqno() > store.drained().seqno()
        && applied.id().seqno() > log.getLast().lastSeqno()) {
      throw new AssertionError(applied + " came before its batch");
    }
    reply.outcome = outcome;
    answered.add(reply);
  }

  @Override
  public boolean commitsByItself() {
    return commitsByItself;
  }

  @Override
  public boolean keepsDatesInOrder() {
    return keepsDatesInOrder;
  }

  @Override
  public long dateAfter(long latestMillis, long wallMillis) {
    return wallMillis + ledgerAheadMillis;
  }

  @Override
  public void rerun(Rerun<Reply> rerun) {
    reruns.add(rerun);
  }

  /** Turns what the sequencer says of a proposal into the outcomes of its writes. */
  private final class Follower implements ProposedWrites.Sender<Reply> {
    private final List<Reply> replies;

    Follower(List<Reply> replies) {
      this.replies = replies;
    }

    @Override
    public void passed(int index, int count, long firstSeqno) {
      for (int i = 0; i < count; i++) {
        Reply reply = replies.get(index + i);
        var run =
            new FlatRun()
                .open(new RunBytes(((Operation.Shipped) reply.request.operation()).run().array()));
        Result proposed = Result.of(run.verdict(), Bytes.wrap(run.body().toArray()));
        outcome(reply, new Outcome.Applied(new TxId(term, firstSeqno + i), proposed, false));
      }
    }

    @Override
    public void unrun(int index, Request request) {
      throw new AssertionError("a run was taken for " + request);
    }

    @Override
    public void returned(int index, ProposedWrites.Setback why) {
      outcome(replies.get(index), Preparer.RUN_IT_HERE);
    }

    @Override
    public Reply token(int index, Principal caller, Result proposed) {
      return replies.get(index);
    }
  }
}
