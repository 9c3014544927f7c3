package io.tidemark.lab.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.client.Snapshot;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import io.tidemark.lab.load.Load;
import io.tidemark.lab.load.Reckoning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * Audits that run beside the load, on the first driver only. Each scans the whole books at a pinned
 * version, over and over: they must balance, and be the same every time.
 */
final class Auditors implements AutoCloseable {
  private static final Principal AUDITOR = new Principal("bench-auditor", Role.AUDITOR);

  private final Session session;
  private final Load load;
  private final List<Thread> threads = new ArrayList<>();
  private final LongAdder rows = new LongAdder();
  private final LongAdder scanNanos = new LongAdder();
  private final Map<String, LongSummaryStatistics> speeds = new TreeMap<>();
  private final LongAdder scans = new LongAdder();
  private final LongAdder failures = new LongAdder();
  private volatile String lastFailure = "";
  private volatile boolean stopping;
  private boolean readsBooks;

  Auditors(Session session) {
    this.session = session;
    load = session.load();
  }

  /**
   * Starts one auditor.
   *
   * @param after when it begins
   * @param back how old a version it opens
   * @param hold how long it keeps scanning that version before it opens the next
   */
  void start(String node, Duration after, Duration back, Duration hold) {
    readsBooks = true;
    run(
        load.region(),
        node,
        after,
        client -> {
          while (!stopping) {
            try (Snapshot snapshot = client.pin(version(client, node, back))) {
              audit(node, snapshot, hold);
            }
          }
        });
  }

  /** Starts an auditor in any region, who does other work on one version that is so old. */
  void startOnce(
      String region, String node, Duration after, Duration back, Consumer<Snapshot> work) {
    run(
        region,
        node,
        after,
        client -> {
          try (Snapshot snapshot = client.pin(version(client, node, back))) {
            work.accept(snapshot);
          }
        });
  }

  /** Has an auditor pin a version and vanish, so that the node must let the pin run out. */
  void abandonOne(String node, Duration after, Duration back) {
    run(
        load.region(),
        node,
        after,
        client -> {
          var _ = client.pin(version(client, node, back));
        });
  }

  private void run(String region, String node, Duration after, Consumer<TidemarkClient> work) {
    if (!session.isFirst()) {
      return;
    }
    Runnable auditor =
        () -> {
          try (TidemarkClient client = load.clients().pinned(region, AUDITOR, node).build()) {
            Thread.sleep(after);
            work.accept(client);
          } catch (TidemarkException e) {
            if (!stopping) {
              failures.increment();
              lastFailure = node + ": " + e.getMessage();
            }
          } catch (InterruptedException _) {
            // The run ended before this auditor's turn.
          } catch (RuntimeException e) {
            load.violations().add("an audit on " + node + " could not read the books: " + e);
          }
        };
    threads.add(Thread.ofPlatform().daemon().name("auditor-" + node).start(auditor));
  }

  private TxId version(TidemarkClient client, String node, Duration back) {
    return session
        .meter()
        .committedAt(node, System.nanoTime() - back.toNanos())
        .orElseGet(() -> client.version(View.COMMITTED));
  }

  private void audit(String node, Snapshot snapshot, Duration hold) {
    long deadline = System.nanoTime() + hold.toNanos();
    Reckoning first = scan(node, snapshot);
    while (!stopping && System.nanoTime() - deadline < 0) {
      Reckoning again = scan(node, snapshot);
      List<String> changes =
          new ArrayList<>(
              again.balances().accountErrors(first.balances(), load.shared().population()));
      changes.addAll(again.balances().positionErrors(first.balances()));
      changes.forEach(
          change ->
              load.violations().add("on reading " + snapshot.version() + " again, " + change));
    }
  }

  private Reckoning scan(String node, Snapshot snapshot) {
    var scanned = new LongAdder();
    long start = System.nanoTime();
    try {
      Reckoning found = load.reckon(snapshot, scanned);
      found.faults().forEach(load.violations()::add);
      scans.increment();
      long speed = Math.round(scanned.sum() * 1e9 / (System.nanoTime() - start));
      synchronized (speeds) {
        speeds.computeIfAbsent(node, _ -> new LongSummaryStatistics()).accept(speed);
      }
      return found;
    } finally {
      rows.add(scanned.sum());
      scanNanos.add(System.nanoTime() - start);
    }
  }

  /** Stops the auditors, and adds their figures. */
  void finish(ObjectNode summary) {
    close();
    if (threads.isEmpty()) {
      return;
    }
    summary.put("audit_failures", failures.sum());
    if (failures.sum() > 0) {
      summary.put("audit_failure", lastFailure);
    }
    if (!readsBooks) {
      return;
    }
    summary
        .put("audits", scans.sum())
        .put("audit_keys_per_s", Math.round(rows.sum() * 1e9 / Math.max(1, scanNanos.sum())));
    ObjectNode byNode = summary.putObject("audit_keys_per_s_by_node");
    speeds.forEach(
        (node, speed) ->
            byNode
                .putObject(node)
                .put("mean", Math.round(speed.getAverage()))
                .put("least", speed.getMin()));
  }

  @Override
  public void close() {
    stopping = true;
    threads.forEach(Thread::interrupt);
    threads.forEach(Uninterruptibles::joinUninterruptibly);
  }
}
