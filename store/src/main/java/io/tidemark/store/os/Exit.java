package io.tidemark.store.os;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.ValueLayout;

/** Ends the process at once. */
public final class Exit {
  private Exit() {}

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
