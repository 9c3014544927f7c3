package io.tidemark.lab.load;

import com.google.common.collect.Iterables;
import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.client.Snapshot;
import io.tidemark.client.TableKey;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import io.tidemark.lab.load.check.WrittenRows;
import io.tidemark.lab.load.check.WrittenRows.Rewritten;
import io.tidemark.lab.load.traffic.Account;
import io.tidemark.lab.load.traffic.Generator;
import io.tidemark.lab.load.traffic.Population;
import io.tidemark.ledger.Keys;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Reads back the payments, legs and details that a load wrote.
 *
 * @param start the version before the load; rows up to it are those of earlier runs
 * @param end a version after its last answer
 * @param expected what the Committed replies imply
 */
record RowCheck(
    TidemarkClient admin, Generator.Shared shared, TxId start, TxId end, WrittenRows expected) {
  private static final int BANKS_AT_ONCE = 6;
  private static final int ACCOUNTS_IN_A_READ = 200;

  /** What is wrong, in words. */
  List<String> errors() {
    List<String> found = new ArrayList<>();
    try (Snapshot state = admin.pin(end)) {
      chosenBanks().stream()
          .gather(Gatherers.mapConcurrent(BANKS_AT_ONCE, bank -> paymentErrors(state, bank)))
          .forEach(found::addAll);
    }
    for (List<Long> ids : Iterables.partition(expected.rewrites().keySet(), ACCOUNTS_IN_A_READ)) {
      found.addAll(rewriteErrors(ids.stream().map(Account::withId).toList()));
    }
    return found;
  }

  private List<Integer> chosenBanks() {
    var banks = new ArrayList<>(shared.population().allBanks());
    Collections.shuffle(banks, new Random(shared.seed()));
    return banks.subList(
        0, (int) Math.ceil(banks.size() * shared.traffic().checkedRowsPercent / 100));
  }

  private List<String> paymentErrors(Snapshot state, int bank) {
    var found = new WrittenRows(shared.traffic().banks);
    newRows(state, application().schema().payments(), bank)
        .forEach(
            row -> {
              Application.Paid paid = application().paid(row);
              Account from = Account.named(paid.from());
              Account to = Account.named(paid.to());
              if (from != null && to != null) {
                found.enterPayment(row.version(), from, to, paid.amount(), paid.message());
              }
            });
    newRows(state, application().schema().legs(), bank)
        .forEach(
            row -> {
              for (Application.Leg leg : application().legs(row)) {
                Account account = Account.named(leg.account());
                if (account != null) {
                  found.enterLeg(row.version(), account, leg.amount());
                }
              }
            });
    return found.errors(bank, expected);
  }

  private Stream<Row> newRows(Snapshot state, String table, int bank) {
    return state.scanUnarchived(table, KeyRange.prefix(Keys.bank(Population.name(bank)))).stream()
        .filter(row -> row.version().seqno() > start.seqno());
  }

  private List<String> rewriteErrors(List<Account> accounts) {
    List<TableKey> keys =
        accounts.stream()
            .map(a -> new TableKey(application().schema().accounts(), Bytes.utf8(a.name())))
            .toList();
    List<Optional<Row>> rows = admin.getAll(keys, View.at(end)).value();
    List<String> found = new ArrayList<>();
    for (int i = 0; i < accounts.size(); i++) {
      Account account = accounts.get(i);
      if (rows.get(i)
          .map(row -> new Rewritten(row.version(), application().details(row)))
          .filter(stored -> stored.equals(expected.rewrites().get(account.id())))
          .isEmpty()) {
        found.add("the details of %s are not those of its last rewrite".formatted(account.name()));
      }
    }
    return found;
  }

  private Application application() {
    return Application.of(shared.traffic());
  }
}
