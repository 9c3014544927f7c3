package io.tidemark.server.peer;

import io.tidemark.api.history.Head;
import io.tidemark.server.identity.Identity;
import io.tidemark.wire.v1.Peer.Greeting;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What nodes that refuse each other still say in their greetings, so that a cluster which has been
 * replaced finds that out. Only the word of a node in good standing counts. Thread-safe; the
 * listeners are called on the set-up thread, and must not block.
 */
public final class Dismissals {
  private final long incarnation;
  private volatile Supplier<@Nullable Head> ownHead = () -> null;
  private volatile BiConsumer<Head, Identity> onRecovery = (_, _) -> {};
  private volatile Consumer<String> onTakeOver = _ -> {};
  private volatile boolean hasTakenOver;

  Dismissals(long incarnation) {
    this.incarnation = incarnation;
  }

  /** Shows revoked nodes this node's head after a recovery, and takes such heads from others. */
  public void exchangeHeads(Supplier<@Nullable Head> own, BiConsumer<Head, Identity> listener) {
    ownHead = own;
    onRecovery = listener;
  }

  /** The listener is told, in words, each time that a later incarnation says it has taken over. */
  public void onTakeOver(Consumer<String> listener) {
    onTakeOver = listener;
  }

  /** Sets whether this node's greetings say that its cluster has replaced the earlier ones. */
  public void setTakenOver(boolean isSo) {
    hasTakenOver = isSo;
  }

  Greeting.Builder toAnyNode() {
    return Greeting.newBuilder().setIncarnation(incarnation).setTookOver(hasTakenOver);
  }

  Greeting toRevokedNode() {
    Greeting.Builder greeting = toAnyNode().setRefusal("its certificate is revoked or has expired");
    Head head = ownHead.get();
    if (head != null && head.epoch().firstTerm() > 0) {
      greeting.setHead(ProofsCodec.encode(head));
    }
    return greeting.build();
  }

  void hear(Greeting theirs, Identity from) {
    if (theirs.getTookOver() && theirs.getIncarnation() > incarnation) {
      onTakeOver.accept(
          "the archive was taken over by incarnation %d, as one of its nodes says"
              .formatted(theirs.getIncarnation()));
    }
    if (theirs.hasHead() && theirs.getIncarnation() == incarnation) {
      onRecovery.accept(ProofsCodec.decode(theirs.getHead()), from);
    }
  }
}
