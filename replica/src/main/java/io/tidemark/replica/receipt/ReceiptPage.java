package io.tidemark.replica.receipt;

import io.tidemark.api.Limits;
import io.tidemark.api.TidemarkException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/**
 * Some of a transaction's rows that a caller may read.
 *
 * @param next where to go on. It counts all rows, since the caller's rights can change meanwhile
 */
record ReceiptPage<R>(List<R> rows, OptionalInt next) {
  static final int MOST_ROWS = 256;

  /** Release 0.3.0 counts only readable rows, from zero. So neither takes the other's place. */
  private static final int FIRST_PLACE = 1_000_000;

  static <R> ReceiptPage<R> of(
      List<R> all, int from, Predicate<R> mayRead, ToIntFunction<R> bytesOf) {
    if (from != 0 && from < FIRST_PLACE) {
      throw TidemarkException.badRequest(
          "'from' is no 'next' of this release; ask again from the first page");
    }
    List<R> rows = new ArrayList<>();
    long bytes = 0;
    int end = Math.max(0, from - FIRST_PLACE);
    for (int place = end; place < all.size(); place++) {
      R row = all.get(place);
      if (mayRead.test(row)) {
        if (rows.size() == MOST_ROWS || bytes >= Limits.PAGE_BYTES / 4) {
          return new ReceiptPage<>(rows, OptionalInt.of(FIRST_PLACE + end));
        }
        rows.add(row);
        bytes += bytesOf.applyAsInt(row);
        end = place + 1;
      }
    }
    return new ReceiptPage<>(rows, OptionalInt.empty());
  }
}
