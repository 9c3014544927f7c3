package io.tidemark.system.user;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.admin.Inventory;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TxId;
import io.tidemark.client.Outcome;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.ledger.Entry;
import io.tidemark.ledger.Fund;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.Open;
import io.tidemark.ledger.Statements;
import io.tidemark.system.operate.Shell;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A bank asks three real nodes for spans that have only just ended. */
@Timeout(300)
class AdjacentStatementsIT {
  private static final String ACCOUNT = "north/a";

  @TempDir Path folder;

  @Test
  void eachPaymentIsInOneSpanThoughItWasInFlightAtTheEdge() throws Exception {
    var options = LocalCluster.options().folder(folder.resolve("c")).voters(3).small();
    try (var cluster = options.start();
        var admin = connect(cluster)) {
      var account = new Open.NewAccount(ACCOUNT, "EUR", 0, null);
      admin.write(Write.call(Ledger.OPEN, new Open(List.of(account))));
      List<CompletableFuture<Outcome>> paid = new ArrayList<>();
      List<Entry> listed = new ArrayList<>();
      Instant since = null;
      for (View view : List.of(View.COMMITTED, View.CURRENT, View.LINEARIZABLE)) {
        for (int i = 0; i < 20; i++) {
          paid.add(admin.writeAsync(Write.call(Ledger.FUND, new Fund(ACCOUNT, 1, "EUR", null))));
        }
        Instant until = Instant.now().plusMillis(500);
        Statements.Page page;
        do { // A node that is short of processor time may fail to catch up, and says so.
          page = page(admin, since, until, view);
        } while (page.provisional() != null);
        listed.addAll(page.entries());
        since = until;
      }
      List<TxId> ids = paid.stream().map(each -> each.join().id()).sorted().toList();
      listed.addAll(page(admin, since, null, View.LINEARIZABLE).entries());
      assertThat(listed).map(Entry::txid).isEqualTo(ids);

      Instant tomorrow = Instant.now().plusSeconds(86_400);
      assertThat(page(admin, null, tomorrow, View.LINEARIZABLE).provisional()).isTrue();
      assertThat(page(admin, null, Instant.now(), View.at(ids.getLast())).provisional()).isTrue();
      var shell = new Shell(folder);
      String command = "tidemark ledger statement north/a --dir c --until ";
      assertThat(shell.ok(command + tomorrow)).contains("provisional");
      Instant ended = Instant.now();
      String printed;
      do {
        printed = shell.ok(command + ended);
      } while (printed.contains("provisional"));
      assertThat(printed).contains(ids.getLast().toString());
    }
  }

  private static Statements.Page page(
      TidemarkClient client, @Nullable Instant since, @Nullable Instant until, View view) {
    var query = new Statements.Query(ACCOUNT, null, null, since, until, null, null);
    return client.query(Ledger.STATEMENT, query, view).result(Statements.Page.class);
  }

  private static TidemarkClient connect(LocalCluster cluster) throws IOException {
    Inventory.KeyFiles keys = cluster.file().identity(new Principal("admin", Role.ADMIN));
    return TidemarkClient.builder()
        .identity(Path.of(cluster.file().ca()), Path.of(keys.cert()), Path.of(keys.key()))
        .seed(cluster.file().nodes().getFirst().url().toString())
        .build();
  }
}
