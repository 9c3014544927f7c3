package io.tidemark.server.front.request;

import io.tidemark.api.Principal;
import io.tidemark.replica.answer.CertifiedCaller;
import io.tidemark.server.front.admission.IdentityBudget;
import java.net.InetAddress;

/**
 * A caller, with its account on this node.
 *
 * @param expiryMillis when the certificate runs out, which a connection may outlive
 */
public record Caller(
    Principal principal, String serial, long expiryMillis, IdentityBudget account, boolean isLocal)
    implements CertifiedCaller {
  /** A caller on another machine. */
  public Caller(Principal principal, String serial, long expiryMillis, IdentityBudget account) {
    this(principal, serial, expiryMillis, account, false);
  }

  /** Whether a connection between these addresses stays on one machine. */
  static boolean staysOnOneMachine(InetAddress from, InetAddress to) {
    return from.isLoopbackAddress() || from.equals(to);
  }
}
