package io.tidemark.store.tree;

import com.google.common.base.Strings;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.Snapshot;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The tree's rows in one version of the state, so they travel with checkpoints, backups and the
 * archive. It only gets rows by key, as a scan would look at the whole window. One thread.
 */
public final class StoredTree {
  public static final Table TABLE = Table.of("sys.tree", Table.Layout.LARGE);
  public static final int SECRET_BYTES = 32;

  private static final Bytes START = Bytes.utf8("start");
  private static final Bytes COUNT = Bytes.utf8("stretches");

  private final Reader state;
  private final long count;
  private final Map<Long, TreeStretch> read = new HashMap<>();

  /**
   * Where the tree begins.
   *
   * @param afterSeqno it has the rows of all later transactions
   * @param secret the key of its salts
   */
  public record Beginning(long afterSeqno, Bytes secret) {}

  public StoredTree(Reader state) {
    this.state = state;
    Bytes counted = state.get(TABLE, COUNT);
    count = counted == null ? 0 : counted.asLong();
  }

  /** Null until the tree has been begun. */
  public static @Nullable Beginning beginning(Reader state) {
    Bytes value = state.get(TABLE, START);
    return value == null ? null : Json.readKnown(value, Beginning.class);
  }

  /**
   * Where a tree that is begun at this version would begin: with the first transaction that was
   * written once all nodes had left release 0.2.0. That is also the first to be dated in order.
   */
  public static long wouldBeginAfter(Snapshot state) {
    LedgerTime.Start start = LedgerTime.start(state);
    return start == null
        ? state.version().seqno()
        : Math.max(start.seqno() - 1, state.retired().through().seqno());
  }

  /** Does nothing if another node has been quicker. */
  public static void begin(Transaction tx, Beginning beginning) {
    if (beginning(tx) == null && tx.retired().through().seqno() <= beginning.afterSeqno) {
      tx.put(TABLE, START, Json.write(beginning));
    }
  }

  /** Does nothing unless the first stretch starts where the stored ones end. */
  public static void store(Transaction tx, List<TreeStretch> stretches) {
    var stored = new StoredTree(tx);
    if (stored.size() == stretches.getFirst().from()) {
      long number = stored.count;
      for (TreeStretch stretch : stretches) {
        tx.put(TABLE, key(number++), stretch.encode());
      }
      tx.put(TABLE, COUNT, Bytes.ofLong(number));
    }
  }

  /** How many leaves the stretches cover. */
  public long size() {
    return count == 0 ? 0 : stretch(count - 1).to();
  }

  /** The place of the last of those, or 0. */
  long lastPlace() {
    return count == 0 ? 0 : stretch(count - 1).lastPlace();
  }

  TreeStretch withLeaf(long leaf) {
    return first(stretch -> stretch.to() > leaf);
  }

  TreeStretch withPlace(long place) {
    return first(stretch -> stretch.lastPlace() >= place);
  }

  private TreeStretch first(Predicate<TreeStretch> isFarEnough) {
    long low = 0;
    for (long high = count - 1; low < high; ) {
      long middle = (low + high) >>> 1;
      if (isFarEnough.test(stretch(middle))) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return stretch(low);
  }

  private TreeStretch stretch(long number) {
    return read.computeIfAbsent(
        number, _ -> TreeStretch.decode(Objects.requireNonNull(state.get(TABLE, key(number)))));
  }

  private static Bytes key(long number) {
    return Bytes.utf8("stretch/" + Strings.padStart(Long.toString(number), 12, '0'));
  }
}
