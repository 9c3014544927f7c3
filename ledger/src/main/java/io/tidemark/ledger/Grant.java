package io.tidemark.ledger;

import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/**
 * Sets what another member may do with what the caller owns.
 *
 * @param account one of the caller's accounts, or null for everything of the caller's. Then {@link
 *     Level#NONE} also withdraws the grants on single accounts
 */
public record Grant(String grantee, Level level, @Nullable String account) {
  public Grant {
    Require.name("grantee", grantee);
    Require.present("level", level);
    if (account != null) {
      Require.owned("account", account);
    }
  }

  /** Each level includes those before it. */
  public enum Level {
    @JsonProperty("none")
    NONE,
    @JsonProperty("read")
    READ,
    @JsonProperty("spend")
    SPEND
  }
}
