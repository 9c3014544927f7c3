package io.tidemark.lab.load.check;

import com.google.common.primitives.Ints;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.lab.load.traffic.Order;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Checks that revisions of documents are serializable. It plays the Committed ones in the order of
 * their IDs, and each must have found every document as those before it left it. So a lost update,
 * a doubled one and a stale read all show. Thread-safe.
 */
public final class Revisions {
  /** About 200 MB. The calls after that go unchecked. */
  private static final int MOST_CALLS = 1_000_000;

  @SuppressWarnings(
      "ArrayRecordComponent") // Never compared, and a list would be five times larger.
  private record Replied(long seqno, int[] documents, int rewritten, Bytes found) {}

  private final List<Replied> calls = new ArrayList<>();

  /** From this version on there are calls that are not kept here, so a revision may skip ahead. */
  private long incompleteFromSeqno;

  /** With {@code alone}, no other driver revises documents meanwhile. */
  public Revisions(boolean alone) {
    incompleteFromSeqno = alone ? Long.MAX_VALUE : 0;
  }

  /** Enters a Committed call, with the JSON list of the revisions that it found. */
  public synchronized void post(Order.Revision call, long seqno, Bytes found) {
    if (calls.size() < MOST_CALLS) {
      calls.add(new Replied(seqno, Ints.toArray(call.documents()), call.texts().size(), found));
    } else {
      incompleteFromSeqno = Math.min(incompleteFromSeqno, seqno);
    }
  }

  /** Judges the calls since the last check, and forgets them. None may be under way. */
  public synchronized void check(Consumer<String> wrong) {
    calls.sort(Comparator.comparingLong(Replied::seqno));
    Map<Integer, Long> latest = new HashMap<>();
    for (Replied call : calls) {
      long[] found = Json.read(call.found(), long[].class);
      for (int i = 0; i < call.documents().length; i++) {
        Long left = latest.put(call.documents()[i], found[i] + (i < call.rewritten() ? 1 : 0));
        if (left != null
            && (call.seqno() < incompleteFromSeqno ? found[i] != left : found[i] < left)) {
          wrong.accept(
              "version %d found document %d at revision %d, not %d"
                  .formatted(call.seqno(), call.documents()[i], found[i], left));
        }
      }
    }
    calls.clear();
  }
}
