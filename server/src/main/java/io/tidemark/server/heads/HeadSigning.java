package io.tidemark.server.heads;

import io.tidemark.api.history.Head;
import io.tidemark.api.history.SignedHead;
import io.tidemark.api.history.TreeHead;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps a node's newest signed head. Any thread but the core's may call it. */
public final class HeadSigning {
  private static final Duration PERIOD = Duration.ofMillis(100);

  private final HeadSigner signer;
  private final Supplier<@Nullable Head> signable;
  private final Function<Head, TreeHead> treeWithin;
  private volatile Optional<SignedHead> newest = Optional.empty();

  /** {@code signable} gives the newest head that is Committed and on this node's own disk. */
  public HeadSigning(
      HeadSigner signer, Supplier<@Nullable Head> signable, Function<Head, TreeHead> treeWithin) {
    this.treeWithin = treeWithin;
    this.signer = signer;
    this.signable = signable;
  }

  /** Empty until this process has had something to sign. One volatile read. */
  public Optional<SignedHead> newest() {
    return newest;
  }

  /** Signs if the head has moved, or the node's certificate was rotated. */
  public synchronized void refresh() {
    Head head = signable.get();
    if (head != null
        && newest
            .filter(last -> last.head().equals(head) && signer.hasPresentCertificate(last))
            .isEmpty()) {
      newest = Optional.of(signer.sign(head, treeWithin.apply(head)));
    }
  }

  /** One turn of the signing thread. Returns the nanoseconds until the next. */
  public long step() {
    refresh();
    return PERIOD.toNanos();
  }
}
