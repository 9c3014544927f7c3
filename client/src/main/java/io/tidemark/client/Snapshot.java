package io.tidemark.client;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Order;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.PinRequest;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.ScanRequest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A committed version, pinned so that it outlives the retention. The pin is renewed until this is
 * closed; if its node restarts or fails, the version is pinned again on a node that answers, and
 * reads carry on there. Thread-safe.
 */
public final class Snapshot implements AutoCloseable {
  private static final Duration RENEW_EVERY = Duration.ofSeconds(5);
  private static final Duration RENEW_TIMEOUT = Duration.ofSeconds(2);

  /** How many sequence numbers of a record to scan at once: a minute or two of heavy traffic. */
  public static final long STRETCH = 1 << 22;

  private record Pin(String node, long id) {}

  private final Dispatcher dispatcher;
  private final TxId version;
  private volatile Pin pin;
  private final Reads reads;
  private final AtomicBoolean closed = new AtomicBoolean();

  Snapshot(Dispatcher dispatcher, TxId version, Duration timeout) {
    this.dispatcher = dispatcher;
    this.version = version;
    this.pin = dispatcher.await(dispatcher.submit(new Opening(false), timeout));
    this.reads = new Reads(dispatcher, this::route);
    dispatcher.later(RENEW_EVERY, this::renew);
  }

  public TxId version() {
    return version;
  }

  public Optional<Row> get(String table, Bytes key) {
    return dispatcher.await(reads.get(table, key, View.at(version))).value();
  }

  /** Runs a procedure that only reads. The arguments are written as JSON. */
  public Answer query(String query, Object arguments) {
    return dispatcher.await(reads.query(query, Json.write(arguments), View.at(version)));
  }

  public Rows scan(String table, KeyRange range) {
    return scan(table, range, Order.FORWARD);
  }

  /** The range's rows, from either end. */
  public Rows scan(String table, KeyRange range, Order order) {
    return reads.scan(table, range, order, View.at(version));
  }

  /**
   * Like {@link #scan}, but leaves out a record table's rows that are only in the archive, where
   * that fails with {@code TOO_OLD}. {@link Rows#archivedThrough} says which, and the feed has
   * them.
   */
  public Rows scanUnarchived(String table, KeyRange range) {
    return reads.scan(
        table, range, View.at(version), ScanRequest.newBuilder().setSkipArchived(true).build());
  }

  /**
   * The same rows as {@link #scanUnarchived}, as one scan for each stretch of time. A range with
   * many owners is far cheaper to read like this once the record is long. The first scan tells
   * {@link Rows#archivedThrough}.
   */
  public Stream<Rows> scanInStretches(String table, KeyRange range) {
    return scanInStretches(table, range, TxId.ZERO);
  }

  /**
   * The same, without the rows that were appended up to and with a Committed transaction. The first
   * scan still has all that were put under the layout {@code APPEND}, since those never retire.
   */
  public Stream<Rows> scanInStretches(String table, KeyRange range, TxId after) {
    var first = ScanRequest.newBuilder().setSkipArchived(true).setAppendedThrough(0).build();
    var checked =
        after.seqno() == 0 ? first : first.toBuilder().addSpanIds(Wire.version(after)).build();
    Rows frozen = reads.scan(table, range, View.at(version), checked);
    Stream<Rows> appended =
        LongStream.iterate(
                Math.max(after.seqno(), frozen.archivedThrough().seqno()),
                at -> at < version.seqno(),
                at -> at + STRETCH)
            .mapToObj(at -> first.toBuilder().setAppendedAfter(at).setAppendedThrough(at + STRETCH))
            .map(stretch -> reads.scan(table, range, View.at(version), stretch.build()));
    return Stream.concat(Stream.of(frozen), appended);
  }

  /**
   * Of a record table, the rows appended after one sequence number and up to and with another, in
   * key order, without those put under the layout {@code APPEND}. It fails with {@code TOO_OLD} if
   * some of them are only in the archive.
   */
  public Rows scanAppended(String table, KeyRange range, long after, long through) {
    var span = ScanRequest.newBuilder().setAppendedAfter(after).setAppendedThrough(through);
    return reads.scan(table, range, View.at(version), span.build());
  }

  /** The tables that the client may read, by name. */
  public List<TableInfo> tables() {
    return reads.within(dispatcher.countdown()).tables(version);
  }

  /** The rows whose key in the index is exactly {@code indexKey}. */
  public Rows lookup(String table, String index, Bytes indexKey) {
    return scanIndex(table, index, KeyRange.only(indexKey), Order.FORWARD);
  }

  /** The rows whose index keys are in a range, by index key and then by their own keys. */
  public Rows scanIndex(String table, String index, KeyRange indexKeys, Order order) {
    return reads.scanIndex(table, index, indexKeys, order, View.at(version));
  }

  /** The key's changes up to this version, newest first. */
  public List<Change> history(String table, Bytes key, int limit) {
    return reads.within(dispatcher.countdown()).history(table, key, version, limit);
  }

  /** Releases the pin. One that cannot be released now runs out within a minute. */
  @Override
  public void close() {
    if (!closed.getAndSet(true)) {
      dispatcher.await(update(pin, true).handle((pin, failure) -> true));
    }
  }

  /** A failure needs no handling: the next round tries again, and no read is ever wrong for it. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void renew() {
    if (closed.get()) {
      return;
    }
    dispatcher.later(RENEW_EVERY, this::renew);
    Pin held = pin;
    update(held, false)
        .exceptionallyCompose(failure -> dispatcher.submit(new Opening(true), RENEW_TIMEOUT))
        .thenAccept(
            renewed -> {
              pin = renewed;
              // A pin that was left behind would count against the identity's limit for a minute.
              if (!renewed.equals(held)) {
                update(held, true);
                if (closed.get()) {
                  update(renewed, true);
                }
              }
            });
  }

  private CompletableFuture<Pin> update(Pin held, boolean release) {
    PinRequest.Builder request = PinRequest.newBuilder().setPinId(held.id()).setRelease(release);
    return dispatcher.submit(
        new Query<>(
            Route.only(held.node()), Request.newBuilder().setPin(request), (reply, from) -> held) {
          @Override
          boolean isUpkeep() {
            return true;
          }
        },
        RENEW_TIMEOUT);
  }

  /** Only the node that holds the pin is sure to have the version. */
  Route route() {
    return Route.preferring(pin.node());
  }

  private static Pin opened(Reply reply, Link from) {
    return new Pin(from.name(), reply.getPin().getPinId());
  }

  /** Each attempt makes a pin of its own, of which only one is kept. */
  private final class Opening extends Query<Pin> {
    private final boolean isUpkeep;

    Opening(boolean isUpkeep) {
      super(
          Route.NEARBY,
          Request.newBuilder().setPin(PinRequest.newBuilder().setAt(Wire.version(version))),
          Snapshot::opened);
      this.isUpkeep = isUpkeep;
    }

    @Override
    boolean isUpkeep() {
      return isUpkeep;
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // Failing that, it runs out.
    void succeededTooLate(Reply reply, Link from) {
      update(opened(reply, from), true);
    }
  }
}
