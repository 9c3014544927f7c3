package io.tidemark.server.provenance;

import io.tidemark.api.Bytes;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.HeadNote;
import io.tidemark.log.Ancestry;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.server.heads.HeadSigner;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.function.Supplier;

/**
 * Signs statements as one node. Any thread but the core's may call it.
 *
 * @param authorities those that each note carries, for a reader who has no cluster's folder
 */
public record Attestor(
    HeadSigner signer,
    Supplier<ReplicaStatus> replicaStatus,
    Supplier<List<X509Certificate>> authorities) {
  /** The name of a note's line that holds an authority's certificate. */
  static final String AUTHORITY_LINE = "tidemark/authority";

  /**
   * False while the node's data is as release 0.2.0 left it, so that the archive's end may be
   * unsigned. A node that has stopped has no head, but its last term's hash shows the upgrade too.
   */
  public static boolean signs(ReplicaStatus node) {
    return node.head() != null
        || (node.ancestry() != null && node.terms().hashOf(node.committed().term()) != 0);
  }

  /** Whether this node {@link #signs} now. */
  public boolean isActive() {
    return signs(replicaStatus.get());
  }

  /** Whether every node signed by the time that it had committed this sequence number. */
  public boolean wasSigningAt(long seqno) {
    ReplicaStatus now = replicaStatus.get();
    return seqno > now.committed().seqno()
        ? signs(now)
        : now.terms().hashOf(now.terms().termAt(seqno)) != 0;
  }

  /** The node's newest head and the statement, signed. */
  public Bytes sign(String statement) {
    Bytes note = signer.sign(head(), statement).note();
    for (X509Certificate authority : authorities.get()) {
      note =
          note.concat(
              Bytes.utf8(
                  new HeadNote.Signature(AUTHORITY_LINE, Provenance.encode(authority)).line()));
    }
    return note;
  }

  private Head head() {
    ReplicaStatus now = replicaStatus.get();
    if (now.head() != null) {
      return now.head();
    }
    Ancestry ancestry = now.ancestry();
    if (ancestry == null) {
      throw TidemarkException.unavailable("this node has no history yet; ask another");
    }
    long seqno = now.committed().seqno();
    return now.terms().truncateAfter(seqno).head(ancestry.id(), seqno, 0);
  }
}
