package io.tidemark.server.front.heads;

import com.google.protobuf.ByteString;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.history.CarriedHead;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.SignedHead;
import io.tidemark.api.history.TreeHead;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.server.heads.HeadSigner;
import io.tidemark.server.heads.LeadersHash;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.HeadReply;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The heads that a node gives its clients, each encoded once for all. Any thread may ask. */
public final class GivenHeads {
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
  record Signed(SignedHead whole, ByteString start, ByteString keyLine) {
    /** It shares an unchanged line with the head before, so that sessions need not compare them. */
    static Signed of(SignedHead signed, @Nullable Signed before) {
      byte[] note = signed.note().array();
      int cut = note.length - 1;
      while (note[cut - 1] != '\n') {
        cut--;
      }
      ByteString bytes = Wire.bytes(signed.note());
      ByteString line = bytes.substring(cut);
      // Buffers are compared many bytes at a time, and byte strings one by one.
      if (before != null
          && before.keyLine.asReadOnlyByteBuffer().equals(line.asReadOnlyByteBuffer())) {
        line = before.keyLine;
      }
      return new Signed(signed, bytes.substring(0, cut), line);
    }

    /** For a header. Sessions have no use for it, and most heads go only to them. */
    String token() {
      return new CarriedHead(whole.head(), whole.note()).token();
    }

    TxId id() {
      return whole.head().id();
    }
  }

  private final Supplier<ReplicaStatus> replicaStatus;
  private final LeadersHash leadersHash;
  private final HeadSigner signer;
  private final Function<Head, TreeHead> treeWithin;
  private volatile @Nullable Unsigned unsigned;
  private volatile @Nullable Signed signed;

  public GivenHeads(
      Supplier<ReplicaStatus> replicaStatus,
      LeadersHash leadersHash,
      HeadSigner signer,
      Function<Head, TreeHead> treeWithin) {
    this.replicaStatus = replicaStatus;
    this.leadersHash = leadersHash;
    this.signer = signer;
    this.treeWithin = treeWithin;
  }

  /** A signed head that reaches all that this node has reported Committed. */
  public SignedHead signNow() {
    replicaStatus.get().requireServing();
    if (replicaStatus.get().terms().isRehearsal()) {
      throw new TidemarkException(
          ErrorCode.NOT_FOUND, "this is a rehearsal of a restore, which gives no heads");
    }
    Signed newest = signed();
    if (newest == null) {
      throw replicaStatus.get().head() == null
          ? new TidemarkException(
              ErrorCode.NOT_FOUND, "this node signs no head yet; it does once it serves")
          : TidemarkException.unavailable("this node's disk lacks the recovery yet; ask another");
    }
    return newest.whole();
  }

  /** The answer to a request for that head. */
  public static HeadReply replyWith(SignedHead signed) {
    return HeadReply.newBuilder()
        .setEpoch(signed.head().epoch().toString())
        .setCommitted(Wire.version(signed.head().id()))
        .setSigner(signed.signer())
        .setNote(signed.note().asUtf8())
        .build();
  }

  /**
   * It reaches all that this node has reported Committed. Null until the node knows of a commit,
   * and in a rehearsal, whose heads the real cluster would call lost.
   */
  @Nullable Unsigned unsigned() {
    ReplicaStatus now = replicaStatus.get();
    Head own = now.committedHead();
    if (own == null || now.terms().isRehearsal()) {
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

  /**
   * It reaches all that this node has reported Committed, since only a signed head can stop a
   * cluster that has lost that. Null while the node may sign nothing of its present epoch.
   */
  @Nullable Signed signed() {
    Unsigned reported = unsigned();
    Head onDisk = replicaStatus.get().head();
    if (reported == null || onDisk == null || !onDisk.epoch().equals(reported.head().epoch())) {
      return null;
    }
    Signed last = signed;
    return last != null && reaches(last, reported.head()) ? last : sign(reported.head());
  }

  /** A commit wakes all loops at once, and one of them signs for the rest. */
  private synchronized Signed sign(Head head) {
    Signed last = signed;
    if (last == null || !reaches(last, head)) {
      last = Signed.of(signer.sign(head, treeWithin.apply(head)), last);
      signed = last;
    }
    return last;
  }

  private boolean reaches(Signed known, Head head) {
    return known.id().compareTo(head.id()) >= 0
        && known.whole().head().epoch().equals(head.epoch())
        && signer.hasPresentCertificate(known.whole());
  }
}
