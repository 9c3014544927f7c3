package io.tidemark.cli.gateway;

import com.google.common.base.Ascii;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.RequestHeaders;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Limits;
import io.tidemark.api.TidemarkException;
import io.tidemark.cli.gateway.Room.Use;
import io.tidemark.server.front.request.ClientErrors;
import io.tidemark.wire.v1.Failure;
import io.tidemark.wire.v1.Reply;

/**
 * What one request takes of the {@link Room}. Before it is parsed, it reserves its body, the most
 * objects that this can become, and a small reply. A larger reply is dropped as it arrives unless
 * it finds room at once, since reserving the largest would allow only fifty reads at a time.
 */
final class Reservation implements AutoCloseable {
  /** The server's objects for one request, and a reply of up to {@link #SMALL_REPLY_BYTES}. */
  private static final int REQUEST_BYTES = 20 << 10;

  private static final int SMALL_REPLY_BYTES = 4 << 10;

  /** The client's objects for one call of a list, and a {@link #SMALL_RESULT_BYTES} reply. */
  private static final int CALL_BYTES = 1536;

  private static final int SMALL_RESULT_BYTES = 256;

  /** The objects for one piece of a body as it arrives, or for one object of its JSON. */
  private static final int PIECE_BYTES = 128;

  /** The objects for one row of a reply, or the names of its fields. */
  private static final int ROW_BYTES = 256;

  /** What the client gathers for a stream of events, and a page on its way out. */
  private static final int STREAM_BYTES = 4 << 20;

  private final Room room;
  private final Room.Lease lease;
  private final boolean hasJson;
  private long bodyBytes;
  private long receivedBytes;
  private long resultBytes;

  /** Reserves what the headers tell of, or throws. */
  Reservation(Room room, RequestHeaders headers) {
    this.room = room;
    String path = headers.path();
    boolean isForARead =
        headers.method() == HttpMethod.GET
            || path.startsWith("/v1/get")
            || path.startsWith("/v1/query/");
    hasJson = headers.method() != HttpMethod.PUT;
    bodyBytes = Math.max(0, headers.contentLength());
    Limits.require("the body's size", bodyBytes, Limits.REQUEST_BYTES);
    lease = room.new Lease(isForARead);
    long[] headerBytes = {0};
    headers.forEach((name, value) -> headerBytes[0] += name.length() + value.length() + 32);
    // Each text is kept as it came, and as it was parsed.
    lease.take(Use.REQUEST, REQUEST_BYTES + 2 * (headerBytes[0] + bodyBytes));
  }

  /** Takes room for a piece of the body beyond its declared length, and for the piece itself. */
  void receive(HttpData piece) {
    receivedBytes += piece.length();
    Limits.require("the body's size so far", receivedBytes, Limits.REQUEST_BYTES);
    long undeclared = Math.max(0, receivedBytes - bodyBytes);
    bodyBytes += undeclared;
    lease.take(Use.REQUEST, PIECE_BYTES + 2 * undeclared);
  }

  /** Parsing makes no more than one message for each opening brace. */
  void forParsing(HttpData body) {
    if (hasJson) {
      long braces = 0;
      for (byte each : body.array()) {
        braces += each == '{' ? 1 : 0;
      }
      lease.take(Use.REQUEST, PIECE_BYTES * Math.min(braces, 5L * Limits.TRANSACTION_KEYS));
    }
  }

  void forCalls(int calls) {
    lease.take(Use.REQUEST, (long) CALL_BYTES * calls);
  }

  void forEvents() {
    lease.take(Use.ROWS, STREAM_BYTES);
  }

  /** The reply to a single request if there is room for it, and otherwise a small error. */
  Reply keep(Reply reply, boolean isOfAWrite) {
    // Base64 and quoted numbers make JSON up to twice as long, and it replaces the reply's bytes.
    long bytes = 2L * reply.getSerializedSize() + (long) ROW_BYTES * rowsOf(reply);
    return bytes <= 2 * SMALL_REPLY_BYTES
            || lease.tryTake(isOfAWrite ? Use.RESULT : Use.ROWS, bytes)
        ? reply
        : withoutRoom(reply, isOfAWrite);
  }

  /** The same for one call of a list, which itself drops the results that pass their limit. */
  synchronized Reply keepInList(Reply reply) {
    int size = reply.getSerializedSize();
    long bytes = Math.min(size, Limits.REQUEST_RESULTS_BYTES - resultBytes);
    if (size <= SMALL_RESULT_BYTES || bytes == 0) {
      return reply;
    }
    if (!lease.tryTake(Use.RESULT, 2 * bytes)) {
      return withoutRoom(reply, true);
    }
    resultBytes += bytes;
    return reply;
  }

  @Override
  public void close() {
    lease.close();
  }

  private Reply withoutRoom(Reply reply, boolean isOfAWrite) {
    if (reply.hasFailure()) {
      Failure failure = reply.getFailure();
      String start = Ascii.truncate(failure.getMessage(), SMALL_RESULT_BYTES, "...");
      return reply.toBuilder().setFailure(failure.toBuilder().setMessage(start)).build();
    }
    return ClientErrors.reply(
        0,
        isOfAWrite
            ? new TidemarkException(
                ErrorCode.UNKNOWN,
                "the gateway has no room for the result; send it again under the same request ID")
            : room.refusal("ask again"));
  }

  private static int rowsOf(Reply reply) {
    return reply.getGet().getValuesCount()
        + reply.getPage().getRowsCount()
        + reply.getHistory().getChangesCount()
        + reply.getTables().getTablesCount();
  }
}
