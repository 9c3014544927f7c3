package io.tidemark.cli.ledger;

import io.tidemark.api.Role;
import io.tidemark.api.TxId;
import io.tidemark.cli.user.ClientCommand;
import io.tidemark.cli.user.Exit;
import io.tidemark.cli.user.Text;
import io.tidemark.client.View;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.Queries;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.Traffic.EventReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Asks every node how far each bank has taken its events, as a bank may use any of them. */
@Command(name = "lag", description = "Show how far behind each bank is in taking its events.")
final class LagCommand extends ClientCommand {
  @Option(names = "--all", description = "Also list the banks that no node shows as taking any.")
  boolean all;

  /**
   * The slowest of a bank's open streams, or if it has none, the one that got furthest.
   *
   * @param streams how many are open
   * @param atLeast whether it may be further behind than its node can tell
   */
  record Lag(
      String bank, int streams, @Nullable TxId through, @Nullable Long behindS, boolean atLeast) {
    static Lag of(String bank, List<EventReader> readers) {
      List<EventReader> open = readers.stream().filter(EventReader::getOpen).toList();
      Comparator<EventReader> byPlace = Comparator.comparing(each -> Wire.txId(each.getThrough()));
      Optional<EventReader> shown =
          open.isEmpty() ? readers.stream().max(byPlace) : open.stream().min(byPlace);
      return new Lag(
          bank,
          open.size(),
          shown.map(reader -> Wire.txId(reader.getThrough())).orElse(null),
          shown.map(reader -> reader.getBehindMs() / 1000).orElse(null),
          shown.filter(EventReader::getBehindAtLeast).isPresent());
    }

    List<String> row() {
      return List.of(
          bank,
          Integer.toString(streams),
          Objects.toString(through, "-"),
          behindS == null ? "-" : (atLeast ? "at least " : "") + behindS + " s");
    }
  }

  @Override
  protected Exit run() throws IOException {
    List<Lag> lags = new ArrayList<>();
    readersByBank().forEach((bank, readers) -> lags.add(Lag.of(bank, readers)));
    lags.sort(
        Comparator.comparing((Lag lag) -> !lag.atLeast())
            .thenComparingLong(lag -> -Objects.requireNonNullElse(lag.behindS(), -1L)));
    if (printsJson()) {
      lags.forEach(lag -> print(lag, () -> ""));
      return Exit.OK;
    }
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("BANK", "STREAMS", "SENT THROUGH", "BEHIND"));
    lags.forEach(lag -> rows.add(lag.row()));
    out()
        .println(
            lags.isEmpty() ? "Nobody has taken events since the nodes started" : Text.table(rows));
    return Exit.OK;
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
