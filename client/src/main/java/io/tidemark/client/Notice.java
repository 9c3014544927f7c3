package io.tidemark.client;

import com.google.common.base.Throwables;
import io.tidemark.api.TidemarkException;
import org.jspecify.annotations.Nullable;

/** As an error's cause, marks it as the one report that a write of this client is lost. */
final class Notice extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private Notice() {
    super("a write of this client is lost", null, false, false);
  }

  static TidemarkException mark(TidemarkException error) {
    return error.withCause(new Notice());
  }

  /** The marked error, if it is this one or among its causes, as when a future has wrapped it. */
  static @Nullable TidemarkException in(Throwable thrown) {
    for (Throwable each : Throwables.getCausalChain(thrown)) {
      if (each instanceof TidemarkException error && error.getCause() instanceof Notice) {
        return error;
      }
    }
    return null;
  }
}
