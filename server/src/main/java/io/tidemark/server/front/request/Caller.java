package io.tidemark.server.front.request;

import io.tidemark.api.Principal;
import io.tidemark.replica.answer.CertifiedCaller;
import io.tidemark.server.front.admission.IdentityBudget;
import java.net.InetAddress;
import java.util.function.Supplier;

/**
 * A caller, with its account on this node.
 *
 * @param expiryMillis when the certificate runs out, which a connection may outlive
 */
public record Caller(
    Principal principal,
    String serial,
    long expiryMillis,
    IdentityBudget account,
    Supplier<Boolean> isOwner)
    implements CertifiedCaller {
  /** A caller on another machine. */
  public Caller(Principal principal, String serial, long expiryMillis, IdentityBudget account) {
    this(principal, serial, expiryMillis, account, () -> false);
  }

  @Override
  public boolean ownsTheMachine() {
    return isOwner.get();
  }

  /** Whether its untaken replies leave this identity no room for another large one. */
  public boolean hasFilledItsShare() {
    return UntakenReplies.fill(account.replyBytes());
  }

  /** Whether a connection between these addresses stays on one machine. */
  static boolean staysOnOneMachine(InetAddress from, InetAddress to) {
    return from.isLoopbackAddress() || from.equals(to);
  }
}
