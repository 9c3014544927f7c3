package io.tidemark.client;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.Json;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.EventPage;
import io.tidemark.wire.v1.ReadOptions;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.Status;
import io.tidemark.wire.v1.Version;
import io.tidemark.wire.v1.WriteReply;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A client for a program that passes on the requests of others, such as {@code tidemark gateway}.
 * It takes and gives the protocol's own messages, with the client's failover, resends and heads.
 */
public final class Relay {
  private final TidemarkClient client;
  private final Dispatcher dispatcher;

  Relay(TidemarkClient client, Dispatcher dispatcher) {
    this.client = client;
    this.dispatcher = dispatcher;
  }

  /**
   * Gives a reply without a tag, or fails as the client's own call would. A write needs a request
   * ID, and is answered once it is Committed. Pins and administration are refused.
   */
  public CompletableFuture<Reply> send(Request request) {
    try {
      return start(request);
    } catch (TidemarkException refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
  }

  /**
   * All that the nodes have sent of these events, as one page without heads. It may have only a
   * cursor. Empty if no node sends anything in time.
   */
  public static Optional<EventPage> nextPage(Events events, Duration timeout)
      throws InterruptedException {
    List<EventPage> pages = events.pollPages(timeout);
    EventPage.Builder joined = EventPage.newBuilder().setCursor(events.cursor());
    pages.forEach(page -> joined.addAllEvents(page.getEventsList()));
    return pages.isEmpty() ? Optional.empty() : Optional.of(joined.build());
  }

  private CompletableFuture<Reply> start(Request request) {
    return switch (request.getOperationCase()) {
      case WRITE -> client.writeAsync(Write.relayed(request.getWrite())).thenApply(Relay::reply);
      case GET ->
          read(
              request,
              request.getGet().getOptions(),
              (to, options) -> to.getGetBuilder().setOptions(options));
      case SCAN ->
          read(
              request,
              request.getScan().getOptions(),
              (to, options) -> to.getScanBuilder().setOptions(options));
      case INDEX ->
          read(
              request,
              request.getIndex().getOptions(),
              (to, options) -> to.getIndexBuilder().setOptions(options));
      case QUERY ->
          read(
              request,
              request.getQuery().getOptions(),
              (to, options) -> to.getQueryBuilder().setOptions(options));
      case LOOK_UP ->
          ask(request, reply -> dispatcher.committed(Wire.txId(reply.getWrite().getTxid())));
      case TX ->
          ask(
              request,
              reply -> Watch.learn(Wire.txId(request.getTx().getTxid()), reply, false, dispatcher));
      case TABLES ->
          request.getTables().hasAt()
              ? ask(request, reply -> {})
              : askAsOf(View.LINEARIZABLE, request, (to, at) -> to.getTablesBuilder().setAt(at));
      case HISTORY ->
          request.getHistory().hasAt()
              ? ask(request, reply -> {})
              : askAsOf(View.COMMITTED, request, (to, at) -> to.getHistoryBuilder().setAt(at));
      case HEAD, RECEIPT, RECEIPT_POLICY, TREE, STATUS -> ask(request, reply -> {});
      default ->
          throw new TidemarkException(
              ErrorCode.NOT_FOUND,
              "a request for %s is not passed on; ask a node itself"
                  .formatted(request.getOperationCase().name().toLowerCase(Locale.ROOT)));
    };
  }

  private CompletableFuture<Reply> read(
      Request request, ReadOptions asked, BiConsumer<Request.Builder, ReadOptions> setOptions) {
    Function<ReadOptions, Request.Builder> attempt =
        options -> {
          Request.Builder changed = request.toBuilder();
          setOptions.accept(changed, options);
          return changed;
        };
    // To the client, "after 0.0" means "without my writes", which over HTTP it does not.
    ReadOptions options =
        Wire.txId(asked.getAfter()).equals(TxId.ZERO)
            ? asked.toBuilder().clearAfter().build()
            : asked;
    return dispatcher.submit(
        new ReadOperation<>(
            Route.NEARBY,
            request.getSerializedSize(),
            options,
            dispatcher,
            attempt,
            Function.identity()));
  }

  /** For a read that can name a version but no view, and so could not wait for own writes. */
  private CompletableFuture<Reply> askAsOf(
      View view, Request request, BiConsumer<Request.Builder, Version> setVersion) {
    Reads reads = new Reads(dispatcher, () -> Route.NEARBY, dispatcher.countdown());
    return reads
        .getAll(List.of(), view)
        .thenCompose(
            read -> {
              Request.Builder at = request.toBuilder();
              setVersion.accept(at, Wire.version(read.asOf()));
              return reads.askAsync(at);
            });
  }

  private CompletableFuture<Reply> ask(Request request, Consumer<Reply> learn) {
    return dispatcher.submit(
        new Query<>(
            Route.NEARBY,
            request.toBuilder(),
            (reply, from) -> {
              learn.accept(reply);
              return reply;
            }));
  }

  private static Reply reply(Outcome outcome) {
    WriteReply.Builder write =
        WriteReply.newBuilder()
            .setTxid(Wire.version(outcome.id()))
            .setStatus(Status.STATUS_COMMITTED)
            .setResult(Wire.bytes(outcome.json()))
            .setDeclined(outcome.declined())
            .setDuplicate(outcome.duplicate());
    if (!outcome.shortfalls().isEmpty()) {
      write.setShort(Wire.bytes(Json.write(outcome.shortfalls())));
    }
    outcome.declinedCall().ifPresent(write::setDeclinedCall);
    outcome.cancelledFor().ifPresent(write::setCancelledFor);
    return Reply.newBuilder().setWrite(write).build();
  }
}
