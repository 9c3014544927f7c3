package io.tidemark.replica.feed;

import com.google.common.collect.Range;
import io.tidemark.api.procedure.Application;
import io.tidemark.replica.tail.DecodedSpan;
import io.tidemark.replica.tail.FeedPosition;
import io.tidemark.replica.tail.LoggedEvent;
import io.tidemark.replica.tail.LoggedRow;
import io.tidemark.replica.tail.Viewer;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Rows that meant something when they were written, and that no active version gives a meaning. A
 * feed cannot come back to what it passes over, so it stops before one that its reader may be owed.
 *
 * <p>The version that knew the rows is asked only whom they concern. It shows nothing, since an
 * admin may have replaced it for what it showed. If it is gone, fails or has lost a table, every
 * row counts.
 */
record LeftOut(String table, Range<Long> seqnos, Supplier<Optional<Application>> code) {
  Optional<LoggedRow> firstRow(DecodedSpan span, FeedPosition after, Viewer.Sight sight) {
    return first(
        span,
        after,
        former ->
            former.tables().stream()
                .filter(declared -> declared.name().equals(table))
                .flatMap(declared -> sight.rows(span, declared, seqnos).stream()));
  }

  Optional<LoggedRow> firstEvent(DecodedSpan span, FeedPosition after, Viewer.Sight sight) {
    return first(
        span,
        after,
        former ->
            former.events().stream()
                .filter(type -> type.table().name().equals(table))
                .flatMap(type -> sight.events(span, type, seqnos).stream())
                .map(LoggedEvent::row));
  }

  private Optional<LoggedRow> first(
      DecodedSpan span, FeedPosition after, Function<Application, Stream<LoggedRow>> shown) {
    Optional<LoggedRow> any = firstAfter(after, span.rowsOf(table, seqnos).stream());
    Optional<Application> former = any.flatMap(_ -> code.get());
    try {
      return former.isEmpty() ? any : firstAfter(after, shown.apply(former.get()));
    } catch (RuntimeException e) {
      if (FeedPages.isPassing(e)) {
        throw e;
      }
      return any;
    }
  }

  private static Optional<LoggedRow> firstAfter(FeedPosition after, Stream<LoggedRow> rows) {
    return rows.filter(row -> row.follows(after)).findFirst();
  }
}
