package io.tidemark.lab.load;

import io.tidemark.api.TidemarkException;

/** A load's payments cannot be checked, because some have left the nodes and the archive too. */
public final class RowsGoneException extends RuntimeException {
  private static final long serialVersionUID = 1;

  RowsGoneException(TidemarkException cause) {
    super(
        "the payments and legs were not checked, since the archive no longer has the retired ones: "
            + cause.getMessage(),
        cause);
  }
}
