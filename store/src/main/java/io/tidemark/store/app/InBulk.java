package io.tidemark.store.app;

import io.tidemark.api.Bytes;
import io.tidemark.api.Row;
import io.tidemark.api.procedure.EventType;
import io.tidemark.api.procedure.RecordIndexer;
import io.tidemark.api.procedure.RowChange;
import io.tidemark.api.procedure.Sweep;
import io.tidemark.api.procedure.Table;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A function of an application that runs on another thread, and so takes many rows at a time. */
public interface InBulk<A, R> {
  /** The results for the first arguments, and at least for one. It throws only for the first. */
  List<@Nullable R> forFirstOf(List<A> arguments);

  /** When a sweep's rows fall due. */
  interface Due extends InBulk<Row, Instant>, Sweep.Due {
    static Due of(Sweep.Due any) {
      return any instanceof Due bulk
          ? bulk
          : rows -> Collections.singletonList(any.at(rows.getFirst()));
    }

    @Override
    default @Nullable Instant at(Row row) {
      return forFirstOf(List.of(row)).getFirst();
    }
  }

  /** Whom writes concern. */
  interface Audience extends InBulk<RowChange, Bytes>, EventType.Audience {
    static Audience of(EventType.Audience any) {
      return any instanceof Audience bulk
          ? bulk
          : rows -> Collections.singletonList(any.keyOf(rows.getFirst()));
    }

    @Override
    default @Nullable Bytes keyOf(RowChange change) {
      return forFirstOf(List.of(change)).getFirst();
    }
  }

  /** What rows add to the record's index. Each result makes one row's postings. */
  interface Indexer extends InBulk<Indexer.Input, Consumer<RecordIndexer.Postings>>, RecordIndexer {
    /**
     * Nobody changes these bytes: a jar may keep them, and a call that was given up may read on.
     */
    record Input(Table table, Bytes key, Bytes value) {}

    @Override
    default void index(Table table, Bytes key, Bytes value, Postings postings) {
      var row = new Input(table, Bytes.copyOf(key.array()), Bytes.copyOf(value.array()));
      Objects.requireNonNull(forFirstOf(List.of(row)).getFirst()).accept(postings);
    }
  }

  /** The fields of events. */
  interface Fields extends InBulk<RowChange, Object>, Function<RowChange, Object> {
    @Override
    default Object apply(RowChange change) {
      return Objects.requireNonNull(forFirstOf(List.of(change)).getFirst());
    }
  }
}
