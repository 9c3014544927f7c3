package io.tidemark.lab.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.admin.Await;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.Row;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.lab.load.Load;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;

/**
 * Members that keep a number of contending calls in flight. Each call reads and rewrites a row, 5%
 * of them one of eight. A sixth also scan, and a sixth look up an index.
 */
final class ProcedureStorm implements Storm {
  static final String APPLICATION = "contest";

  private static final int HOT_KEYS = 8;
  private static final int KEYS = 6_000;
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  private record Raise(long key, boolean scans, boolean looksUp) {}

  private final Load load;
  private final long sumBefore;
  private final List<Thread> members = new ArrayList<>();
  private final List<Semaphore> rooms = new ArrayList<>();
  private volatile int each;
  private final long startNanos;
  private final LongAdder commits = new LongAdder();
  private final LongAdder failures = new LongAdder();
  private volatile boolean stopping;

  ProcedureStorm(Load load, int memberCount, int inFlight) {
    this.load = load;
    sumBefore = sum();
    startNanos = System.nanoTime();
    for (int number = 0; number < memberCount; number++) {
      int member = number;
      var room = new Semaphore(0);
      rooms.add(room);
      members.add(Thread.ofPlatform().start(() -> contend(member, room)));
    }
    raiseTo(inFlight);
  }

  /** Keeps this many calls in flight from now on. It must be no fewer than before. */
  void raiseTo(int inFlight) {
    int more = Math.ceilDiv(inFlight, rooms.size()) - each;
    each = Math.ceilDiv(inFlight, rooms.size());
    rooms.forEach(room -> room.release(more));
  }

  /** Watches the storm for a while, and returns its commits a second. */
  long rateOver(Duration period) {
    long before = commits.sum();
    long start = System.nanoTime();
    Await.sleep(period);
    return Math.round((commits.sum() - before) * 1e9 / (System.nanoTime() - start));
  }

  private void contend(int number, Semaphore room) {
    var random = new SplittableRandom(number);
    var member = new Principal("contender-" + number, Role.MEMBER);
    try (TidemarkClient client =
        load.clients().in(load.region(), member).maxInFlight(Integer.MAX_VALUE).build()) {
      while (!stopping) {
        room.acquireUninterruptibly();
        int shape = random.nextInt(6);
        var raise =
            new Raise(
                random.nextInt(random.nextInt(20) == 0 ? HOT_KEYS : KEYS), shape == 0, shape == 1);
        var _ =
            client
                .writeAsync(Write.call("contest.raise", raise), PATIENCE)
                .whenComplete(
                    (_, failure) -> {
                      (failure == null ? commits : failures).increment();
                      room.release();
                    });
      }
      room.acquireUninterruptibly(each);
    }
  }

  /** Stops the storm, and checks that no update was lost or made twice. */
  @Override
  public void finish(ObjectNode figures) {
    double perSecond = commits.sum() * 1e9 / (System.nanoTime() - startNanos);
    close();
    long raised = sum() - sumBefore;
    if (raised < commits.sum() || raised > commits.sum() + failures.sum()) {
      load.violations().add("rows that were raised %s times rose by %d".formatted(commits, raised));
    }
    figures.put("storm_commits_per_s", Math.round(perSecond)).put("storm_failures", failures.sum());
  }

  @Override
  public void close() {
    stopping = true;
    members.forEach(Uninterruptibles::joinUninterruptibly);
  }

  private long sum() {
    long sum = 0;
    for (Row row : load.admin().scan("contest.counts", KeyRange.ALL, View.LINEARIZABLE)) {
      sum += row.value().asLong();
    }
    return sum;
  }
}
