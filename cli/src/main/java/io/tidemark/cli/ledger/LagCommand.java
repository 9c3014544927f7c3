package io.tidemark.cli.ledger;

import io.tidemark.api.Role;
import io.tidemark.cli.user.ClientCommand;
import io.tidemark.cli.user.Exit;
import io.tidemark.cli.user.FeedLag;
import io.tidemark.cli.user.Text;
import io.tidemark.client.View;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.Queries;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.Traffic.EventReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Asks every node how far each bank has taken its events, as a bank may use any of them. */
@Command(name = "lag", description = "Show how far behind each bank is in taking its events.")
final class LagCommand extends ClientCommand {
  @Option(names = "--all", description = "Also list the banks that no node shows as taking any.")
  boolean all;

  @Override
  protected Exit run() throws IOException {
    List<FeedLag> lags = new ArrayList<>();
    readersByBank().forEach((bank, readers) -> lags.add(FeedLag.of(bank, readers)));
    lags.sort(FeedLag.WORST_FIRST);
    if (printsJson()) {
      lags.forEach(lag -> print(lag, () -> ""));
      return Exit.OK;
    }
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("BANK", "STREAMS", "SENT THROUGH", "BEHIND"));
    lags.forEach(lag -> rows.add(rowOf(lag)));
    out()
        .println(
            lags.isEmpty() ? "Nobody has taken events since the nodes started" : Text.table(rows));
    return Exit.OK;
  }

  private static List<String> rowOf(FeedLag lag) {
    return List.of(
        lag.bank(),
        Integer.toString(lag.streams()),
        Objects.toString(lag.through(), "-"),
        lag.behindS() == null ? "-" : (lag.atLeast() ? "at least " : "") + lag.behindS() + " s");
  }

  private Map<String, List<EventReader>> readersByBank() throws IOException {
    Map<String, List<EventReader>> byBank = new TreeMap<>();
    if (all && principal().role() == Role.MEMBER) {
      byBank.put(identityName(), new ArrayList<>()); // The nodes show it no other bank.
    } else if (all) {
      client()
          .query(Ledger.BANKS, Map.of(), View.COMMITTED)
          .result(Queries.BankList.class)
          .banks()
          .forEach(bank -> byBank.put(bank, new ArrayList<>()));
    }
    for (NodeStatus node : nodeStatuses()) {
      try {
        NodeStatus answer = client().admin().trafficAsync(node.getNode(), timeout()).join();
        answer.getTraffic().getEventReadersList().stream()
            .filter(reader -> reader.getApplication().equals(Ledger.NAME))
            .forEach(
                reader ->
                    byBank.computeIfAbsent(reader.getName(), _ -> new ArrayList<>()).add(reader));
      } catch (CompletionException _) {
        remark("tidemark: " + node.getNode() + " did not answer, so its readers are left out");
      }
    }
    return byBank;
  }
}
