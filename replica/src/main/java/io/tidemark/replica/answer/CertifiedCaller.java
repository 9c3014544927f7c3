package io.tidemark.replica.answer;

import io.tidemark.api.Principal;

/** The holder of a verified certificate. */
public interface CertifiedCaller {
  Principal principal();

  /** The certificate's serial number, in hexadecimal. */
  String serial();

  /** Whether the connection began on the node's own machine. */
  default boolean isLocal() {
    return false;
  }

  /**
   * Whether a node that cannot learn of revocations still shows this caller data. Somebody must be
   * able to read the books in an outage, and a login to the node's machine is a second proof beside
   * the certificate.
   */
  default boolean readsInAnOutage() {
    return isLocal() && principal().role().runsTheCluster();
  }
}
