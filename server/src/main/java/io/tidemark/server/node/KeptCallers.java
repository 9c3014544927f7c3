package io.tidemark.server.node;

import io.tidemark.log.FileEnvelope;
import io.tidemark.log.NodeId;
import io.tidemark.log.disk.Disk;
import io.tidemark.log.meta.MetaFile;
import io.tidemark.log.meta.Stored;
import java.time.Duration;
import java.util.Set;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The machines that were turned away, so that a roll call still awaits them after a restart. */
final class KeptCallers {
  private static final Logger LOG = LoggerFactory.getLogger(KeptCallers.class);
  private static final FileEnvelope FORMAT = new FileEnvelope("TMCA", 1, "list of callers");

  /** Stands for whoever a damaged file named. It never answers, so no roll call ends. */
  static final NodeId FORGOTTEN = new NodeId("forgotten-callers", 0);

  /** Every machine that is running calls several times within this. */
  static final Duration LISTENING = Duration.ofSeconds(10);

  private final MetaFile<Set<NodeId>> file;
  private final Set<NodeId> callers;
  private final LongSupplier nanoClock;
  private final long startNanos;

  /** Adds those of an earlier start to {@code callers}, a live set that other threads add to. */
  KeptCallers(Disk disk, Set<NodeId> callers, LongSupplier nanoClock) {
    this.callers = callers;
    this.nanoClock = nanoClock;
    startNanos = nanoClock.getAsLong();
    file =
        MetaFile.ofLines(
            disk, "callers", FORMAT, id -> id.generation() + " " + id.name(), KeptCallers::parse);
    Stored<Set<NodeId>> found = file.read();
    found.ifSound().ifPresent(callers::addAll);
    if (found.isDamaged()) {
      LOG.warn(
          "{} is damaged. No roll call ends for {} s, while those machines call again",
          file,
          LISTENING.toSeconds());
      callers.add(FORGOTTEN);
    }
  }

  /**
   * Writes the file if there is any change. A damaged one stays until the list has been rebuilt.
   *
   * @param hasLease if so, the log is current and lists all members, so no caller matters
   */
  void save(boolean hasLease) {
    if (hasLease) {
      callers.clear();
    } else if (nanoClock.getAsLong() - startNanos >= LISTENING.toNanos()) {
      callers.remove(FORGOTTEN);
    }
    Set<NodeId> now = Set.copyOf(callers);
    if (now.isEmpty()) {
      file.delete();
    } else if (!now.contains(FORGOTTEN)) {
      file.tryUpdate(now);
    }
  }

  private static NodeId parse(String line) {
    String[] words = line.split(" ", 2);
    return new NodeId(words[1], Integer.parseInt(words[0]));
  }
}
