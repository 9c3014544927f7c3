package io.tidemark.server.archive;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.wire.v1.ArchiveStatus;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What is wrong with the archive, and for how long the disk can bear it. Thread-safe. */
final class ArchiveHealth {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveHealth.class);

  /** Damage is mostly repaired at once, and stays in the status for somebody to see. */
  private static final Duration DAMAGE_SHOWN = Duration.ofMinutes(10);

  /** Beyond the delay, and beyond the turns of members that do not write. */
  private static final Duration SLOW = Duration.ofSeconds(30);

  private static final Duration SILENT = Duration.ofSeconds(10);
  private static final int MOST_SAMPLES = 1024;

  private record Sample(long nanos, long committedSeqno, long freeBytes) {}

  private final Duration delay;
  private final Map<String, String> failures = new TreeMap<>();

  /** Moments since which the archive has not caught up, oldest first. */
  private final Deque<Sample> behind = new ArrayDeque<>();

  private long freeBytes;
  private long damagedObjects;
  private String damage = "";
  private long damageNanos;
  private OptionalLong askingSinceNanos = OptionalLong.empty();

  ArchiveHealth(Duration delay) {
    this.delay = delay;
  }

  synchronized void sample(long committedSeqno, long archivedSeqno, long nowFreeBytes) {
    freeBytes = nowFreeBytes;
    behind.removeIf(sample -> sample.committedSeqno() <= archivedSeqno);
    if (committedSeqno > archivedSeqno) {
      if (behind.size() == MOST_SAMPLES) {
        behind.removeLast();
      }
      behind.add(new Sample(System.nanoTime(), committedSeqno, nowFreeBytes));
    }
  }

  synchronized void asking(boolean now) {
    askingSinceNanos = now ? OptionalLong.of(System.nanoTime()) : OptionalLong.empty();
  }

  synchronized void failed(String job, Exception failure) {
    String why = reasonOf(failure);
    if (failures.put(job, why) == null) {
      LOG.warn("The archive fails at {}: {}", job, why);
    }
  }

  static String reasonOf(Exception failure) {
    return failure instanceof FileSystemException || failure.getMessage() == null
        ? failure.toString()
        : failure.getMessage();
  }

  synchronized boolean fails(String job) {
    return failures.containsKey(job);
  }

  synchronized void succeeded(String job) {
    if (failures.remove(job) != null) {
      LOG.info("The archive works again at {}", job);
    }
  }

  /** Says whether it is other damage than the last. */
  @CanIgnoreReturnValue
  synchronized boolean damaged(IOException found) {
    boolean isNew = !damage.equals(found.getMessage());
    if (isNew) {
      damage = String.valueOf(found.getMessage());
      LOG.error("In the archive, {}", damage);
    }
    damagedObjects++;
    damageNanos = System.nanoTime();
    return isNew;
  }

  synchronized boolean isSilent() {
    return since(askingSinceNanos.orElseGet(System::nanoTime)).compareTo(SILENT) > 0;
  }

  /** Empty if all is well. */
  synchronized String problem() {
    if (isSilent()) {
      return "it has not answered for " + since(askingSinceNanos.orElseThrow()).toSeconds() + " s";
    }
    if (!failures.isEmpty()) {
      return failures.values().iterator().next();
    }
    if (damagedObjects > 0 && since(damageNanos).compareTo(DAMAGE_SHOWN) < 0) {
      return damage;
    }
    return lag().compareTo(delay.plus(SLOW)) > 0
        ? "it is slow: " + lag().toSeconds() + " s behind"
        : "";
  }

  synchronized ArchiveStatus.Builder describe() {
    ArchiveStatus.Builder status =
        ArchiveStatus.newBuilder()
            .setProblem(problem())
            .setBehindMs(lag().toMillis())
            .setDamagedObjects(damagedObjects);
    long usedBytes = behind.isEmpty() ? 0 : behind.getFirst().freeBytes() - freeBytes;
    if (!status.getProblem().isEmpty() && usedBytes > 0) {
      status.setDiskLeftSeconds((long) ((double) freeBytes / usedBytes * lag().toMillis() / 1000));
    }
    return status;
  }

  private Duration lag() {
    return behind.isEmpty() ? Duration.ZERO : since(behind.getFirst().nanos());
  }

  private static Duration since(long nanos) {
    return Duration.ofNanos(System.nanoTime() - nanos);
  }
}
