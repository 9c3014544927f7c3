package io.tidemark.lab.cluster;

import io.tidemark.server.node.NodeMain;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;

/** The main class of a node in a local cluster. */
public final class LocalNode {
  private LocalNode() {}

  /**
   * Runs a node of a local cluster. Its standard input is a lifeline: it closes when the process
   * that started the node ends, however that ends, and the node goes with it.
   */
  public static void main(String[] arguments) throws Exception {
    Thread.ofPlatform().daemon().name("lifeline").start(LocalNode::haltWhenOrphaned);
    try {
      NodeMain.run(Path.of(arguments[0]));
    } catch (Exception e) {
      // Threads of a half-started node would otherwise keep the process alive.
      Thread.currentThread()
          .getUncaughtExceptionHandler()
          .uncaughtException(Thread.currentThread(), e);
      System.exit(1);
    }
  }

  private static void haltWhenOrphaned() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      System.err.println("the lifeline broke: " + e);
    }
    Runtime.getRuntime().halt(1);
  }
}
