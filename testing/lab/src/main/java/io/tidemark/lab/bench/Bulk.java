package io.tidemark.lab.bench;

import io.tidemark.lab.load.Load;
import io.tidemark.lab.load.drive.Schedule;
import io.tidemark.lab.load.drive.Source;
import io.tidemark.lab.load.traffic.Traffic;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "bulk",
    description =
        "Four connections send plain transfers in full batches, as fast as they are answered. --rate has no effect.")
final class Bulk extends Scenario {
  @Option(
      names = "--senders",
      description = "Connections, each of a bank in the first region (${DEFAULT-VALUE}).")
  private int senders = 4;

  @Option(names = "--batch", description = "Transfers in a batch (${DEFAULT-VALUE}).")
  private int batch = 8192;

  @Option(names = "--batches-in-flight", description = "On each connection (${DEFAULT-VALUE}).")
  private int batchesInFlight = 2;

  Bulk() {
    traffic.plainTransfers();
    traffic.messageBytes = 0;
    traffic.longMessagePercent = 0;
    connections = 1;
  }

  @Override
  void validate() {
    Traffic.within("--senders", senders, 1, traffic.banks / 2.0);
    Traffic.within("--batch", batch, 1, 100_000);
    Traffic.within("--batches-in-flight", batchesInFlight, 1, 16);
    Traffic.within("the number of --drivers", venue.placement().count(), 1, 1);
  }

  @Override
  void play(Session session) {
    Load load = session.load();
    String home = load.shared().population().region(0);
    Schedule schedule = warmUp(rate).then(rate, measured());
    List<Source> sources =
        load.banks().stream()
            .filter(bank -> load.shared().population().region(bank).equals(home))
            .limit(senders)
            .map(
                bank ->
                    new Source(
                        load.shared(), List.of(bank), schedule, 1, batch * batchesInFlight, batch))
            .toList();
    session.headline(session.play(schedule, sources));
    session.summary().put("write_connections", senders).remove("rate");
  }
}
