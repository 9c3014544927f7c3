package io.tidemark.server.node;

import io.tidemark.log.FileEnvelope;
import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.DiskFullException;
import io.tidemark.log.meta.MetaFile;
import io.tidemark.log.meta.Stored;
import io.tidemark.replica.answer.Revocations;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A copy of the revocations outside the state, since a node that has lost that still votes. */
public final class KeptRevocations {
  private static final FileEnvelope FORMAT = new FileEnvelope("TMRV", 1, "list of revocations");
  private static final Logger LOG = LoggerFactory.getLogger(KeptRevocations.class);

  private final MetaFile<Set<String>> file;
  private final Revocations revocations;

  /** The keys only ever grow in number, so a smaller set is an older one. */
  private int savedCount;

  /** Tells {@code revocations} of what an earlier start knew. */
  public KeptRevocations(Disk disk, Revocations revocations) {
    this.revocations = revocations;
    file = MetaFile.ofLines(disk, "revoked", FORMAT, key -> key, line -> line);
    Stored<Set<String>> found = file.read();
    Set<String> keys = found.ifSound().orElse(Set.of());
    savedCount = found.isDamaged() ? -1 : keys.size();
    revocations.recall(keys, this::write);
    if (found.isDamaged()) {
      LOG.warn("{} is damaged. Only administrators are let in until the node has caught up", file);
      revocations.setComplete(false);
    }
  }

  /** Writes the file if there is anything new. A damaged one stays until all keys are known. */
  public void save() {
    try {
      if (revocations.isComplete()) {
        write(revocations.keys());
      }
    } catch (DiskFullException _) {
      // A later call writes it.
    }
  }

  private synchronized void write(Set<String> keys) {
    if (keys.size() > savedCount) {
      file.write(keys);
      savedCount = keys.size();
    }
  }
}
