package io.tidemark.lab.load;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.tidemark.admin.RetiredRows;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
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
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Reads back the payments, legs and details that a load wrote. Rows that have retired meanwhile
 * come from the archive.
 *
 * @param start the version before the load; rows up to it are those of earlier runs
 * @param end a version after its last answer
 * @param expected what the Committed replies imply
 */
record RowCheck(
    TidemarkClient admin, Generator.Shared shared, TxId start, TxId end, WrittenRows expected) {
  private static final int BANKS_AT_ONCE = 6;
  private static final int ACCOUNTS_IN_A_READ = 200;

  /**
   * Reports what is wrong, in words.
   *
   * @throws RowsGoneException if only the details could be checked
   */
  void run(Consumer<String> onError) {
    try (Snapshot state = admin.pin(end)) {
      Map<Integer, WrittenRows> byBank =
          Maps.toMap(chosenBanks(), _ -> new WrittenRows(shared.traffic().banks));
      tables().forEach(table -> enterRetired(state, table, byBank));
      byBank.entrySet().stream()
          .gather(
              Gatherers.mapConcurrent(
                  BANKS_AT_ONCE, bank -> paymentErrors(state, bank.getKey(), bank.getValue())))
          .flatMap(List::stream)
          .forEach(onError);
    } finally {
      for (List<Long> ids : Iterables.partition(expected.rewrites().keySet(), ACCOUNTS_IN_A_READ)) {
        rewriteErrors(ids.stream().map(Account::withId).toList()).forEach(onError);
      }
    }
  }

  private List<Integer> chosenBanks() {
    var banks = new ArrayList<>(shared.population().allBanks());
    Collections.shuffle(banks, new Random(shared.seed()));
    return banks.subList(
        0, (int) Math.ceil(banks.size() * shared.traffic().checkedRowsPercent / 100));
  }

  /** Enters the load's rows that a scan of this state leaves out, each for the bank in its key. */
  private void enterRetired(Snapshot state, String table, Map<Integer, WrittenRows> byBank) {
    KeyRange anyBank = KeyRange.prefix(Keys.bank(Population.name(0)));
    TxId retired = state.scanUnarchived(table, anyBank).archivedThrough();
    if (retired.seqno() <= start.seqno()) {
      return;
    }
    try {
      RetiredRows.read(
          admin,
          List.of(table),
          start,
          retired,
          _ -> {},
          (_, row) -> {
            WrittenRows found = byBank.get(Population.bankNamed(Keys.bankOf(row.key().asUtf8())));
            if (found != null) {
              enter(table, row, found);
            }
          });
    } catch (TidemarkException e) {
      throw e.code() == ErrorCode.TOO_OLD ? new RowsGoneException(e) : e;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted");
    }
  }

  private List<String> paymentErrors(Snapshot state, int bank, WrittenRows found) {
    for (String table : tables()) {
      newRows(state, table, bank).forEach(row -> enter(table, row, found));
    }
    return found.errors(bank, expected);
  }

  private void enter(String table, Row row, WrittenRows found) {
    if (table.equals(application().schema().payments())) {
      Application.Paid paid = application().paid(row);
      Account from = Account.named(paid.from());
      Account to = Account.named(paid.to());
      if (from != null && to != null) {
        found.enterPayment(row.version(), from, to, paid.amount(), paid.message());
      }
      return;
    }
    for (Application.Leg leg : application().legs(row)) {
      Account account = Account.named(leg.account());
      if (account != null) {
        found.enterLeg(row.version(), account, leg.amount());
      }
    }
  }

  private List<String> tables() {
    return List.of(application().schema().payments(), application().schema().legs());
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
