package io.tidemark.replica.receipt;

import io.tidemark.api.Bytes;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.HeadNote;
import io.tidemark.log.Membership;
import io.tidemark.wire.v1.Peer;
import java.util.Collection;
import java.util.List;

/** What countersigning needs of its node. Only the tree's thread calls it. */
public interface SigningHost {
  String name();

  Bytes publicKey();

  /**
   * This node's signature lines for a head's text: its signature as C2SP's log, its cosignature, a
   * second cosignature with its key for heads, and its certificate's endorsement of that key.
   */
  List<HeadNote.Signature> countersign(Epoch epoch, Bytes text);

  /** The latest list in the node's log. */
  Membership members();

  /** The serial numbers of the revoked certificates, as sessions are told them. */
  Collection<String> revokedSerials();

  /** Sends a message to every other member. It may be lost. */
  void broadcast(Peer.Countersigned message);

  /** Bytes that nobody can guess. */
  Bytes newSecret(int length);
}
