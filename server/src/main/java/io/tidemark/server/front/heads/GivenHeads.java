package io.tidemark.server.front.heads;

import com.google.protobuf.ByteString;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.history.CarriedHead;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.SignedHead;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.server.heads.HeadSigning;
import io.tidemark.server.heads.LeadersHash;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.HeadReply;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The heads that a node gives its clients, each encoded once for all. Any thread may ask. */
public final class GivenHeads {
  private static final Executor SOON = CompletableFuture.delayedExecutor(5, TimeUnit.MILLISECONDS);
  private static final int TRIES = 200;

  record Unsigned(Head head, String token) {
    String tokenReaching(TxId id) {
      return id.compareTo(head.id()) <= 0 ? token : CarriedHead.unsigned(head.reaching(id)).token();
    }
  }

  /**
   * A signed head, whole and in two parts.
   *
   * @param keyLine the note's last line. It is most of the note and seldom changes
   */
  record Signed(SignedHead whole, String token, ByteString start, ByteString keyLine) {
    static Signed of(SignedHead signed) {
      String note = signed.note().asUtf8();
      int cut = note.lastIndexOf('\n', note.length() - 2) + 1;
      return new Signed(
          signed,
          new CarriedHead(signed.head(), signed.note()).token(),
          ByteString.copyFromUtf8(note.substring(0, cut)),
          ByteString.copyFromUtf8(note.substring(cut)));
    }

    TxId id() {
      return whole.head().id();
    }
  }

  private final Supplier<ReplicaStatus> replicaStatus;
  private final LeadersHash leadersHash;
  private final HeadSigning signing;
  private volatile @Nullable Unsigned unsigned;
  private volatile @Nullable Signed signed;

  public GivenHeads(
      Supplier<ReplicaStatus> replicaStatus, LeadersHash leadersHash, HeadSigning signing) {
    this.replicaStatus = replicaStatus;
    this.leadersHash = leadersHash;
    this.signing = signing;
  }

  /**
   * Signs what is Committed and on this node's disk. Returns the last ID that the node has reported
   * Committed, which may be later.
   */
  public TxId signNow() {
    ReplicaStatus now = replicaStatus.get();
    now.requireServing();
    Unsigned reported = unsigned();
    if (reported == null || now.head() == null) {
      throw new TidemarkException(
          ErrorCode.NOT_FOUND, "this node signs no head yet; it does once every node is upgraded");
    }
    signing.refresh();
    return reported.head().id();
  }

  /** A signed head that reaches the ID, once this node's disk has it. It waits about a second. */
  public CompletableFuture<HeadReply> awaitSigned(TxId id) {
    return awaitSigned(id, TRIES);
  }

  private CompletableFuture<HeadReply> awaitSigned(TxId id, int triesLeft) {
    Signed newest = signed();
    if (newest != null && newest.id().compareTo(id) >= 0) {
      return CompletableFuture.completedFuture(
          HeadReply.newBuilder()
              .setEpoch(newest.whole().head().epoch().toString())
              .setCommitted(Wire.version(newest.id()))
              .setSigner(newest.whole().signer())
              .setNote(newest.whole().note().asUtf8())
              .build());
    }
    if (triesLeft == 0) {
      throw TidemarkException.unavailable("this node's disk lacks " + id + " yet; ask another");
    }
    return CompletableFuture.runAsync(signing::refresh, SOON)
        .thenCompose(_ -> awaitSigned(id, triesLeft - 1));
  }

  /**
   * It reaches all that this node has reported Committed. Null until the node knows of a commit.
   */
  @Nullable Unsigned unsigned() {
    Head own = replicaStatus.get().committedHead();
    if (own == null) {
      return null;
    }
    Head head = leadersHash.extend(own);
    Unsigned last = unsigned;
    if (last == null || !last.head().equals(head)) {
      last = new Unsigned(head, CarriedHead.unsigned(head).token());
      unsigned = last;
    }
    return last;
  }

  /** Null while the node may sign nothing, and until it has signed in its present epoch. */
  @Nullable Signed signed() {
    SignedHead newest = signing.newest().orElse(null);
    Head signable = replicaStatus.get().head();
    if (newest == null || signable == null || !signable.epoch().equals(newest.head().epoch())) {
      return null;
    }
    Signed last = signed;
    if (last == null || !last.whole().equals(newest)) {
      last = Signed.of(newest);
      signed = last;
    }
    return last;
  }
}
