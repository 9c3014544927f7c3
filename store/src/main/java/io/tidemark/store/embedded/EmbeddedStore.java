package io.tidemark.store.embedded;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Json;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Decline;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.app.Census;
import io.tidemark.store.app.DeployedCatalogs;
import io.tidemark.store.app.Deployment;
import io.tidemark.store.app.Upgrades;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.engine.rocks.RocksEngine;
import io.tidemark.store.os.StackRoom;
import io.tidemark.store.period.PeriodKeeper;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.Result;
import io.tidemark.store.txn.TransactionOptions;
import io.tidemark.store.txn.execute.Prepared;
import io.tidemark.store.txn.execute.Preparer;
import io.tidemark.store.txn.request.FinishUpgrade;
import io.tidemark.store.window.WindowLimits;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A store inside this process. Thread-safe, and its transactions are serializable.
 *
 * <p>As in a cluster, a transaction is first <em>pending</em>: readers see it, and {@link
 * #rollback} or a crash undoes it. {@link #commit} makes all that is pending durable, and so does
 * {@link #close}.
 *
 * {@snippet :
 * Table stock = Table.of("stock", Table.Layout.SMALL);
 * try (EmbeddedStore store = EmbeddedStore.open(Path.of("data"), stock)) {
 *   store.update(tx -> tx.add(stock, Bytes.utf8("apples"), 12, Bound.NONE));
 *   store.commit();
 * }
 * }
 */
public final class EmbeddedStore implements AutoCloseable {
  /** Who {@link #update} and {@link #compute} run as. */
  public static final Principal OWNER = new Principal("embedded", Role.ADMIN);

  private final Engine engine;
  private final @Nullable StoreFolder folder;
  private final @Nullable Ticker ticker;
  private final @Nullable Resumption resumption;
  private final DeployedCatalogs catalogs;
  private final Store store;
  private final Preparer preparer;
  private final PeriodKeeper periods;
  private final InstantSource clock;

  /** Held by the store's writer. */
  private final Object writerLock = new Object();

  /** Held by whoever drains, and taken before the writer's lock. */
  private final Object drainLock = new Object();

  private final Integrity integrity = new Integrity();

  private volatile LocalWriter writer;
  private volatile boolean closed;

  /** The store's own watermark moves before a commit reaches the disk, and this one after. */
  private volatile TxId durable;

  /** Guarded by the drain's lock. */
  private boolean isCommitInDoubt;

  private record Tables(String name, List<Table> tables, List<Procedure<?>> procedures)
      implements Application {}

  private EmbeddedStore(
      Engine engine,
      @Nullable StoreFolder folder,
      @Nullable Ticker ticker,
      OwnCode code,
      TransactionOptions options) {
    this.engine = engine;
    this.ticker = ticker;
    this.folder = folder;
    this.resumption =
        folder != null && engine instanceof RocksEngine rocks
            ? new Resumption(rocks, folder)
            : null;
    this.durable = engine.position();
    this.clock = options.wallClock();
    this.store = new Store(engine, WindowLimits.defaults());
    this.catalogs = new DeployedCatalogs(store, List.of(), code);
    this.preparer =
        new Preparer(catalogs, options.withHistory((id, at) -> !Terms.isUndone(id, at)));
    this.periods = new PeriodKeeper(options.requestRetention(), options.requestRetention());
    this.writer = new LocalWriter(store, store.head().term() + 1, writerLock, integrity);
  }

  /** Opens or creates a store in a folder, with these tables. */
  public static EmbeddedStore open(Path folder, Table... tables) {
    return open(folder, EngineOptions.DEFAULT, new Tables("embedded", List.of(tables), List.of()));
  }

  /** Opens or creates a store in a folder, with the tables and procedures of applications. */
  public static EmbeddedStore open(
      Path folder, EngineOptions options, Application... applications) {
    return open(folder, options, InstantSource.system(), applications);
  }

  /** Likewise, with the clock that {@link Transaction#now} and the ages of request IDs go by. */
  public static EmbeddedStore open(
      Path folder, EngineOptions options, InstantSource clock, Application... applications) {
    StackRoom.RUN.require();
    OwnCode code = OwnCode.of(List.of(applications));
    StoreFolder files = StoreFolder.open(folder);
    var ticker = new Ticker();
    try {
      return start(
          RocksEngine.open(files.state(), options, InstantSource.system()),
          files,
          ticker,
          code,
          TransactionOptions.DEFAULT
              .withClocks(clock, ticker)
              .withRequestRetention(options.requestRetention()));
    } catch (RuntimeException e) {
      ticker.close();
      files.close();
      throw e;
    }
  }

  /** A store for tests of procedures. It keeps every version on the heap until it is dropped. */
  public static EmbeddedStore inMemory(Application... applications) {
    return inMemory(InstantSource.system(), applications);
  }

  /** Likewise, with the clock that {@link Transaction#now} and the ages of request IDs go by. */
  public static EmbeddedStore inMemory(InstantSource clock, Application... applications) {
    StackRoom.RUN.require();
    // It need not be closed, so it has no thread to tell a pause by.
    var options = TransactionOptions.DEFAULT.withClocks(clock, System::nanoTime);
    return start(new MemoryEngine(), OwnCode.of(List.of(applications)), options);
  }

  static EmbeddedStore start(Engine engine, OwnCode code, TransactionOptions options) {
    return start(engine, null, null, code, options);
  }

  private static EmbeddedStore start(
      Engine engine,
      @Nullable StoreFolder folder,
      @Nullable Ticker ticker,
      OwnCode code,
      TransactionOptions options) {
    try {
      EmbeddedStore store = new EmbeddedStore(engine, folder, ticker, code, options);
      engine.holdHistory(() -> store.durable.seqno());
      store.beginTerm();
      store.activate(code);
      store.commit();
      return store;
    } catch (RuntimeException e) {
      engine.close();
      throw e;
    }
  }

  /** Upgrades to the code that the store is opened with, as a cluster of one node would. */
  private void activate(OwnCode code) {
    var upgrades = new Upgrades(catalogs, true);
    var census = new Census(Map.of(OwnCode.NAME, code.holdings()), true, true);
    Deployment before = catalogs.deployments().get(OwnCode.NAME);
    if (before != null && before.refused() != null) {
      update(tx -> Upgrades.want(tx, code.version()));
    }
    while (true) {
      Operation step;
      try (Snapshot head = head()) {
        step = upgrades.nextStep(head, census);
      }
      if (step == null) {
        break;
      }
      execute(Request.of(OWNER, step));
      if (store.usage().fraction() > 0.25) {
        commit();
      }
    }
    Deployment after = catalogs.deployments().get(OwnCode.NAME);
    if (after != null && after.refused() != null) {
      throw TidemarkException.badRequest(after.refused().reason());
    }
  }

  /** The key's value at the head, or null if it is absent. */
  public @Nullable Bytes get(Table table, Bytes key) {
    return this.<@Nullable Bytes>readHead(
        head -> head.get(catalogs.at(head).stored(table).table(), key));
  }

  @CanIgnoreReturnValue
  public TxId put(Table table, Bytes key, Bytes value) {
    return update(tx -> tx.put(table, key, value));
  }

  @CanIgnoreReturnValue
  public TxId delete(Table table, Bytes key) {
    return update(tx -> tx.delete(table, key));
  }

  /**
   * Runs a transaction. The body runs again if it loses a race, perhaps on another caller's thread,
   * so it must act only through {@code tx}. What it throws is thrown here, and nothing is written.
   *
   * @throws Decline if an add breaks its bound
   * @throws TidemarkException {@code OVERLOADED} if the window is full: commit, then try again
   */
  @CanIgnoreReturnValue
  public TxId update(Consumer<Transaction> body) {
    AtomicReference<@Nullable Throwable> thrown = new AtomicReference<>();
    Operation operation =
        new Operation.Inline(
            tx -> {
              try {
                thrown.setRelease(null);
                body.accept(tx);
              } catch (Throwable e) {
                thrown.set(e);
                throw new Decline("thrown");
              }
            });
    Outcome.Applied applied;
    try {
      applied = execute(Request.of(OWNER, operation));
    } catch (TidemarkException refusal) {
      // An error that passes through an operation of the transaction fails the run.
      if (refusal.code() == ErrorCode.PROCEDURE_FAILED
          && thrown.get() instanceof VirtualMachineError own) {
        throw own;
      }
      throw refusal;
    }
    if (applied.result() instanceof Result.Declined(String reason, _, _)) {
      Throwable own = thrown.get();
      throw own != null ? rethrow(own) : new Decline(reason);
    }
    return applied.id();
  }

  /** Like {@link #update}, and returns what the body returned in the run that took effect. */
  public <R extends @Nullable Object> R compute(Function<Transaction, R> body) {
    List<R> results = new ArrayList<>(1);
    update(tx -> results.add(body.apply(tx)));
    return results.getLast();
  }

  /**
   * Calls a procedure as a client would. The arguments are written as JSON.
   *
   * @throws TidemarkException {@code PROCEDURE_FAILED}, whose cause is what the procedure threw
   */
  @CanIgnoreReturnValue
  public Outcome.Applied call(Principal caller, String procedure, Object arguments) {
    return execute(Request.of(caller, new Operation.Call(procedure, Json.write(arguments))));
  }

  /**
   * Declares that no request which was sent to release 0.1.0 will be sent again. Until then, a
   * store of that release refuses the request IDs that it cannot tell from such resends. The
   * declaration is a transaction, and is pending like any other.
   */
  public void finishUpgrade() {
    var _ = compute(FinishUpgrade::declare);
  }

  /** Runs any request, such as one with a request ID. A refusal is thrown. */
  @CanIgnoreReturnValue
  public Outcome.Applied execute(Request request) {
    StackRoom.RUN.require();
    return runInTerm(request);
  }

  @CanIgnoreReturnValue
  private Outcome.Applied runInTerm(Request request) {
    LocalWriter current = writer;
    if (durable.term() < current.term()) {
      beginTerm();
    }
    return run(request, current);
  }

  @CanIgnoreReturnValue
  private Outcome.Applied run(Request request, LocalWriter current) {
    Prepared<LocalWriter.Reply> prepared;
    try (Snapshot snapshot = head()) {
      prepared = preparer.prepareEmbedded(snapshot, request, new LocalWriter.Reply());
    }
    return switch (current.sequence(prepared)) {
      case Outcome.Applied applied -> applied;
      case Outcome.Refused refused -> throw finalForm(refused.error());
    };
  }

  /** A procedure that waits for a version which was undone would wait for ever. */
  private TidemarkException finalForm(TidemarkException error) {
    TxId awaited = error.code() == ErrorCode.UNAVAILABLE ? error.version().orElse(null) : null;
    return awaited != null && readHead(head -> Terms.isUndone(awaited, head))
        ? Terms.rolledBack(awaited)
        : error;
  }

  /** The state with all that is pending. Close it. */
  public Snapshot snapshot() {
    StackRoom.RUN.require();
    return guarded(head());
  }

  /** The state at the last commit. Close it. */
  public Snapshot committedSnapshot() {
    StackRoom.RUN.require();
    requireOpen();
    return guarded(store.snapshotAt(durable));
  }

  /** The state at a pending version, or at a committed one within the history's retention. */
  public Snapshot snapshotAt(TxId version) {
    return readHead(
        head -> {
          Terms.requireKept(version, head.version(), head);
          return guarded(store.snapshotAt(version));
        });
  }

  /** Reads again if a rollback undoes the head meanwhile, since the caller did not name it. */
  private <R extends @Nullable Object> R readHead(Function<Snapshot, R> read) {
    StackRoom.RUN.require();
    while (true) {
      try (Snapshot head = head()) {
        try {
          return read.apply(head);
        } catch (TidemarkException e) {
          if (e.code() != ErrorCode.ROLLED_BACK || !head.isRolledBack()) {
            throw e;
          }
        }
      }
    }
  }

  /**
   * Makes every pending transaction durable, and returns the last. Takes some milliseconds. If it
   * throws, they may be durable or not, and can no longer be rolled back: call it again.
   */
  @CanIgnoreReturnValue
  public TxId commit() {
    StackRoom.RUN.require();
    return commitPending();
  }

  @CanIgnoreReturnValue
  private TxId commitPending() {
    synchronized (drainLock) {
      requireOpen();
      sealIfDue();
      synchronized (writerLock) {
        integrity.change(() -> store.commit(store.head()));
      }
      isCommitInDoubt = true;
      integrity.change(this::makeDurable);
      return durable;
    }
  }

  /**
   * Undoes every pending transaction. One that is running meanwhile is refused. If the disk fails,
   * they are undone all the same, and new ones throw until it works again.
   */
  public void rollback() {
    StackRoom.RUN.require();
    synchronized (drainLock) {
      requireOpen();
      if (isCommitInDoubt) {
        throw new TidemarkException(
            ErrorCode.UNKNOWN,
            "nothing was undone, as a commit that failed may have reached the disk; commit again");
      }
      synchronized (writerLock) {
        long term = store.head().term() + 1;
        writer.close();
        integrity.change(
            () -> {
              store.rollbackTo(store.committed());
              writer = new LocalWriter(store, term, writerLock, integrity);
            });
        beginTerm();
      }
    }
  }

  /** A term is durable before it names anything, so no ID is ever reused. Repeat it if it fails. */
  private void beginTerm() {
    synchronized (drainLock) {
      requireOpen();
      synchronized (writerLock) {
        if (store.head().term() < writer.term()) {
          run(Request.of(OWNER, Terms.beginAfter(store.head())), writer);
        }
        if (durable.term() < writer.term()) {
          integrity.change(() -> store.commit(store.head()));
          integrity.change(this::makeDurable);
        }
      }
    }
  }

  /** Commits, and closes the folder. */
  @Override
  public void close() {
    StackRoom.RUN.require();
    synchronized (drainLock) {
      if (closed) {
        return;
      }
      try (ticker;
          folder;
          engine) {
        synchronized (writerLock) {
          writer.close();
        }
        commitPending();
      } finally {
        closed = true;
      }
    }
  }

  /** Lets old dated request IDs go. There is no archive, so no period is ever retired. */
  private void sealIfDue() {
    try (Snapshot committed = store.committedSnapshot()) {
      var facts = new PeriodKeeper.Facts(clock.millis(), 0, false);
      Operation seal = periods.seal(committed, facts);
      if (seal != null) {
        runInTerm(Request.of(OWNER, seal));
      }
    } catch (TidemarkException fullOrClosing) {
      // A later commit seals it.
    }
  }

  private void makeDurable() {
    if (resumption != null) {
      resumption.resumeIfStopped();
    }
    try {
      if (resumption != null) {
        resumption.begin(store.undrained());
      }
      for (boolean more = true; more; ) {
        more = store.drain();
      }
    } catch (EngineException full) {
      engine.maintain(); // Only this gives up expired history, and so makes room.
      throw full;
    }
    engine.maintain();
    durable = engine.flush();
    if (resumption != null) {
      resumption.end();
    }
    if (folder != null) {
      folder.recordCommit(durable);
    }
    isCommitInDoubt = false;
  }

  private Snapshot head() {
    requireOpen();
    return store.snapshot();
  }

  private Snapshot guarded(Snapshot snapshot) {
    return snapshot.guardedBy(new ReaderGuard(snapshot, () -> durable));
  }

  /** Throws anything as it is. Other languages' lambdas throw checked exceptions freely. */
  @SuppressWarnings("unchecked")
  private static <E extends Throwable> RuntimeException rethrow(Throwable thrown) throws E {
    throw (E) thrown;
  }

  private void requireOpen() {
    if (closed) {
      throw TidemarkException.unavailable("the store is closed");
    }
    integrity.require();
  }
}
