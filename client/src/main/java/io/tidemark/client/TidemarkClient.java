package io.tidemark.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Order;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.api.history.SignedHead;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Commit;
import io.tidemark.wire.v1.FeedRequest;
import io.tidemark.wire.v1.HeadRequest;
import io.tidemark.wire.v1.LookUpRequest;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.TxRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A connection to a cluster, for one identity. Thread-safe; share one, because it batches the calls
 * of all threads.
 *
 * <p>Every call retries until the client's timeout, and then fails with a {@link
 * TidemarkException}. On a write, {@link ErrorCode#UNKNOWN} means that it may still take effect,
 * and that the same {@link Write} is safe to send again. Any other code means that the call had no
 * effect.
 *
 * <p>Futures complete on a network thread, so their callbacks must not block.
 */
public final class TidemarkClient implements AutoCloseable {
  final Dispatcher dispatcher;
  private final @Nullable Transport ownTransport;
  private final Reads reads;

  TidemarkClient(Dispatcher dispatcher, @Nullable Transport ownTransport) {
    this.dispatcher = dispatcher;
    this.ownTransport = ownTransport;
    this.reads = new Reads(dispatcher, () -> Route.NEARBY);
  }

  public static ClientBuilder builder() {
    return new ClientBuilder();
  }

  /** Returns once the write is Committed, as a change or as a decline, across any failover. */
  @CanIgnoreReturnValue
  public Outcome write(Write write) {
    dispatcher.requireMayBlock();
    return dispatcher.await(writeAsync(write));
  }

  public CompletableFuture<Outcome> writeAsync(Write write) {
    return writeAsync(write, dispatcher.timeout());
  }

  public CompletableFuture<Outcome> writeAsync(Write write, Duration timeout) {
    return dispatcher.submit(new WriteOperation.UntilCommitted(write, dispatcher), timeout);
  }

  /** Returns once the write has an ID. If that turns Invalid, the write may be sent again. */
  public TxHandle submit(Write write) {
    dispatcher.requireMayBlock();
    return dispatcher.await(submitAsync(write));
  }

  public CompletableFuture<TxHandle> submitAsync(Write write) {
    return dispatcher.submit(new WriteOperation.UntilIssued(write, dispatcher));
  }

  /**
   * What became of one of this identity's requests. It runs nothing, and sees all that was reported
   * Committed before it began. Empty means "not yet": an attempt on its way may still take effect.
   *
   * @throws TidemarkException {@code TOO_OLD} if the request is too old to tell
   */
  public Optional<Outcome> lookUp(String requestId) {
    return lookUp(requestId, dispatcher.timeout());
  }

  private Optional<Outcome> lookUp(String requestId, Duration timeout) {
    var request = LookUpRequest.newBuilder().setRequestId(Wire.bytes(Bytes.utf8(requestId)));
    try {
      return Optional.of(
          dispatcher.await(
              dispatcher.submit(
                  new Query<>(
                      Route.NEARBY,
                      Request.newBuilder().setLookUp(request),
                      (reply, from) -> {
                        Outcome outcome = Outcome.of(reply.getWrite());
                        dispatcher.committed(outcome.id());
                        return outcome;
                      }),
                  timeout)));
    } catch (TidemarkException e) {
      if (e.code() == ErrorCode.NOT_FOUND) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /**
   * Settles a request in doubt. Returns its outcome if it has run, and otherwise one that is {@link
   * Outcome#cancelled}, once it is Committed that the request never will.
   */
  @CanIgnoreReturnValue
  public Outcome cancel(String requestId) {
    return write(Write.cancellation(requestId));
  }

  /** The same. Any ID but a UUIDv7 needs this where release 0.1.0 has forgotten some. */
  @CanIgnoreReturnValue
  public Outcome cancel(String requestId, Instant firstAttempt) {
    return write(Write.cancellation(requestId).withFirstAttempt(firstAttempt));
  }

  /**
   * Runs the body and commits what it did, again from the start whenever it loses a race. What the
   * body read can be relied on only once this returns.
   */
  @CanIgnoreReturnValue
  public Outcome transact(Consumer<ClientTransaction> body) {
    return new Transactor(dispatcher, Write.of(Commit.getDefaultInstance()), null, body).run();
  }

  /**
   * The same under the caller's own request ID, so that calling it again after {@code UNKNOWN} is
   * safe. If an earlier call took effect, this one returns that outcome as a duplicate or, if the
   * body now reads something else or throws, fails with {@code REQUEST_ID_REUSED}.
   */
  @CanIgnoreReturnValue
  public Outcome transact(String requestId, Consumer<ClientTransaction> body) {
    Write identified = Write.of(Commit.getDefaultInstance()).withRequestId(requestId);
    var earlierCall =
        new Transactor.EarlierCall(
            (id, timeout) -> dispatcher.await(statusAsync(id, true, timeout)),
            timeout -> lookUp(requestId, timeout));
    return new Transactor(dispatcher, identified, earlierCall, body).run();
  }

  public Read<Optional<Row>> get(String table, Bytes key, View view) {
    return dispatcher.await(getAsync(table, key, view));
  }

  public CompletableFuture<Read<Optional<Row>>> getAsync(String table, Bytes key, View view) {
    return reads.get(table, key, view);
  }

  /** Runs a procedure that only reads, with no transaction. The arguments are written as JSON. */
  public Answer query(String query, Object arguments, View view) {
    return queryJson(query, Json.write(arguments), view);
  }

  public CompletableFuture<Answer> queryAsync(String query, Object arguments, View view) {
    return reads.query(query, Json.write(arguments), view);
  }

  /** The same, with arguments that are JSON already. */
  public Answer queryJson(String query, Bytes arguments, View view) {
    return dispatcher.await(reads.query(query, arguments, view));
  }

  /** Reads keys of any tables at one version. The rows come in the order of the keys. */
  public Read<List<Optional<Row>>> getAll(List<TableKey> keys, View view) {
    return dispatcher.await(getAllAsync(keys, view));
  }

  public CompletableFuture<Read<List<Optional<Row>>>> getAllAsync(List<TableKey> keys, View view) {
    return reads.getAll(keys, view);
  }

  /** Reads a range at one version. For a scan that may outlast the retention, {@link #pin} it. */
  public Rows scan(String table, KeyRange range, View view) {
    return scan(table, range, Order.FORWARD, view);
  }

  /** Reads a range at one version, from either end. */
  public Rows scan(String table, KeyRange range, Order order, View view) {
    return reads.scan(table, range, order, view);
  }

  /** Reads the rows whose key in the index is exactly {@code indexKey}. */
  public Rows lookup(String table, String index, Bytes indexKey, View view) {
    return scanIndex(table, index, KeyRange.only(indexKey), Order.FORWARD, view);
  }

  /** Reads the rows whose index keys are in a range, by index key and then by their own keys. */
  public Rows scanIndex(String table, String index, KeyRange indexKeys, Order order, View view) {
    return reads.scanIndex(table, index, indexKeys, order, view);
  }

  /** The tables that this client may read, by name, with all that was Committed before the call. */
  public List<TableInfo> tables() {
    Reads call = reads.within(dispatcher.countdown());
    return call.tables(call.version(View.LINEARIZABLE));
  }

  /** The key's committed changes within the retention, newest first, with this client's own. */
  public List<Change> history(String table, Bytes key, int limit) {
    Reads call = reads.within(dispatcher.countdown());
    return call.history(table, key, call.version(View.COMMITTED), limit);
  }

  /** Pins a nearby node's newest committed version, once that includes this client's writes. */
  public Snapshot pin() {
    Supplier<Duration> left = dispatcher.countdown();
    TxId version = version(View.COMMITTED);
    return new Snapshot(dispatcher, version, left.get());
  }

  /** Pins a committed version within the retention. */
  public Snapshot pin(TxId version) {
    return new Snapshot(dispatcher, version, dispatcher.timeout());
  }

  /** The version that a read in this view would see now. */
  public TxId version(View view) {
    return reads.version(view);
  }

  /** Follows the changes committed after a version, in the given tables or, if none, in all. */
  public Feed feed(TxId after, List<String> tables) {
    return new Feed(dispatcher, after, FeedRequest.newBuilder().addAllTables(tables));
  }

  /**
   * A {@link #feed} for those who need only the rows appended to record tables, which the archive
   * has even where it lacks the log. What its retention gave up before {@code since} is passed
   * over.
   */
  public Feed appends(TxId after, List<String> tables, Instant since) {
    var wanted = FeedRequest.newBuilder().setAppendsOnly(true).addAllTables(tables);
    return new Feed(dispatcher, after, wanted.setSinceMs(Math.max(0, since.toEpochMilli())));
  }

  /** Follows the events of an application, such as {@code "ledger"}, from now on. */
  public Events events(String application) {
    return events(application, version(View.COMMITTED).toString());
  }

  /** Follows an application's events after a cursor, or after a transaction's ID as text. */
  public Events events(String application, String after) {
    if (after.isEmpty()) {
      throw TidemarkException.badRequest("the cursor is empty");
    }
    return new Events(dispatcher, application, after);
  }

  /** The status of any transaction, from a node that can vouch for it. */
  public TxStatus status(TxId id) {
    return dispatcher.await(statusAsync(id, false));
  }

  /** Waits until any transaction is Committed or Invalid. */
  public TxStatus awaitFinal(TxId id) {
    return dispatcher.await(statusAsync(id, true));
  }

  public CompletableFuture<TxStatus> statusAsync(TxId id, boolean untilFinal) {
    return statusAsync(id, untilFinal, dispatcher.timeout());
  }

  private CompletableFuture<TxStatus> statusAsync(TxId id, boolean untilFinal, Duration timeout) {
    TxRequest.Builder request =
        TxRequest.newBuilder().setTxid(Wire.version(id)).setWaitUntilFinal(untilFinal);
    return dispatcher.submit(
        new Query<>(
            Route.NEARBY,
            Request.newBuilder().setTx(request),
            (reply, from) -> Watch.learn(id, reply, untilFinal, dispatcher)),
        timeout);
  }

  /** All that this client knows to be Committed, with every commit that it has reported so far. */
  public KeptHeads heads() {
    return dispatcher.heads();
  }

  /**
   * Has a node check this client's heads and sign one that reaches them, which the client keeps.
   * Signed heads also come unasked, so this is for a program that is about to save them and end.
   * Fails with {@code NOT_FOUND} if the node signs none yet.
   */
  public CompletableFuture<SignedHead> signedHeadAsync(Duration timeout) {
    return dispatcher.submit(
        new Query<>(
            Route.NEARBY,
            Request.newBuilder().setHead(HeadRequest.getDefaultInstance()),
            (reply, from) -> SignedHead.parse(Wire.bytes(reply.getHead().getNoteBytes()))),
        timeout);
  }

  /** Proofs of Committed transactions, which can be verified with no cluster. */
  public Receipts receipts() {
    return new Receipts(dispatcher);
  }

  public Admin admin() {
    return new Admin(dispatcher);
  }

  public Relay relay() {
    return new Relay(this, dispatcher);
  }

  /** How many nodes this client has a session with. */
  public int connections() {
    return dispatcher.connections();
  }

  /** Fails every unfinished call; a write that was on its way fails as unknown. */
  @Override
  public void close() {
    dispatcher.close();
    if (ownTransport != null) {
      ownTransport.close();
    }
  }
}
