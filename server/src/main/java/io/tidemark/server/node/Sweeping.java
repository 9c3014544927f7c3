package io.tidemark.server.node;

import com.google.common.util.concurrent.RateLimiter;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Sweep;
import io.tidemark.replica.service.ReplicaService;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.replica.time.MajorityClock;
import io.tidemark.replica.time.Sweeper;
import io.tidemark.server.metrics.ProcedureMeters;
import io.tidemark.server.metrics.SweepRefusals;
import io.tidemark.store.Catalogs;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.engine.EngineException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives each application that has sweeps a {@link Sweeper} and a thread of its own, so that none
 * waits for another's functions or calls. They work while this node leads.
 */
final class Sweeping implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Sweeping.class);
  private static final long BETWEEN_ROUNDS_NANOS = Sweeper.BETWEEN_ROUNDS.toNanos();

  private final Principal self;
  private final MajorityClock clock;
  private final Store store;
  private final Catalogs catalogs;
  private final ReplicaService replica;
  private final ProcedureMeters meters;
  private final Consumer<Throwable> onFailure;
  private final DutyLoop starter;
  private final Map<String, OfApplication> started = new HashMap<>();

  Sweeping(
      String self,
      MajorityClock clock,
      Store store,
      Catalogs catalogs,
      ReplicaService replica,
      ProcedureMeters meters,
      Consumer<Throwable> onFailure) {
    this.self = new Principal(self, Role.OPERATOR);
    this.clock = clock;
    this.store = store;
    this.catalogs = catalogs;
    this.replica = replica;
    this.meters = meters;
    this.onFailure = onFailure;
    starter = new DutyLoop("sweeper-starter", this::startNew, onFailure);
    starter.start();
  }

  @Override
  public void close() {
    starter.close();
    started.values().forEach(each -> each.loop.close());
  }

  private long startNew() {
    if (!replica.replicaStatus().serving()) {
      return BETWEEN_ROUNDS_NANOS;
    }
    try (Snapshot committed = store.committedSnapshot()) {
      for (Application application : catalogs.at(committed).applications()) {
        if (!application.sweeps().isEmpty()) {
          started.computeIfAbsent(application.name(), OfApplication::new);
        }
      }
    } catch (TidemarkException | EngineException e) {
      LOG.debug("The applications' sweeps will be looked up again: {}", e.getMessage());
    }
    return BETWEEN_ROUNDS_NANOS;
  }

  /** Runs the sweeps of whichever version is active, and keeps their pace. */
  private final class OfApplication implements Sweeper.Listener {
    private final String name;
    private final DutyLoop loop;
    private final Sweeper sweeper;
    private final RateLimiter warnings = RateLimiter.create(1 / 60.0);
    private final Map<String, RateLimiter> refusalLogs = new ConcurrentHashMap<>();
    private long restUntilNanos = BootClock.nowNanos();

    OfApplication(String name) {
      this.name = name;
      loop = new DutyLoop("sweeper", this::turn, onFailure);
      sweeper = new Sweeper(self, name, replica::submit, this);
      loop.start();
    }

    @Override
    public void committed(String procedure, boolean declined) {
      meters.swept(procedure, declined);
    }

    @Override
    public void refused(String procedure, TidemarkException reason) {
      if (meters.sweepRefused(procedure, reason)
          && refusalLogs
              .computeIfAbsent(procedure, _ -> RateLimiter.create(1 / 60.0))
              .tryAcquire()) {
        loop.execute(() -> LOG.warn("In {}, {}", name, SweepRefusals.describe(procedure, reason)));
      }
    }

    @Override
    public void pageAnswered() {
      loop.wake();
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
      long restNanos =
          more
              ? sweeper.restAfter(Duration.ofNanos(endNanos - startNanos)).toNanos()
              : BETWEEN_ROUNDS_NANOS;
      restUntilNanos = endNanos + restNanos;
      return restNanos;
    }

    private boolean step(Instant now) {
      try (Snapshot committed = store.committedSnapshot()) {
        List<Sweep> sweeps =
            catalogs.at(committed).applications().stream()
                .filter(each -> each.name().equals(name))
                .flatMap(each -> each.sweeps().stream())
                .toList();
        return sweeper.step(sweeps, committed, now);
      } catch (RuntimeException e) {
        if (warnings.tryAcquire()) {
          LOG.warn("A sweep of {} failed, and will be tried again", name, e);
        }
        return e instanceof Sweeper.BadRow;
      }
    }
  }
}
