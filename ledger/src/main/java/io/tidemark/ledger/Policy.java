package io.tidemark.ledger;

import io.tidemark.api.json.RefusesNull;
import org.jspecify.annotations.Nullable;

/**
 * Names the procedure that is asked about every member's payment, and may decline it.
 *
 * @param procedure one that takes a {@link ProposedPayment}; null to have no policy
 */
public record Policy(@RefusesNull @Nullable String procedure) {
  public Policy {
    if (procedure != null) {
      Require.name("procedure", procedure);
    }
  }
}
