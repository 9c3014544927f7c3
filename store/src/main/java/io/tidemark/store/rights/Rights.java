package io.tidemark.store.rights;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Order;
import io.tidemark.api.Principal;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Catalog;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What {@link Reader#rights} gives, where each look-up must hold in more than one version. */
public abstract class Rights implements Reader {
  public static TidemarkException revoked(Principal caller) {
    return TidemarkException.forbidden("the certificate of " + caller.name() + " is revoked");
  }

  public static TidemarkException beingChanged(Principal caller) {
    return TidemarkException.unavailable(
        "the rights of %s are being changed; try again".formatted(caller.name()));
  }

  /**
   * Whether a run's code is Committed. The test gets the watermark's catalog, if that may differ.
   */
  public abstract boolean hasCommittedCode(Predicate<Catalog> hasTheRunsCode);

  /** Makes the look-up, and throws if the versions differ on it. */
  protected abstract <T> T agreed(Function<Reader, T> lookUp);

  @Override
  public final @Nullable Bytes get(Table table, Bytes key) {
    return agreed(state -> Optional.ofNullable(state.get(table, key))).orElse(null);
  }

  @Override
  public final List<Row> scan(Table table, KeyRange range, Order order, int limit) {
    return agreed(state -> state.scan(table, range, order, limit));
  }

  @Override
  public final List<Row> scanIndex(
      Table table, Index index, KeyRange keys, Order order, @Nullable Row after, int limit) {
    return agreed(state -> state.scanIndex(table, index, keys, order, after, limit));
  }
}
