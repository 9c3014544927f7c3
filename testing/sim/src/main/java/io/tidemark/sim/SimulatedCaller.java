package io.tidemark.sim;

import io.tidemark.api.Principal;
import io.tidemark.replica.answer.CertifiedCaller;

/** The holder of a certificate. */
record SimulatedCaller(Principal principal, String serial) implements CertifiedCaller {
  /** One whose certificate is never revoked. */
  SimulatedCaller(Principal principal) {
    this(principal, "01");
  }
}
