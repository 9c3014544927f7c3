package io.tidemark.ledger;

import io.tidemark.api.json.RefusesNull;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Replaces the details of accounts, all or none, and raises the revision of each. */
public record Amend(List<Change> changes) {
  public static final int MAX_CHANGES = 100;

  public Amend {
    changes = Require.items("changes", changes, MAX_CHANGES);
  }

  /**
   * New details for one account.
   *
   * @param ifRevision declines unless the account is at this revision; null for any
   */
  public record Change(String account, String details, @RefusesNull @Nullable Long ifRevision) {
    public Change {
      Require.owned("account", account);
      Require.text("details", Require.present("details", details));
    }
  }
}
