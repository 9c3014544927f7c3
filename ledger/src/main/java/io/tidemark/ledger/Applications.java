package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.Names;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Transaction;
import org.jspecify.annotations.Nullable;

/**
 * An application as a grantee or a hold's controller, where it is spelt {@code app:NAME}. No
 * member's name has a colon, so the two never meet.
 */
final class Applications {
  private static final String PREFIX = "app:";

  private Applications() {}

  static boolean isOne(String party) {
    return party.startsWith(PREFIX);
  }

  static void requireWellFormed(String field, String party) {
    if (!isOne(party) || !Names.isValid(party, PREFIX.length(), party.length())) {
      throw TidemarkException.badRequest(
          "%s must be app:NAME with an application's name, not %s"
              .formatted(field, Bytes.utf8(party)));
    }
  }

  /** A misspelt name would lock a hold's funds, or leave a grant to whoever takes it later. */
  static void requireActive(Transaction tx, String party) {
    if (!tx.hasApplication(party.substring(PREFIX.length()))) {
      throw Declines.NO_SUCH_APPLICATION;
    }
  }

  /** The application that has called the ledger, or null if a client has. */
  static @Nullable String calling(Transaction tx) {
    String name = tx.callingApplication();
    return name == null ? null : PREFIX + name;
  }
}
