package io.tidemark.sim;

import io.tidemark.api.Principal;
import io.tidemark.replica.answer.CertifiedCaller;

/** A caller whose certificate is never revoked. */
record SimulatedCaller(Principal principal) implements CertifiedCaller {
  @Override
  public String serial() {
    return "01";
  }
}
