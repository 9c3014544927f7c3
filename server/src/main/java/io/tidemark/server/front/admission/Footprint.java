package io.tidemark.server.front.admission;

import com.google.protobuf.Message;
import io.tidemark.wire.v1.Commit;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;

/**
 * What requests and replies take in memory. As objects, short keys take twenty times their size on
 * the wire, so a message is counted by its elements as well as by its bytes.
 */
public final class Footprint {
  /** A request in flight, beyond its bytes on the wire. It covers one element. */
  public static final int REQUEST_BYTES = 512;

  /** A key that a write reads or changes, as a message and as the store's own object. */
  private static final int WRITTEN_ELEMENT_BYTES = 400;

  /** An element of any other request, or a row of a reply. */
  private static final int ELEMENT_BYTES = 200;

  private Footprint() {}

  /** What a request is charged to {@link IdentityBudget#budgetFor its budget}. */
  public static long of(Request request, IdentityBudget account) {
    Commit commit = request.getWrite().getCommit();
    int elements =
        request.hasWrite()
            ? commit.getReadsCount() + commit.getRangesCount() + commit.getMutationsCount()
            : request.getGet().getKeysCount();
    return ofRequest(request.hasWrite(), request.getSerializedSize(), elements, account);
  }

  /** The same, for a request that is known only by its size and its number of elements. */
  public static long ofRequest(boolean isWrite, long bytes, long elements, IdentityBudget account) {
    long each = isWrite ? WRITTEN_ELEMENT_BYTES : ELEMENT_BYTES;
    return account
        .budgetFor(isWrite)
        .fitted(bytes + REQUEST_BYTES + each * Math.max(0, elements - 1));
  }

  /** A reply, or a part of a stream. */
  public static long ofAnswer(Message answer) {
    long rows =
        answer instanceof Reply reply
            ? switch (reply.getResultCase()) {
              case GET -> reply.getGet().getValuesCount();
              case PAGE -> reply.getPage().getRowsCount();
              case HISTORY -> reply.getHistory().getChangesCount();
              default -> 0;
            }
            : 0;
    return answer.getSerializedSize() + ELEMENT_BYTES * rows;
  }
}
