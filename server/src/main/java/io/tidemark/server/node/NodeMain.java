package io.tidemark.server.node;

import java.nio.file.Path;

/** Runs one node as the whole of a process. */
public final class NodeMain {
  private static final long LOG_QUEUE_BYTES = 4 << 20;

  private NodeMain() {}

  /** Begins to load in the background what a node needs. Only the first call does anything. */
  public static void loadLibraries() {
    Startup.loadLibraries();
  }

  /** Starts a node, closes it on SIGINT or SIGTERM, and returns when it has stopped. */
  public static void run(Path configFile) throws Exception {
    System.setErr(new QueuedOutput(System.err, LOG_QUEUE_BYTES).printStream());
    try {
      loadLibraries();
      Node node = Node.start(configFile);
      Startup.claimHeap();
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(node), "stop-node"));
      node.awaitStop();
    } finally {
      System.err.close();
    }
  }

  private static void stop(Node node) {
    node.close();
    System.err.close();
  }
}
