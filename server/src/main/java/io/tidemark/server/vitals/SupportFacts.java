package io.tidemark.server.vitals;

import com.google.common.base.Ascii;
import io.tidemark.server.config.NodeConfig;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryManagerMXBean;
import java.lang.management.ThreadInfo;
import java.util.Map;

/** What a support bundle says about this process. Options and paths may be secret, and stay out. */
public final class SupportFacts {
  private static final int MOST_FRAMES = 32;
  private static final int MOST_CHARACTERS = 512 << 10;

  private SupportFacts() {}

  public static Map<String, String> machine(NodeConfig config) {
    return Map.of(
        "java", Runtime.version() + " " + System.getProperty("java.vendor"),
        "system", System.getProperty("os.name") + " " + System.getProperty("os.version"),
        "architecture", System.getProperty("os.arch"),
        "cores", String.valueOf(Runtime.getRuntime().availableProcessors()),
        "heap_bytes", String.valueOf(Runtime.getRuntime().maxMemory()),
        "collectors",
            ManagementFactory.getGarbageCollectorMXBeans().stream()
                .map(MemoryManagerMXBean::getName)
                .toList()
                .toString(),
        "budget", config.budget().toString());
  }

  /** Where each thread is. */
  public static String threads() {
    var text = new StringBuilder();
    for (ThreadInfo thread :
        ManagementFactory.getThreadMXBean().dumpAllThreads(false, false, MOST_FRAMES)) {
      text.append(thread.getThreadName()).append(' ').append(thread.getThreadState()).append('\n');
      for (StackTraceElement frame : thread.getStackTrace()) {
        text.append("  at ").append(frame).append('\n');
      }
    }
    return bounded(text.toString());
  }

  /** Cuts a text short, so that the reply fits in a message. */
  public static String bounded(String text) {
    return Ascii.truncate(text, MOST_CHARACTERS, "\n(cut short)\n");
  }
}
