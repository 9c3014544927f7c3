package io.tidemark.lab.history.probe;

import io.tidemark.admin.Await;
import io.tidemark.admin.Nodes;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.lab.cluster.ClusterFile;
import io.tidemark.lab.history.History;
import io.tidemark.lab.history.Request;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Seven probes on every node, and one that follows the feed from node to node. They run from {@link
 * #start} until {@link #settle}.
 */
public final class Probes implements AutoCloseable {
  private static final Duration QUICK = Duration.ofMillis(10);
  private static final Duration SLOW = Duration.ofMillis(40);

  private static final Duration RARE = Duration.ofMillis(200);

  private final Nodes member;
  private final Habits habits = new Habits();
  private final SplittableRandom seeds;
  private final List<Line> lines;
  private final Settlement settlement;
  private final List<CompletableFuture<?>> running = new ArrayList<>();
  private volatile boolean stopped;

  /** Becomes a new member of a cluster that takes writes, and opens that member's accounts. */
  public Probes(Supplier<ClusterFile> cluster, Nodes admin, History history, long seed)
      throws IOException {
    seeds = new SplittableRandom(seed);
    // Not from the seed: a second run on one cluster must start from nothing, as the model does.
    var encoding =
        new Encoding("probe-" + Long.toString(new SecureRandom().nextLong(1L << 40), 36));
    member =
        new Nodes(
            cluster,
            cluster.get().authority().issue(new Principal(encoding.member(), Role.MEMBER)));
    lines = member.names().stream().map(node -> new Line(node, member, encoding, history)).toList();
    settlement = new Settlement(history, lines, admin);
    admin.stub(admin.awaitLeader(), Duration.ofSeconds(30)).write(encoding.openAccounts());
  }

  /** Starts the probes. */
  public void start() {
    for (Line line : lines) {
      repeat(line, habits::write, SLOW);
      repeat(line, habits::write, SLOW);
      repeat(line, habits::race, RARE);
      repeat(line, habits::glance, QUICK);
      repeat(line, habits::ask, QUICK);
      repeat(line, habits::read, SLOW);
      repeat(line, habits::poll, SLOW);
    }
    repeat(
        lines.getFirst(),
        (_, random) -> habits.follow(lines.get(random.nextInt(lines.size()))),
        SLOW);
  }

  /** The recorded line to one node, for a drill's own questions. */
  public Line line(String node) {
    return lines.get(member.names().indexOf(node));
  }

  /** A fresh request that can neither conflict nor be declined. */
  public Request newWrite() {
    return habits.blindWrite(seeds.split());
  }

  /** Stops the probes, and has every node, which must be healthy, answer all that is still open. */
  public void settle() {
    stopped = true;
    running.forEach(CompletableFuture::join);
    settlement.run();
  }

  /** Has every node that answered {@link #settle} give the digest of its state. */
  public void compare(Duration deadline) {
    settlement.compare(deadline);
  }

  @Override
  public void close() {
    stopped = true;
    member.close();
  }

  private void repeat(Line line, BiConsumer<Line, RandomGenerator> habit, Duration meanPause) {
    RandomGenerator random = seeds.split();
    Runnable loop =
        () -> {
          while (!stopped) {
            habit.accept(line, random);
            Await.sleep(Duration.ofNanos(random.nextLong(2 * meanPause.toNanos())));
          }
        };
    running.add(CompletableFuture.runAsync(loop, Thread::startVirtualThread));
  }
}
