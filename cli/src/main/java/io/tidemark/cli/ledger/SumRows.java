package io.tidemark.cli.ledger;

import io.tidemark.ledger.Keys;
import io.tidemark.ledger.Open;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Finds rows of totals whatever they are called, by their being the sum of other rows of their bank
 * or their currency. An account that is named in full is never taken for one.
 */
final class SumRows {
  private record Row(long line, long balance, boolean isBare) {}

  private final Map<String, Group> groups = new HashMap<>();
  private final SortedSet<Long> lines = new TreeSet<>();

  /** {@code isBare} says that the account's own cell does not name its bank. */
  void add(long line, Open.NewAccount account, boolean isBare) {
    if (account.balance() != 0) {
      var row = new Row(line, account.balance(), isBare);
      for (String bank : List.of("", Keys.bankOf(account.account()))) {
        groups.computeIfAbsent(bank + '/' + account.currency(), _ -> new Group(row)).add(row);
      }
    }
  }

  /** Call it after the last row. */
  SortedSet<Long> lines() {
    groups.values().forEach(Group::noteAnySum);
    return lines;
  }

  private final class Group {
    private Row largest;
    private long rows;
    private long sum;

    Group(Row first) {
      largest = first;
    }

    /** Two equal rows count only if no other follows them. */
    void add(Row row) {
      sum += row.balance;
      largest = row.balance >= largest.balance ? row : largest;
      if (++rows > 2) {
        noteAnySum();
      }
    }

    void noteAnySum() {
      if (largest.isBare && sum - largest.balance == largest.balance) {
        lines.add(largest.line);
      }
    }
  }
}
