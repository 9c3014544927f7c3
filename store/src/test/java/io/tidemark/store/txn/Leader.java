package io.tidemark.store.txn;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Catalog;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.data.Batch;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.window.WindowLimits;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** A leader's store on one thread, with fake clocks, whose every step a test takes by hand. */
final class Leader implements Sequencer.Output<Leader.Reply> {
  static final Principal ADMIN = new Principal("root", Role.ADMIN);

  record App(String name, List<Table> tables, List<Procedure<?>> procedures)
      implements Application {}

  static final class Reply {
    final Request request;
    Outcome outcome;

    Reply(Request request) {
      this.request = request;
    }

    Outcome.Applied applied() {
      return (Outcome.Applied) outcome;
    }
  }

  final Store store;
  final List<Batch> log = new ArrayList<>();
  final List<Reply> answered = new ArrayList<>();
  final List<Rerun<Reply>> reruns = new ArrayList<>();
  Sequencer<Reply> sequencer;
  long nanos;
  long millis = 1_800_000_000_000L;
  private final Preparer preparer;
  private long term = 1;

  Leader(WindowLimits limits, Application... applications) {
    store = new Store(new MemoryEngine(), limits);
    preparer =
        new Preparer(
            Catalog.of(List.of(applications)),
            TransactionOptions.DEFAULT.withClocks(() -> Instant.ofEpochMilli(millis), () -> nanos));
    sequencer = new Sequencer<>(store, term, this);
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
    try (Snapshot snapshot = store.snapshot()) {
      byte[] run = preparer.ship(snapshot, request);
      return run == null
          ? request
          : Request.of(request.caller(), new Operation.Shipped(Bytes.wrap(run)));
    }
  }

  Prepared<Reply> prepare(Operation operation) {
    return prepare(Request.of(ADMIN, operation));
  }

  Reply submit(Prepared<Reply> prepared) {
    sequencer.submit(prepared);
    sequencer.flush(nanos);
    return prepared.token();
  }

  Reply execute(Request request) {
    Reply reply = submit(prepare(request));
    finishReruns();
    return reply;
  }

  Reply execute(Operation operation) {
    return execute(Request.of(ADMIN, operation));
  }

  void finishReruns() {
    sequencer.flush(nanos);
    while (!reruns.isEmpty()) {
      Rerun<Reply> rerun = reruns.removeFirst();
      rerun.run();
      sequencer.resume(rerun);
      sequencer.flush(nanos);
    }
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
  public void append(Batch batch) {
    log.add(batch);
  }

  @Override
  public void outcome(Reply reply, Outcome outcome) {
    if (reply.outcome != null) {
      throw new AssertionError("two outcomes for " + reply.request);
    }
    if (outcome instanceof Outcome.Applied applied
        && applied.id().seqno() > log.getLast().lastSeqno()) {
      throw new AssertionError(applied + " came before its batch");
    }
    reply.outcome = outcome;
    answered.add(reply);
  }

  @Override
  public void rerun(Rerun<Reply> rerun) {
    reruns.add(rerun);
  }
}
