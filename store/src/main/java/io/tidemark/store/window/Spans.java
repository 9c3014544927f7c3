package io.tidemark.store.window;

import io.tidemark.store.data.ByteSlice;
import io.tidemark.store.data.Family;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** An immutable union of spans, which tests a key where it lies, in logarithmic time. */
public final class Spans {
  public static final Spans NONE = new Spans(new byte[0][], new SpaceFilter());

  /** Ascending. A key is inside if an odd number of these are at or below it. */
  private final byte[][] edges;

  private final SpaceFilter spaces;
  private final boolean touchesRecord;

  private Spans(byte[][] edges, SpaceFilter spaces) {
    this.spaces = spaces;
    this.edges = edges;
    this.touchesRecord = Arrays.stream(edges).anyMatch(edge -> edge[0] == Family.RECORD.code());
  }

  public static Spans of(Collection<Span> spans) {
    if (spans.isEmpty()) {
      return NONE;
    }
    var spaces = new SpaceFilter();
    spans.forEach(spaces::add);
    List<byte[]> edges = new ArrayList<>();
    for (Span span : spans.stream().sorted(Comparator.comparing(Span::from)).toList()) {
      byte[] to = span.to().array();
      if (edges.isEmpty() || Arrays.compareUnsigned(edges.getLast(), span.from().array()) < 0) {
        edges.add(span.from().array());
        edges.add(to);
      } else if (Arrays.compareUnsigned(edges.getLast(), to) < 0) {
        edges.set(edges.size() - 1, to);
      }
    }
    return new Spans(edges.toArray(byte[][]::new), spaces);
  }

  public boolean isEmpty() {
    return edges.length == 0;
  }

  public boolean contains(byte[] key) {
    return contains(key, 0, key.length);
  }

  /** Whether any of them is in a table of the record. */
  boolean touchesRecord() {
    return touchesRecord;
  }

  boolean contains(ByteSlice key) {
    return contains(key.array(), key.offset(), key.length());
  }

  boolean contains(byte[] bytes, int offset, int length) {
    if (!spaces.mayHold(bytes, offset, length)) {
      return false;
    }
    int low = 0;
    int high = edges.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      byte[] edge = edges[middle];
      if (Arrays.compareUnsigned(edge, 0, edge.length, bytes, offset, offset + length) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return (low & 1) == 1;
  }
}
