package io.tidemark.replica.answer;

import io.tidemark.api.Principal;

/** The holder of a verified certificate. */
public interface CertifiedCaller {
  Principal principal();

  /** The certificate's serial number, in hexadecimal. */
  String serial();
}
