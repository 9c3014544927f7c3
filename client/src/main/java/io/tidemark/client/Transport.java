package io.tidemark.client;

import io.tidemark.client.loop.LoopPool;

/**
 * Network threads, which any number of clients can share. One thread serves all of them for as long
 * as it keeps up, and others join it while it does not. Close the clients first.
 */
public final class Transport implements AutoCloseable {
  final LoopPool loops;

  /** Uses at most this many threads at once. Zero stands for the number of processors. */
  public Transport(int threads) {
    if (threads < 0) {
      throw new IllegalArgumentException("threads cannot be negative, as " + threads + " is");
    }
    int most = threads == 0 ? Runtime.getRuntime().availableProcessors() : threads;
    loops = new LoopPool("tidemark-client", most);
  }

  @Override
  public void close() {
    loops.close();
  }
}
