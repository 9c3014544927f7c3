package io.tidemark.store.data;

import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.api.RequestId;
import io.tidemark.api.Role;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Who asked for a transaction, when, and for what. With the transaction's ID, its {@link Verdict}
 * and its writes, this is its canonical form: the same on every replica, whatever batch it was in.
 *
 * @param millis the wall-clock time that the transaction saw
 * @param procedure the one that was called, or empty for plain writes
 * @param packedId the request ID as {@link RequestId#pack} gives it, or empty if there was none
 * @param fingerprint tells a resend from another request under the same ID; zero without an ID
 */
public record Envelope(
    long millis, Principal caller, String procedure, Bytes packedId, long fingerprint) {
  /** The order is part of the stored format. */
  private static final List<Role> ROLES =
      List.of(Role.MEMBER, Role.OPERATOR, Role.AUDITOR, Role.ADMIN, Role.NODE);

  public @Nullable Bytes requestId() {
    return packedId.isEmpty() ? null : RequestId.unpack(packedId);
  }

  public static int codeOf(Role role) {
    return ROLES.indexOf(role) + 1;
  }

  public static Role roleOf(int code) {
    if (code < 1 || code > ROLES.size()) {
      throw new FormatException("a transaction's caller has the unknown role " + code);
    }
    return ROLES.get(code - 1);
  }
}
