package io.tidemark.lab.load;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.TidemarkException;
import io.tidemark.client.Snapshot;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;

/**
 * One auditor who scans the whole books beside the load, again and again. They must balance each
 * time. A scan may fail, since a fault can take its node and its pin.
 */
public final class RepeatedAudit implements AutoCloseable {
  private static final Duration REST = Duration.ofSeconds(1);

  private final Load load;
  private final LongAdder scans = new LongAdder();
  private final LongAdder failures = new LongAdder();
  private final Thread thread;
  private volatile boolean stopping;

  public RepeatedAudit(Load load) {
    this.load = load;
    thread = Thread.ofPlatform().daemon().name("auditor").start(this::run);
  }

  /** Abandons the scan in progress, and adds how many were whole and how many failed. */
  public void finish(ObjectNode figures) {
    close();
    figures.put("audits", scans.sum()).put("audit_failures", failures.sum());
  }

  @Override
  public void close() {
    stopping = true;
    thread.interrupt();
    Uninterruptibles.joinUninterruptibly(thread);
  }

  private void run() {
    try {
      while (!stopping) {
        scan();
        Thread.sleep(REST);
      }
    } catch (InterruptedException _) {
      // Closed.
    } catch (RuntimeException e) {
      if (!stopping) {
        load.violations().add("an audit could not read the books: " + e);
      }
    }
  }

  private void scan() {
    try (Snapshot snapshot = load.admin().pin()) {
      load.reckon(snapshot, new LongAdder()).faults().forEach(load.violations()::add);
      scans.increment();
    } catch (TidemarkException _) {
      failures.add(stopping ? 0 : 1);
    }
  }
}
