package io.tidemark.server.node;

import com.google.common.util.concurrent.RateLimiter;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.replica.service.ReplicaService;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.replica.time.MajorityClock;
import io.tidemark.replica.time.Sweeper;
import io.tidemark.store.Catalogs;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import java.time.Duration;
import java.time.Instant;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives a {@link Sweeper} its thread while this node leads, and keeps its pace. */
final class Sweeping implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Sweeping.class);
  private static final long BETWEEN_ROUNDS_NANOS = Duration.ofSeconds(1).toNanos();

  /** After a page the thread rests this many times as long, so it takes 5% of a core at most. */
  private static final int REST = 19;

  private final MajorityClock clock;
  private final Store store;
  private final Catalogs catalogs;
  private final ReplicaService replica;
  private final DutyLoop loop;
  private final Sweeper sweeper;
  private final RateLimiter warnings = RateLimiter.create(1 / 60.0);
  private long restUntilNanos = BootClock.nowNanos();

  Sweeping(
      String self,
      MajorityClock clock,
      Store store,
      Catalogs catalogs,
      ReplicaService replica,
      Consumer<Throwable> onFailure) {
    this.clock = clock;
    this.store = store;
    this.catalogs = catalogs;
    this.replica = replica;
    loop = new DutyLoop("sweeper", this::turn, onFailure);
    sweeper = new Sweeper(new Principal(self, Role.OPERATOR), replica::submit, loop::wake);
    loop.start();
  }

  @Override
  public void close() {
    loop.close();
  }

  private long turn() {
    long startNanos = BootClock.nowNanos();
    if (restUntilNanos - startNanos > 0) {
      return restUntilNanos - startNanos;
    }
    ReplicaStatus replicaStatus = replica.replicaStatus();
    OptionalLong now = clock.supportedMillis();
    if (sweeper.isWaiting()
        || now.isEmpty()
        || !replicaStatus.serving()
        || !replicaStatus.leading()) {
      return BETWEEN_ROUNDS_NANOS;
    }
    boolean more = step(Instant.ofEpochMilli(now.getAsLong()));
    long endNanos = BootClock.nowNanos();
    long restNanos = more ? REST * (endNanos - startNanos) : BETWEEN_ROUNDS_NANOS;
    restUntilNanos = endNanos + restNanos;
    return restNanos;
  }

  private boolean step(Instant now) {
    try (Snapshot committed = store.committedSnapshot()) {
      return sweeper.step(catalogs.at(committed).sweeps(), committed, now);
    } catch (RuntimeException | LinkageError | StackOverflowError | AssertionError e) {
      // An application's mistake must not stop the node.
      if (warnings.tryAcquire()) {
        LOG.warn("A sweep failed, and will be tried again", e);
      }
      return false;
    }
  }
}
