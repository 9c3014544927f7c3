package io.tidemark.lab.bench.wide;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.TxId;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * One way into a store, and its table {@link #TABLE}. Calls block, and any thread may make them.
 */
public interface Door extends AutoCloseable {
  String TABLE = "bench.wide";

  /** Which version a read sees. */
  enum Sight {
    CURRENT,
    COMMITTED,
    LINEARIZABLE,
    AT_VERSION
  }

  String name();

  /** Writes rows in one transaction. */
  void put(Map<Bytes, Bytes> rows);

  /** Makes sure that everything written is committed and readable here, and names that version. */
  @CanIgnoreReturnValue
  TxId settle();

  /** Reads keys that exist; {@code version} is for {@link Sight#AT_VERSION}. */
  List<Bytes> get(List<Bytes> keys, Sight sight, TxId version);

  /** The values in a range, in the committed view. */
  List<Bytes> scan(KeyRange range);

  /** Reads a key that exists and that nobody else writes, and replaces it in one transaction. */
  void update(Bytes key, UnaryOperator<Bytes> change);

  /** A door that has a feed, which the embedded store has not. */
  interface WithFeed extends Door {
    /** Counts the table's changes after one version up to another. */
    long follow(TxId after, TxId through);
  }

  @Override
  void close();
}
