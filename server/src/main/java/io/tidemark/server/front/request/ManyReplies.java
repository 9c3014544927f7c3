package io.tidemark.server.front.request;

import com.google.common.base.Ascii;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Limits;
import io.tidemark.api.TidemarkException;
import io.tidemark.wire.v1.Failure;
import io.tidemark.wire.v1.Reply;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The replies to the calls of one request, by their tags, within a bound in bytes. Thread-safe. */
public final class ManyReplies {
  /** A reply up to this size is kept however many bytes the others have. */
  private static final int SMALL_BYTES = 256;

  private static final int OVERHEAD_BYTES = 128;

  private static final TidemarkException NO_ROOM =
      new TidemarkException(
          ErrorCode.UNKNOWN,
          "the other results have filled this reply; send the call again, among fewer, under the same request ID");

  private final @Nullable Reply[] replies;
  private int missing;
  private long bytes;

  public ManyReplies(int calls) {
    replies = new Reply[calls];
    missing = calls;
  }

  /** Keeps the reply, unless its call has one. */
  public void add(Reply reply) {
    add(reply, _ -> true);
  }

  /** The same, but a large reply is shortened unless {@code takeRoom} finds room for its size. */
  synchronized void add(Reply reply, IntPredicate takeRoom) {
    int place = Math.toIntExact(reply.getTag());
    if (replies[place] == null) {
      int size = reply.getSerializedSize();
      boolean fits =
          size <= SMALL_BYTES
              || (bytes + size <= Limits.REQUEST_RESULTS_BYTES && takeRoom.test(size));
      Reply kept = fits ? reply : shortened(reply);
      replies[place] = kept;
      bytes += kept.getSerializedSize();
      missing--;
    }
  }

  public void fail(long tag, Throwable thrown) {
    add(ClientErrors.reply(tag, thrown));
  }

  /** Gives this error to each call that has no reply yet. */
  synchronized void failTheRest(TidemarkException error) {
    for (int place = 0; missing > 0; place++) {
      if (replies[place] == null) {
        fail(place, error);
      }
    }
  }

  public synchronized boolean areComplete() {
    return missing == 0;
  }

  /** About what they take in memory, and later as JSON. */
  public synchronized long heldBytes() {
    return bytes + (long) OVERHEAD_BYTES * replies.length;
  }

  /** All of them, in order, once they {@linkplain #areComplete are complete}. */
  public synchronized List<Reply> all() {
    return Arrays.stream(replies).map(Objects::requireNonNull).toList();
  }

  private static Reply shortened(Reply reply) {
    if (!reply.hasFailure()) {
      return ClientErrors.reply(reply.getTag(), NO_ROOM);
    }
    Failure failure = reply.getFailure();
    String start = Ascii.truncate(failure.getMessage(), SMALL_BYTES, "...");
    return reply.toBuilder().setFailure(failure.toBuilder().setMessage(start)).build();
  }
}
