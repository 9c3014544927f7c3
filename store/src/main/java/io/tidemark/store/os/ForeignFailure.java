package io.tidemark.store.os;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Stands for an application's exception that cannot be described. Its message and its cause are the
 * application's code too, and would fail on whichever of the node's threads logs them.
 */
public final class ForeignFailure extends RuntimeException {
  private static final long serialVersionUID = 1L;

  /** Of an exception, its causes and what they suppressed. A log recurses through them all. */
  private static final int MOST_PARTS = 256;

  private ForeignFailure(Throwable thrown, Throwable inDescribing) {
    super(
        "%s was thrown, and describing it threw %s"
            .formatted(thrown.getClass().getName(), inDescribing.getClass().getName()));
    try {
      setStackTrace(thrown.getStackTrace());
    } catch (Throwable _) { // That too may be overridden.
      setStackTrace(new StackTraceElement[0]);
    }
  }

  /** The exception itself if a log can describe it, and otherwise one that names it. */
  public static Throwable describable(Throwable thrown) {
    return insteadOf(thrown).<Throwable>map(standIn -> standIn).orElse(thrown);
  }

  /** Present if a log cannot describe the exception. */
  public static Optional<ForeignFailure> insteadOf(Throwable thrown) {
    try {
      describe(thrown, Sets.newIdentityHashSet());
      return Optional.empty();
    } catch (Throwable e) {
      return Optional.of(new ForeignFailure(thrown, e));
    }
  }

  private static void describe(Throwable thrown, Set<Throwable> seen) {
    if (!seen.add(thrown)) {
      return;
    }
    if (seen.size() > MOST_PARTS) {
      throw new IllegalArgumentException("too many causes");
    }
    var _ = thrown.getMessage();
    var _ = thrown.toString();
    var _ = List.of(thrown.getStackTrace());
    for (Throwable suppressed : thrown.getSuppressed()) {
      describe(suppressed, seen);
    }
    Throwable cause = thrown.getCause();
    if (cause != null) {
      describe(cause, seen);
    }
  }
}
