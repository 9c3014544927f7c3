package io.tidemark.store.os;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/** Ends the process at once. */
public final class Exit {
  private Exit() {}

  /**
   * From now on, an ordinary exit runs Java's handlers as ever, but none that a native library has
   * registered so far. Says whether the C library allows that.
   */
  public static boolean skipNativeHandlers() {
    if (!Libc.has("on_exit")) {
      return false;
    }
    var signature =
        FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.ADDRESS, ValueLayout.ADDRESS);
    // The newest handler runs first, and is given the exit code.
    MemorySegment handler = Linker.nativeLinker().defaultLookup().findOrThrow("_exit");
    try {
      return (int) Libc.function("on_exit", signature).invokeExact(handler, MemorySegment.NULL)
          == 0;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call on_exit", e);
    }
  }

  /**
   * Runs no handler, neither Java's nor a native library's. {@link Runtime#halt} does run
   * RocksDB's, which waits for compactions that may last hours, or that are stuck calling into the
   * stopped JVM.
   */
  public static void now(int code) {
    try {
      Libc.function("_exit", FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT)).invokeExact(code);
    } catch (Throwable e) {
      Runtime.getRuntime().halt(code);
    }
  }
}
