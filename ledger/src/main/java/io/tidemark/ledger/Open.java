package io.tidemark.ledger;

import io.tidemark.api.TidemarkException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Opens accounts, all or none. An account that is already open with the same currency and opening
 * balance is left as it is, so a load can be run again.
 */
public record Open(List<NewAccount> accounts) {
  public static final int MAX_ACCOUNTS = 10_000;

  public Open {
    accounts = Require.items("accounts", accounts, MAX_ACCOUNTS);
    Map<String, NewAccount> byName = new HashMap<>();
    for (NewAccount each : accounts) {
      NewAccount twin = byName.put(each.account(), each);
      if (twin != null && (twin.balance != each.balance || !twin.currency.equals(each.currency))) {
        throw TidemarkException.badRequest(
            each.account() + " is listed twice, with different currencies or balances");
      }
    }
  }

  /**
   * One account to open.
   *
   * @param account {@code BANK/NAME}
   * @param balance in minor units; only an admin or an operator may give more than zero
   */
  public record NewAccount(
      String account, String currency, long balance, @Nullable String details) {
    public NewAccount {
      Require.owned("account", account);
      Require.currency(currency);
      Require.atLeast("balance", balance, 0);
      Require.text("details", details);
    }
  }

  /**
   * What stands in the way of opening the accounts.
   *
   * @param conflicts the places in the list, from 0, of those that are open with another currency
   *     or opening balance
   */
  public record Check(List<Integer> conflicts) {}

  /** How many accounts were opened, and how many were open already. */
  public record Result(int opened, int existing) {}
}
