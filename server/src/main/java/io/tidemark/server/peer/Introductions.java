package io.tidemark.server.peer;

import com.google.common.base.Utf8;
import io.tidemark.log.NodeId;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * What a node that has joined the cluster says of itself in its greetings. A member that was away
 * then may have nobody else left to learn of it from. Thread-safe.
 */
public final class Introductions {
  /** What is left of a greeting's 1,024 bytes. A longer introduction is not sent. */
  private static final int MOST_BYTES = 900;

  private volatile Supplier<String> own = () -> "";
  private volatile BiConsumer<NodeId, String> listener = (_, _) -> {};

  /**
   * The listener hears only nodes of this incarnation that are in good standing. Both are called on
   * the set-up thread, and must not block.
   */
  public void exchange(Supplier<String> own, BiConsumer<NodeId, String> listener) {
    this.own = own;
    this.listener = listener;
  }

  String own() {
    String text = own.get();
    return Utf8.encodedLength(text) <= MOST_BYTES ? text : "";
  }

  void hear(NodeId from, String introduction) {
    if (!introduction.isEmpty()) {
      listener.accept(from, introduction);
    }
  }
}
