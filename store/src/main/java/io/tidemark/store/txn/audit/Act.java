package io.tidemark.store.txn.audit;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.api.procedure.Table;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Base64;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One row of the audit trail, which stays for good. It is stored as JSON, or as a {@link
 * PackedCall}.
 *
 * @param by the name in the certificate; or, with the role {@code login}, a user of a machine
 * @param certificate its serial number; null for a login
 * @param node the node that was asked; null for a call, which any node may run
 * @param act a procedure's name, or that of another request, such as {@code transfer_leader}
 * @param details the arguments, as the text of their JSON
 * @param detailsSha256 the hash of all the details, if they were too long to keep whole
 * @param outcome what the node answered; null for a call, whose row exists only if it took effect
 */
public record Act(
    Instant at,
    String by,
    String role,
    @Nullable String certificate,
    @Nullable String node,
    String act,
    String details,
    @Nullable String detailsSha256,
    @Nullable String outcome) {
  public static final Table TABLE = Table.of("sys.audit", Table.Layout.LARGE);

  public static final int DETAILS_BYTES = 4096;

  private static final DateTimeFormatter SORTABLE =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSS'Z'", Locale.ROOT)
          .withZone(ZoneOffset.UTC);

  private static final Base64.Encoder UNIQUE = Base64.getUrlEncoder().withoutPadding();

  /** An act of a certificate's holder, with no outcome yet. */
  public static Act of(
      Instant at, Principal by, String serial, @Nullable String node, String act, Bytes details) {
    boolean isCut = details.length() > DETAILS_BYTES;
    return new Act(
        at,
        by.name(),
        by.role().name().toLowerCase(Locale.ROOT),
        serial,
        node,
        act,
        cut(details).asUtf8(),
        isCut ? hash(details).toString() : null,
        null);
  }

  static Bytes cut(Bytes details) {
    return details.length() > DETAILS_BYTES ? details.slice(0, DETAILS_BYTES) : details;
  }

  static HashCode hash(Bytes details) {
    return Hashing.sha256().hashBytes(details.array());
  }

  public Act begunAt(Instant time) {
    return new Act(time, by, role, certificate, node, act, details, detailsSha256, outcome);
  }

  public Act withOutcome(String text) {
    return new Act(at, by, role, certificate, node, act, details, detailsSha256, text);
  }

  /** The row's key, such as {@code 2027-03-01T17:00:00.000Z/AAAAAAAAAP8}. */
  public String key(long unique) {
    return key(at, unique);
  }

  static String key(Instant at, long unique) {
    return keyPrefix(at) + "/" + UNIQUE.encodeToString(Bytes.ofLong(unique).array());
  }

  /** What the keys of a millisecond start with. */
  public static String keyPrefix(Instant at) {
    return SORTABLE.format(at);
  }
}
