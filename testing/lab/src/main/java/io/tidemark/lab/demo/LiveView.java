package io.tidemark.lab.demo;

import io.tidemark.admin.Await;
import io.tidemark.admin.Inventory;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.lab.cluster.NodeProcess;
import io.tidemark.lab.load.drive.Drive;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.NodeStatus;
import java.io.Console;
import java.io.PrintStream;
import java.net.URI;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The demo's screen: a table redrawn in place on a terminal, and a line now and then elsewhere. */
final class LiveView {
  private static final Duration REDRAW = Duration.ofMillis(500);
  private static final Duration LOG_LINE = Duration.ofSeconds(5);
  private static final String ROW = "%-11s %-12s %5s %14s %8s  %s\n";

  private final PrintStream out;
  private final boolean terminal;
  private volatile String lastFault = "";

  LiveView(PrintStream out) {
    this.out = out;

    terminal = Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
  }

  void note(Fault fault) {
    lastFault = "last fault: " + fault;
    if (!terminal) {
      out.println("fault: " + fault);
    }
  }

  /** Prints what to try, and then keeps the view up to date until the cluster is closed. */
  void show(LocalCluster cluster, URI console, @Nullable Drive drive) {
    out.println(Suggestions.text(cluster, console, drive != null));
    long drawnLines = 0;
    while (!cluster.isClosed()) {
      List<String> awake =
          cluster.file().names().stream().filter(n -> !cluster.process(n).isPaused()).toList();
      Map<String, NodeStatus> statuses = cluster.nodes().statuses(awake);
      String summary = leadership(statuses) + (drive == null ? "" : traffic(drive.sample()));
      if (terminal) {
        String frame =
            table(cluster, statuses) + "\n" + summary.replace("; ", "\n") + "\n" + lastFault + "\n";
        // Up over the last frame, and without wrapping, which would spoil the count of lines.
        out.print(
            (drawnLines > 0 ? "\033[" + drawnLines + "F" : "")
                + "\033[J\033[?7l"
                + frame
                + "\033[?7h");
        drawnLines = frame.chars().filter(c -> c == '\n').count();
      } else {
        out.println(summary);
      }
      out.flush();
      Await.sleep(terminal ? REDRAW : LOG_LINE);
    }
  }

  private static String table(LocalCluster cluster, Map<String, NodeStatus> statuses) {
    var table =
        new StringBuilder(ROW.formatted("NODE", "ROLE", "TERM", "WATERMARK", "PENDING", ""));
    for (Inventory.Node node : cluster.file().nodes()) {
      NodeStatus status = statuses.get(node.name());
      NodeProcess process = cluster.process(node.name());
      String absence = !process.isAlive() ? "down" : process.isPaused() ? "paused" : "silent";
      table.append(
          status == null
              ? ROW.formatted(node.name(), absence, "", "", "", "")
              : ROW.formatted(
                  node.name(),
                  status.getRole(),
                  status.getTerm(),
                  Wire.txId(status.getCommitted()),
                  status.getPending(),
                  (process.isStarved() ? "(starved) " : "") + status.getLimitedBy()));
    }
    return table.toString();
  }

  private static String leadership(Map<String, NodeStatus> statuses) {
    Optional<NodeStatus> leader =
        statuses.values().stream()
            .filter(status -> status.getRole().equals("leader"))
            .max(Comparator.comparingLong(NodeStatus::getTerm));
    return leader
        .map(
            s ->
                "leader %s, watermark %s, %d pending"
                    .formatted(s.getNode(), Wire.txId(s.getCommitted()), s.getPending()))
        .orElse("no leader");
  }

  private static String traffic(Drive.Sample sample) {
    return "; %,.0f Committed/s, wait p50 %.0f ms, p99 %.0f ms, %,d unanswered"
        .formatted(
            sample.committedPerSecond(),
            sample.waitP50Millis(),
            sample.waitP99Millis(),
            sample.unanswered());
  }
}
