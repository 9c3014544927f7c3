package io.tidemark.replica.answer;

import io.tidemark.api.Principal;

/** The holder of a verified certificate. */
public interface CertifiedCaller {
  Principal principal();

  /** The certificate's serial number, in hexadecimal. */
  String serial();

  /**
   * Whether root or the node's user has opened the connection, on the node's machine. It may be
   * slow.
   */
  default boolean ownsTheMachine() {
    return false;
  }

  /**
   * Whether a node that cannot learn of revocations still shows this caller data. Somebody must be
   * able to read the books in an outage, and whoever owns the machine can read the data folder,
   * revoked or not.
   */
  default boolean readsInAnOutage() {
    return principal().role().runsTheCluster() && ownsTheMachine();
  }
}
