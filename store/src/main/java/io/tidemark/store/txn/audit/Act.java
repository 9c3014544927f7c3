package io.tidemark.store.txn.audit;

import com.google.common.hash.Hashing;
import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.api.procedure.Table;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One row of the audit trail, which is stored as JSON and stays for good.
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
        (isCut ? details.slice(0, DETAILS_BYTES) : details).asUtf8(),
        isCut ? Hashing.sha256().hashBytes(details.array()).toString() : null,
        null);
  }

  public Act withOutcome(String text) {
    return new Act(at, by, role, certificate, node, act, details, detailsSha256, text);
  }

  /** The row's key, such as {@code 2027-03-01T17:00:00.000Z/00000000000000ff}. */
  public String key(long unique) {
    return keyPrefix(at) + "/" + HexFormat.of().toHexDigits(unique);
  }

  /** What the keys of a millisecond start with. */
  public static String keyPrefix(Instant at) {
    return SORTABLE.format(at);
  }
}
