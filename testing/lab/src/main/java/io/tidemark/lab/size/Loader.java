package io.tidemark.lab.size;

import io.tidemark.api.Bytes;
import io.tidemark.lab.load.Call;
import io.tidemark.lab.load.traffic.Account;
import io.tidemark.lab.load.traffic.Generator;
import io.tidemark.lab.load.traffic.Population;
import io.tidemark.ledger.Keys;
import io.tidemark.ledger.Tables;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.Engine;
import java.util.List;
import java.util.SplittableRandom;

/** Writes opening balances straight into an engine, in key order. */
final class Loader {

  private static final int BATCH_BYTES = 2 << 20;
  private static final Space AVAILABLE = Space.of(Tables.AVAILABLE);
  private static final Space ACCOUNTS = Space.of(Tables.ACCOUNTS);

  private Loader() {}

  /** Loads every account's balance, and its details if the traffic has any. */
  static void load(Engine engine, Generator.Shared shared) {
    Population population = shared.population();
    SplittableRandom random = new SplittableRandom(shared.seed());
    BatchWriter writer = new BatchWriter();
    writer.begin(1, 1, System.currentTimeMillis());
    for (int bank = 0; bank < population.banks(); bank++) {
      for (int number = 0; number < population.accounts(bank); number++) {
        Account account = new Account(bank, number);
        String name = account.name();
        long balance = account.openingBalance();
        writer.insert(
            AVAILABLE.key(Keys.balance(name, Call.CURRENCY)), Bytes.ofLong(balance).array());
        if (shared.traffic().detailsBytes > 0) {
          var details =
              new io.tidemark.ledger.Account(
                  Call.CURRENCY, balance, 1, shared.texts().details(random));
          writer.insert(ACCOUNTS.key(Bytes.utf8(name)), details.encode().array());
        }
        writer.endTransaction();
        if (writer.sizeBytes() >= BATCH_BYTES) {
          engine.apply(List.of(writer.seal()));
          writer.begin(1, engine.position().seqno() + 1, System.currentTimeMillis());
        }
      }
    }
    writer.endTransaction();
    engine.apply(List.of(writer.seal()));
    engine.flush();
  }
}
