package io.tidemark.store.os;

import com.google.common.collect.Sets;
import io.tidemark.api.TidemarkException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A copy of what an application's exception says. Its message and its cause are the application's
 * code too, which may work once and then fail on whichever of the node's threads logs them.
 */
public final class ForeignFailure extends RuntimeException {
  private static final long serialVersionUID = 1L;

  /** The name of the class loaders of a node's jars. */
  public static final String JAR_LOADER = "applications";

  /** Of an exception, its causes and what they suppressed. A log recurses through them all. */
  private static final int MOST_PARTS = 256;

  private final String name;

  private ForeignFailure(Throwable of, @Nullable String text, @Nullable Throwable cause) {
    super(of.getClass().getName() + (text == null ? "" : ": " + text), cause);
    name = of.getClass().getName();
  }

  /** The name of the exception's class, or of the class that it stands for. */
  public static String nameOf(Throwable thrown) {
    return thrown instanceof ForeignFailure copy ? copy.name : thrown.getClass().getName();
  }

  /**
   * The exception itself if no part of it has a jar's class, and otherwise a copy. A refusal stays
   * one. The result has no circle of causes.
   */
  public static Throwable describable(Throwable thrown) {
    Throwable harmless;
    try {
      harmless = copyIfForeign(thrown, Sets.newIdentityHashSet());
    } catch (Throwable e) {
      harmless = new ForeignFailure(thrown, "describing it threw " + e.getClass().getName(), null);
    }
    return harmless instanceof ForeignFailure && thrown instanceof TidemarkException refusal
        ? new TidemarkException(
                refusal.code(),
                refusal.getMessage(),
                refusal.retryAfter(),
                refusal.version().orElse(null))
            .withCause(harmless)
        : harmless;
  }

  @SuppressWarnings("ReferenceEquality") // A part's equals is the application's code too.
  private static Throwable copyIfForeign(Throwable part, Set<Throwable> seen) {
    if (!seen.add(part)) {
      return new ForeignFailure(part, "as above", null);
    }
    if (seen.size() > MOST_PARTS) {
      throw new IllegalArgumentException("too many causes");
    }
    Throwable cause = part.getCause();
    var copy =
        new ForeignFailure(
            part, part.getMessage(), cause == null ? null : copyIfForeign(cause, seen));
    copy.setStackTrace(part.getStackTrace());
    List<Throwable> suppressed = List.of(part.getSuppressed());
    boolean isOwn = isOwn(part.getClass().getClassLoader()) && copy.getCause() == cause;
    for (Throwable each : suppressed) {
      Throwable copied = copyIfForeign(each, seen);
      copy.addSuppressed(copied);
      isOwn &= copied == each;
    }
    return isOwn ? part : copy;
  }

  private static boolean isOwn(@Nullable ClassLoader loader) {
    return loader == null || (!JAR_LOADER.equals(loader.getName()) && isOwn(loader.getParent()));
  }

  /** It gets the trace of what it stands for. */
  @Override
  public synchronized Throwable fillInStackTrace() {
    return this;
  }
}
