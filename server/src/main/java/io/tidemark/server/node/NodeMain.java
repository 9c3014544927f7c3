package io.tidemark.server.node;

import io.tidemark.server.app.NodeThreads;
import io.tidemark.server.metrics.ProcessUsage;
import io.tidemark.server.thread.Priorities;
import io.tidemark.store.engine.rocks.db.NodeListener;
import io.tidemark.store.os.Exit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Runs one node as the whole of a process. */
public final class NodeMain {
  private static final long LOG_QUEUE_BYTES = 4 << 20;
  private static final int TERMINATED_EXIT_CODE = 143;

  private NodeMain() {}

  /** Begins to load in the background what a node needs. Only the first call does anything. */
  public static void loadLibraries() {
    NodeThreads.markCurrent();
    Startup.loadLibraries();
  }

  /** Starts a node, closes it on SIGINT or SIGTERM, and returns when it has stopped. */
  public static void run(Path configFile) throws Exception {
    System.setErr(new QueuedOutput(System.err, LOG_QUEUE_BYTES).printStream());
    try {
      loadLibraries();
      Node node = start(configFile);
      Startup.claimHeap();
      Priorities.start(ProcessUsage::cpuNanos, node::drainIsBehind);
      node.awaitStop();
    } finally {
      System.err.close();
    }
  }

  /** A node that is still starting cannot be closed, and its disk is fit for a crash. */
  private static Node start(Path configFile) throws IOException {
    var started = new AtomicReference<@Nullable Node>();
    var hook = new Thread(() -> stop(started.get()), "stop-node");
    Runtime.getRuntime().addShutdownHook(hook);
    try {
      NodeListener.enable();
      Node node = Node.start(configFile);
      started.set(node);
      return node;
    } finally {
      if (started.get() == null) {
        Runtime.getRuntime().removeShutdownHook(hook);
      }
    }
  }

  private static void stop(@Nullable Node node) {
    if (node == null) {
      System.err.close();
      Exit.now(TERMINATED_EXIT_CODE);
      return;
    }
    node.close();
    System.err.close();
  }
}
