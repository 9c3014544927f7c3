package io.tidemark.lab.statement;

import com.google.common.io.MoreFiles;
import io.tidemark.api.Check;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.ledger.Batch;
import io.tidemark.ledger.Close;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.Open;
import io.tidemark.ledger.Statements;
import io.tidemark.ledger.Transfer;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.rocks.RocksEngine;
import io.tidemark.store.os.Trees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Times a closed cycle's statement of 100 entries, while its bank goes on paying 180 others. */
final class OldStatementBench {
  private static final Principal OPERATOR = new Principal("operator", Role.OPERATOR);
  private static final Principal BANK = new Principal("bank-0", Role.MEMBER);
  private static final int BANKS = 180;
  private static final int ACCOUNTS = 500;
  private static final Random RANDOM = new Random(1);

  private OldStatementBench() {}

  public static void main(String[] args) throws IOException {
    Path folder = Files.createTempDirectory("tidemark-statement");
    Path index = folder.resolve("index");
    var engine = RocksEngine.open(folder.resolve("engine"), EngineOptions.DEFAULT);
    try (var ledger = new IndexedLedger(engine, index, 120_000)) {
      for (int bank = 0; bank < BANKS; bank++) {
        String name = "bank-" + bank + "/";
        var accounts =
            IntStream.rangeClosed(0, ACCOUNTS)
                .mapToObj(i -> new Open.NewAccount(name + i, "EUR", 1L << 40, null));
        var _ = ledger.call(OPERATOR, Ledger.OPEN, new Open(accounts.toList()));
      }
      var _ = ledger.call(OPERATOR, Ledger.CLOSE, new Close("sunday"));
      for (int i = 0; i < 100; i++) {
        var _ = ledger.call(BANK, Ledger.TRANSFER, paymentFrom(ACCOUNTS));
      }
      var _ = ledger.call(OPERATOR, Ledger.CLOSE, new Close("monday"));
      int batches = 0;
      for (int thousands : new int[] {100, 1000, 3000}) {
        while (batches < thousands) {
          var calls =
              Stream.generate(
                  () -> new Batch.Call(Ledger.TRANSFER, paymentFrom(RANDOM.nextInt(ACCOUNTS))));
          var _ = ledger.call(BANK, Ledger.BATCH, new Batch(calls.limit(1000).toList()));
          if (++batches % 100 == 0) {
            ledger.index();
          }
        }
        System.out.printf(
            "after %d thousand payments: %s ms with the index (%d files, %d MB), %s ms without%n",
            thousands,
            time(ledger, true, 5),
            MoreFiles.listFiles(index.resolve(Ledger.NAME)).size(),
            Trees.bytesOf(index) / 1_000_000,
            time(ledger, false, 1));
      }
    } finally {
      Trees.delete(folder);
    }
  }

  private static Transfer paymentFrom(int account) {
    String to = "bank-" + RANDOM.nextInt(1, BANKS) + "/" + RANDOM.nextInt(ACCOUNTS);
    return new Transfer("bank-0/" + account, to, RANDOM.nextInt(1, 100_000), "EUR", null);
  }

  private static String time(IndexedLedger ledger, boolean withIndex, int runs) {
    var query = new Statements.Query("bank-0/" + ACCOUNTS, null, "monday", null, null, null, 1000);
    long[] millis = new long[runs];
    for (int i = 0; i < runs; i++) {
      long start = System.nanoTime();
      var whole = ledger.statement(query, ledger.store.head(), () -> withIndex);
      millis[i] = (System.nanoTime() - start) / 1_000_000;
      Check.that(
          whole.entries().size() == 100 && whole.opening().get("EUR") == 1L << 40,
          "the statement is right");
    }
    return Arrays.toString(millis);
  }
}
