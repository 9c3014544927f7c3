package io.tidemark.store.os;

import com.google.common.base.Throwables;

/** Stops an application's code in a heap that something else has filled, so it is not to blame. */
public final class HeapShortage extends OutOfMemoryError {
  private static final long serialVersionUID = 1L;

  public HeapShortage() {
    super("other work has left less than a quarter of the node's heap");
  }

  /** Whether one has caused this failure, which must be {@link ForeignFailure#describable}. */
  public static boolean isBehind(Throwable failure) {
    return Throwables.getCausalChain(failure).stream().anyMatch(HeapShortage.class::isInstance);
  }
}
