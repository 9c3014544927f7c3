package io.tidemark.lab.load.traffic;

import java.util.List;

/** One write that a bank wants done. */
public sealed interface Order {
  record Transfer(Account from, Account to, long amount, String message) implements Order {}

  /** Sets money aside under a name that no other hold has. */
  record Hold(String name, Account from, Account to, long amount) implements Order {}

  /** Pays {@code amount} of a hold that is Committed, and frees the rest. */
  record Capture(Hold hold, long amount, String message) implements Order {}

  record Release(Hold hold) implements Order {}

  /** Moves money between many accounts at once. The legs add up to zero. */
  record Netting(List<Leg> legs, String message) implements Order {}

  /** Credits an account, or debits it if {@code amount} is negative. */
  record Leg(Account account, long amount) {}

  /** Reads and replaces the whole details of accounts of one bank. */
  record Rewrite(List<Account> accounts, List<String> details) implements Order {}

  /** Reads documents that all banks share, and gives the first few of them these texts. */
  record Revision(List<Integer> documents, List<String> texts) implements Order {}

  /** Whether a decline is a right answer: only a thin account can lack funds. */
  default boolean mayBeDeclined() {
    return switch (this) {
      case Transfer transfer -> transfer.from().isThin();
      case Hold hold -> hold.from().isThin();
      case Capture _, Release _, Netting _, Rewrite _, Revision _ -> false;
    };
  }
}
