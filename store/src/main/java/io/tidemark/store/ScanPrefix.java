package io.tidemark.store;

import com.google.common.collect.Lists;
import io.tidemark.api.Bytes;
import io.tidemark.api.Order;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.window.Span;
import io.tidemark.store.window.StoredKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The first rows of a scan at one version: all that there are up to an edge. Never changed. */
final class ScanPrefix {
  private static final int MOST_BYTES = 16 << 10;

  private static final int ROW_OVERHEAD_BYTES = 64;

  private record Entry(Bytes key, Versioned value) {
    int bytes() {
      return ROW_OVERHEAD_BYTES + key.length() + value.value().length;
    }
  }

  private final Span span;
  private final Order order;
  private final List<Entry> rows;
  private final Bytes edge;
  private final int bytes;

  /** Keeps as many of the rows as fit, and moves the edge back to the first that does not. */
  private ScanPrefix(Span span, Order order, List<Entry> all, Bytes edge) {
    int kept = 0;
    int sum = 0;
    while (kept < all.size() && sum + all.get(kept).bytes() <= MOST_BYTES) {
      sum += all.get(kept++).bytes();
    }
    this.span = span;
    this.order = order;
    this.bytes = sum;
    if (kept == all.size()) {
      this.rows = all;
      this.edge = edge;
    } else {
      Bytes leftOut = all.get(kept).key;
      this.rows = List.copyOf(all.subList(0, kept));
      this.edge = order == Order.FORWARD ? leftOut : leftOut.successor();
    }
  }

  /** A head that covers nothing yet, and so is right at every version. */
  static ScanPrefix empty(Span span, Order order) {
    return new ScanPrefix(span, order, List.of(), order == Order.FORWARD ? span.from() : span.to());
  }

  /** The part of the span whose rows are all here. */
  Span covered() {
    return order == Order.FORWARD ? new Span(span.from(), edge) : new Span(edge, span.to());
  }

  /** The head at another version, given the covered keys that were written between the two. */
  ScanPrefix after(Collection<Bytes> written, Function<StoredKey, @Nullable Versioned> read) {
    if (written.isEmpty()) {
      return this;
    }
    Comparator<Bytes> inOrder =
        order == Order.FORWARD ? Comparator.naturalOrder() : Comparator.reverseOrder();
    List<Entry> changed = new ArrayList<>(rows);
    List<Bytes> keys = Lists.transform(changed, Entry::key);
    for (Bytes key : written) {
      int found = Collections.binarySearch(keys, key, inOrder);
      if (found >= 0) {
        changed.remove(found);
      }
      Versioned value = read.apply(new StoredKey(key.array()));
      if (value != null) {
        changed.add(found >= 0 ? found : -found - 1, new Entry(key, value));
      }
    }
    return new ScanPrefix(span, order, changed, edge);
  }

  /** Once it is under half full, it takes as many more rows as fit. */
  ScanPrefix refilled(Function<Span, Cursor> scan) {
    if (bytes >= MOST_BYTES / 2 || isWhole()) {
      return this;
    }
    List<Entry> more = new ArrayList<>(rows);
    try (Cursor rest = scan.apply(rest())) {
      for (int sum = bytes; sum <= MOST_BYTES && rest.next(); sum += more.getLast().bytes()) {
        more.add(new Entry(Bytes.wrap(rest.key()), rest.value()));
      }
    }
    return new ScanPrefix(span, order, more, end());
  }

  /** All rows of the span. Those beyond the edge are scanned only if the reader gets that far. */
  Cursor cursor(Function<Span, Cursor> scan) {
    return new Cursor() {
      private int index = -1;
      private @Nullable Cursor beyond;

      @Override
      public boolean next() {
        if (++index == rows.size() && !isWhole()) {
          beyond = scan.apply(rest());
        }
        return beyond == null ? index < rows.size() : beyond.next();
      }

      @Override
      public byte[] key() {
        return beyond == null ? rows.get(index).key.array() : beyond.key();
      }

      @Override
      public Versioned value() {
        return beyond == null ? rows.get(index).value : beyond.value();
      }

      @Override
      public void close() {
        if (beyond != null) {
          beyond.close();
        }
      }
    };
  }

  private boolean isWhole() {
    return edge.equals(end());
  }

  private Bytes end() {
    return order == Order.FORWARD ? span.to() : span.from();
  }

  private Span rest() {
    return order == Order.FORWARD ? new Span(edge, span.to()) : new Span(span.from(), edge);
  }
}
