package io.tidemark.ledger;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.json.RefusesNull;
import org.jspecify.annotations.Nullable;

/**
 * Sets what another member, or an application, may do with what the caller owns.
 *
 * @param grantee a member, or {@code app:NAME}. That application's procedures may then spend,
 *     whoever calls them
 * @param account one of the caller's accounts, or null for everything of the caller's. Then {@link
 *     Level#NONE} also withdraws the grants on single accounts
 */
public record Grant(String grantee, Level level, @RefusesNull @Nullable String account) {
  public Grant {
    if (!Applications.isOne(Require.present("grantee", grantee))) {
      Require.name("grantee", grantee);
    } else if (level == Level.READ) {
      throw TidemarkException.badRequest(
          "an application reads every table already, so its level must be spend or none");
    } else {
      Applications.requireWellFormed("grantee", grantee);
    }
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
