package io.tidemark.lab.demo;

import io.tidemark.admin.ConsoleService;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.lab.cluster.ClusterOptions;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.lab.load.Load;
import io.tidemark.lab.load.drive.Schedule;
import io.tidemark.lab.load.traffic.Population;
import io.tidemark.lab.load.traffic.Traffic;
import java.io.IOException;
import java.io.PrintStream;
import java.net.URI;
import java.time.Duration;

/** A local cluster that runs, with bank traffic or idle, until the process is told to end. */
public final class Demo {
  private static final Duration WARM_UP = Duration.ofSeconds(6);
  private static final int BANKS = 18;

  private Demo() {}

  /** Runs the demo until this JVM exits. A rate of zero leaves the cluster empty and idle. */
  public static void run(ClusterOptions options, int accounts, int rate, PrintStream out)
      throws IOException {
    out.println("Starting the nodes...");
    var view = new LiveView(out);
    try (LocalCluster cluster = options.unannounced().start();
        var _ = new FaultLine(cluster, view::note)) {
      cluster.file().identity(new Principal(Population.name(0), Role.MEMBER));
      // Only now, because whoever sees cluster.json may send a fault at once.
      cluster.announce();
      URI console = ConsoleService.find().open(cluster.folder().root());
      if (rate == 0) {
        view.show(cluster, console, null);
        return;
      }
      var traffic = new Traffic();
      traffic.accounts = accounts;
      traffic.banks = BANKS;
      try (Load load =
          Load.connect(cluster.file(), traffic, 1, BANKS * cluster.file().nodes().size())) {
        load.markDisposable();
        load.openAccounts(out::println);
        Schedule schedule = Schedule.warmUp(rate, WARM_UP).then(rate, Duration.ofDays(7));
        view.show(cluster, console, load.start(schedule, _ -> {}));
      }
    }
  }
}
