package io.tidemark.client;

import io.tidemark.api.TxId;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ReadOptions;

/** Which version a read sees. Immutable. */
public final class View {
  /** A node's newest version, which may still be undone. Includes this client's writes. */
  public static final View CURRENT = of(io.tidemark.wire.v1.View.VIEW_CURRENT);

  /** A committed version. Includes this client's Committed writes, but may lag behind others'. */
  public static final View COMMITTED = of(io.tidemark.wire.v1.View.VIEW_COMMITTED);

  /** A committed version with everything that anyone had seen Committed when the read began. */
  public static final View LINEARIZABLE = of(io.tidemark.wire.v1.View.VIEW_LINEARIZABLE);

  private final ReadOptions options;

  private View(ReadOptions options) {
    this.options = options;
  }

  /** Exactly this version: a committed one within the retention, or one that a read returned. */
  public static View at(TxId version) {
    return new View(ReadOptions.newBuilder().setAt(Wire.version(version)).build());
  }

  /**
   * This view once it also includes the given transaction. {@link TxId#ZERO} waits for nothing, not
   * even for this client's own writes.
   */
  public View after(TxId id) {
    return new View(options.toBuilder().setAfter(Wire.version(id)).build());
  }

  ReadOptions options() {
    return options;
  }

  private static View of(io.tidemark.wire.v1.View view) {
    return new View(ReadOptions.newBuilder().setView(view).build());
  }
}
