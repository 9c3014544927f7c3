package io.tidemark.server.node;

import com.google.common.collect.Maps;
import io.tidemark.api.TidemarkException;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.period.UndatedIdRoom;
import java.time.Duration;
import java.util.Set;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps undated request IDs from filling this node's disk, by the rules of {@link UndatedIdRoom}.
 */
final class UndatedIdGuard {
  private static final Logger LOG = LoggerFactory.getLogger(UndatedIdGuard.class);
  private static final long CHECK_NANOS = Duration.ofSeconds(5).toNanos();

  private final Engine engine;
  private final LongSupplier freeBytes;
  private final LongSupplier totalBytes;
  private volatile Set<String> refused = Set.of();
  private boolean hasWarned;

  UndatedIdGuard(Engine engine, LongSupplier freeBytes, LongSupplier totalBytes) {
    this.engine = engine;
    this.freeBytes = freeBytes;
    this.totalBytes = totalBytes;
  }

  /** Any thread. */
  boolean refuses(String identity) {
    return refused.contains(identity);
  }

  /** Looks at the disk, and returns how many nanoseconds to pause. One thread. */
  long check() {
    try {
      var room =
          new UndatedIdRoom(
              engine.stats().undatedIdBytes(), freeBytes.getAsLong(), totalBytes.getAsLong());
      if (room.isRunningOut() && !hasWarned) {
        LOG.warn(
            "Undated request IDs take {} bytes, and {} are free. 'tidemark status' names who holds them",
            room.idBytes(),
            room.freeBytes());
      }
      hasWarned = room.isRunningOut();
      Set<String> now =
          room.isRunningOut()
              ? Set.copyOf(
                  Maps.filterValues(engine.diskUsage().undatedIdBytes(), room::refusesHolderOf)
                      .keySet())
              : Set.of();
      if (!now.equals(refused)) {
        LOG.warn(
            "For lack of disk, these identities are now refused new undated request IDs: {}", now);
        refused = now;
      }
    } catch (TidemarkException | EngineException e) {
      LOG.debug("The request IDs will be measured again: {}", e.getMessage());
    }
    return CHECK_NANOS;
  }
}
