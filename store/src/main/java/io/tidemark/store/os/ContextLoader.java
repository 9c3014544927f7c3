package io.tidemark.store.os;

import org.jspecify.annotations.Nullable;

/**
 * Sets the thread's context class loader until it is closed. Libraries look there for their
 * services and resources, so it must be an application's own while that one's code runs.
 */
public final class ContextLoader implements AutoCloseable {
  /** An application whose classes are not on the program's class path. */
  public interface Owner {
    ClassLoader loader();
  }

  private final @Nullable ClassLoader before = current();

  private ContextLoader() {}

  public static @Nullable ClassLoader current() {
    return Thread.currentThread().getContextClassLoader();
  }

  /** With null, the thread keeps the loader that it has. */
  public static ContextLoader use(@Nullable ClassLoader loader) {
    var scope = new ContextLoader();
    if (loader != null) {
      Thread.currentThread().setContextClassLoader(loader);
    }
    return scope;
  }

  @Override
  public void close() {
    Thread.currentThread().setContextClassLoader(before);
  }
}
