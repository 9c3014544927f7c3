package io.tidemark.server.app;

import java.lang.StackWalker.Option;
import java.lang.StackWalker.StackFrame;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Marks each thread that the node's code makes, directly or through a library's pool, even in the
 * middle of a procedure. Marks are handed down, so a thread made on the common pool gets none.
 */
public final class NodeThreads {
  private static final Pattern NODES_CODE =
      Pattern.compile("io\\.tidemark\\.(server|replica|store)\\..*");

  /** A method reference, such as {@code Thread::startVirtualThread}, has only a hidden frame. */
  private static final StackWalker MAKERS =
      StackWalker.getInstance(Set.of(Option.RETAIN_CLASS_REFERENCE, Option.SHOW_HIDDEN_FRAMES));

  private static final ThreadLocal<Boolean> MARK = new Mark();

  private NodeThreads() {}

  /** Call it on the node's first thread, before that makes any other. */
  public static void markCurrent() {
    MARK.set(true);
  }

  static boolean isCurrentMarked() {
    return Boolean.TRUE.equals(MARK.get());
  }

  private static boolean isOfAJar(Class<?> code) {
    return code.getClassLoader() instanceof ApplicationLoader;
  }

  private static final class Mark extends InheritableThreadLocal<Boolean> {
    /** Java calls it in the new thread's constructor, so the stack shows who makes that. */
    @Override
    protected Boolean childValue(Boolean ofMaker) {
      return MAKERS.walk(
          frames ->
              frames
                  .<Class<?>>map(StackFrame::getDeclaringClass)
                  .filter(code -> code != Mark.class)
                  .filter(code -> isOfAJar(code) || NODES_CODE.matcher(code.getName()).matches())
                  .limit(1)
                  .anyMatch(code -> !isOfAJar(code)));
    }
  }
}
