package io.tidemark.lab.history.probe;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.ClientInterceptor;
import io.grpc.Metadata;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.MetadataUtils;
import io.tidemark.admin.Await;
import io.tidemark.admin.Nodes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.lab.history.Event;
import io.tidemark.lab.history.Event.Cell;
import io.tidemark.lab.history.Event.Question;
import io.tidemark.lab.history.Event.Span;
import io.tidemark.lab.history.History;
import io.tidemark.lab.history.Request;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Failure;
import io.tidemark.wire.v1.FeedPage;
import io.tidemark.wire.v1.GetReply;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.Page;
import io.tidemark.wire.v1.ReadPoint;
import io.tidemark.wire.v1.TidemarkGrpc.TidemarkBlockingStub;
import io.tidemark.wire.v1.TxRequest;
import io.tidemark.wire.v1.Wait;
import io.tidemark.wire.v1.WriteReply;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The probes' line to one node. Each method makes one call and records what came of it. */
public final class Line {
  private static final Duration DEADLINE = Duration.ofMillis(1500);
  private static final Duration AFTER_BROKEN_CALL = Duration.ofMillis(200);
  private static final Set<String> REFUSALS = Set.of("UNAVAILABLE", "OVERLOADED", "CONFLICT");
  private static final Set<String> NO_ANSWER = Set.of("UNAVAILABLE", "OVERLOADED", "UNKNOWN");

  private final String node;
  private final Nodes nodes;
  private final Encoding encoding;
  private final History history;

  Line(String node, Nodes nodes, Encoding encoding, History history) {
    this.node = node;
    this.nodes = nodes;
    this.encoding = encoding;
    this.history = history;
  }

  public String node() {
    return node;
  }

  /** Sends one attempt, and waits for its final status or only for its ID. */
  @CanIgnoreReturnValue
  public Event.Attempt write(Request request, boolean untilFinal) {
    var message =
        encoding
            .write(request)
            .setWait(untilFinal ? Wait.WAIT_COMMITTED : Wait.WAIT_PENDING)
            .build();
    long start = history.now();
    try {
      WriteReply reply = stub().withInterceptors(asProbe()).write(message);
      return add(
          new Event.Issued(
              history.since(node, start),
              request,
              Wire.txId(reply.getTxid()),
              Wire.status(reply.getStatus()),
              reply.getDeclined(),
              reply.getDuplicate()));
    } catch (StatusRuntimeException e) {
      Span span = history.since(node, start);
      Failure failure = failure(e);
      if (failure == null || failure.getOutcomeUnknown()) {
        TxId id = failure != null && failure.hasVersion() ? Wire.txId(failure.getVersion()) : null;
        var unknown = add(new Event.Unknown(span, request, id));
        // A dead node fails at once, and each failure is one more request to settle at the end.
        Await.sleep(failure == null ? AFTER_BROKEN_CALL : Duration.ZERO);
        return unknown;
      }
      expect(REFUSALS, failure, span);
      return add(new Event.Refused(span, request, failure.getCode()));
    }
  }

  /** Reads a whole scope. Empty if the node would not, or did not, answer. */
  @CanIgnoreReturnValue
  public Optional<Event.Read> read(Question question) {
    long start = history.now();
    try {
      if (question.scope() == Event.Scope.REGISTERS && ThreadLocalRandom.current().nextBoolean()) {
        GetReply reply = stub().get(encoding.get(question));
        return answered(start, question, reply.getPoint(), encoding.rows(reply));
      }
      Page page =
          question.scope() == Event.Scope.HOLDS
              ? stub().readIndex(encoding.index(question))
              : stub().scan(encoding.scan(question));
      // A page may end early, after many deleted rows, and then says nothing about the whole scope.
      return page.hasNext()
          ? Optional.empty()
          : answered(start, question, page.getPoint(), encoding.rows(page, question.scope()));
    } catch (StatusRuntimeException e) {
      readFailed(history.since(node, start), question, failure(e));
      return Optional.empty();
    }
  }

  /** Asks for the status of an ID that some client has seen. */
  @CanIgnoreReturnValue
  public Optional<TxStatus> ask(TxId id, boolean untilFinal) {
    var message =
        TxRequest.newBuilder().setTxid(Wire.version(id)).setWaitUntilFinal(untilFinal).build();
    long start = history.now();
    try {
      TxStatus status = Wire.status(stub().tx(message).getStatus());
      history.add(new Event.Told(history.since(node, start), id, status));
      return Optional.of(status);
    } catch (StatusRuntimeException e) {
      Failure failure = failure(e);
      if (is(ErrorCode.NOT_FOUND, failure)) {
        history.add(new Event.Denied(history.since(node, start), id));
      } else {
        expect(NO_ANSWER, failure, history.since(node, start));
      }
      return Optional.empty();
    }
  }

  /**
   * Follows the feed until the call's deadline.
   *
   * @return where to resume; empty if this node no longer has the log from there
   */
  Optional<TxId> follow(TxId from) {
    long start = history.now();
    TxId after = from;
    try {
      for (Iterator<FeedPage> pages = stub().feed(encoding.feed(from)); pages.hasNext(); ) {
        FeedPage page = pages.next();
        List<TxId> edits =
            page.getTransactionsList().stream().map(tx -> Wire.txId(tx.getTxid())).toList();
        after =
            add(new Event.Fed(
                    history.since(node, start), after, Wire.txId(page.getThrough()), edits))
                .through();
      }
    } catch (StatusRuntimeException e) {
      if (is(ErrorCode.TOO_OLD, failure(e))) {
        return Optional.empty();
      }
      expect(NO_ANSWER, failure(e), history.since(node, start));
    }
    return Optional.of(after);
  }

  /** Records the node's watermark. */
  void watermark() {
    long start = history.now();
    nodes.status(node).ifPresent(status -> history.add(watermark(start, status)));
  }

  private Event watermark(long start, NodeStatus status) {
    long uptimeNanos = TimeUnit.MILLISECONDS.toNanos(status.getCounters().getUptimeMs());
    return new Event.Watermark(
        history.since(node, start),
        Wire.txId(status.getCommitted()),
        uptimeNanos,
        status.getConfirmed());
  }

  private Optional<Event.Read> answered(
      long start, Question question, ReadPoint point, Map<String, Cell> rows) {
    return Optional.of(
        add(
            new Event.Read(
                history.since(node, start),
                question,
                Wire.txId(point.getAsOf()),
                point.getCommitted(),
                rows)));
  }

  private void readFailed(Span span, Question question, @Nullable Failure failure) {
    TxId named = question.at() != null ? question.at() : question.after();
    if (question.view() == Event.View.CURRENT
        && question.at() == null
        && failure != null
        && is(ErrorCode.ROLLED_BACK, failure)) {
      TxId undone = Wire.txId(failure.getVersion());
      history.add(new Event.Told(span, undone, TxStatus.INVALID));
      if (named != null && !named.equals(undone)) {
        history.add(new Event.Notice(span, undone));
      }
    } else if (named != null && is(ErrorCode.ROLLED_BACK, failure)) {
      history.add(new Event.Told(span, named, TxStatus.INVALID));
    } else if (question.at() == null || !is(ErrorCode.TOO_OLD, failure)) {
      expect(NO_ANSWER, failure, span);
    }
  }

  private void expect(Set<String> codes, @Nullable Failure failure, Span span) {
    if (failure != null && !codes.contains(failure.getCode())) {
      history.add(new Event.Surprise(span, failure.getCode() + ": " + failure.getMessage()));
    }
  }

  private <T extends Event> T add(T event) {
    history.add(event);
    return event;
  }

  private TidemarkBlockingStub stub() {
    return nodes.stub(node, DEADLINE);
  }

  private static boolean is(ErrorCode code, @Nullable Failure failure) {
    return failure != null && failure.getCode().equals(code.name());
  }

  /** The node's own account of an error; null if the connection or the deadline ended the call. */
  private static @Nullable Failure failure(StatusRuntimeException e) {
    Metadata trailers = e.getTrailers();
    return trailers == null ? null : trailers.get(Wire.FAILURE_TRAILER);
  }

  /** A write needs a token to be answered as Pending. Reads go without, and share one notice. */
  private static ClientInterceptor asProbe() {
    var headers = new Metadata();
    headers.put(Metadata.Key.of("tidemark-client", Metadata.ASCII_STRING_MARSHALLER), "probe");
    return MetadataUtils.newAttachHeadersInterceptor(headers);
  }
}
