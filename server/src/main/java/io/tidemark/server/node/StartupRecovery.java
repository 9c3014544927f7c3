package io.tidemark.server.node;

import io.tidemark.log.DataFolder;
import io.tidemark.log.SegmentedLog;
import io.tidemark.log.Witness;
import io.tidemark.log.disk.FileDisk;
import io.tidemark.replica.start.StateRepair;
import io.tidemark.store.os.Trees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts a node's parts on as much of its data as is sound. */
record StartupRecovery(DataFolder folder, Witness witness, boolean hasPeers, Parts parts) {
  private static final Logger LOG = LoggerFactory.getLogger(StartupRecovery.class);
  private static final String DELETED = "deleted";

  /** A failed read looks like damage, so data is set aside only for what shows this often. */
  private static final int LOOKS = 5;

  interface Parts {
    /** Opens the log, with the state or with an empty engine that stands in for it. */
    Storage open(boolean withState);

    /** Takes the storage over. */
    Assembly startOn(Storage storage) throws IOException;
  }

  Assembly assemble(Opening opening) throws IOException {
    String suspected = null;
    for (int look = 1; ; look++) {
      try {
        return assembleOnTheLog(opening);
      } catch (RuntimeException e) {
        if (FailureKind.of(e) != FailureKind.LOG_DAMAGED) {
          throw e;
        }
        SegmentedLog.requireWorkingDisk(folder.logDisk());
        if (suspected != null && !suspected.equals(e.toString())) {
          throw new IOException("the disk fails in one place after another", e);
        }
        if (look == LOOKS) {
          return startEmpty(e);
        }
        suspected = e.toString();
      }
    }
  }

  private Assembly assembleOnTheLog(Opening opening) throws IOException {
    Trees.delete(Storage.standInPath(folder));
    Trees.delete(folder.path().resolve(DELETED));
    return switch (opening) {
      case AS_IT_IS -> asItIs();
      case WITHOUT_STATE -> withoutState(new IOException("the state is damaged"));
      case TO_MAKE_ROOM -> {
        deleteState(folder);
        yield parts.startOn(parts.open(false));
      }
    };
  }

  private Assembly asItIs() throws IOException {
    try {
      return parts.startOn(parts.open(true));
    } catch (RuntimeException e) {
      if (FailureKind.of(e) != FailureKind.STATE_DAMAGED) {
        throw e;
      }
      LOG.error("The state is damaged: {}", e.getMessage());
      return withoutState(e);
    }
  }

  private Assembly withoutState(Exception cause) throws IOException {
    // The state may open at the next try, and would then need what follows old damage in the log.
    if (!hasPeers && !SegmentedLog.isSound(folder.logDisk())) {
      return startEmpty(cause);
    }
    Storage storage = parts.open(false);
    StateRepair repair = StateRepair.choose(storage.log().log(), hasPeers);
    if (repair == StateRepair.REBUILD_FROM_LOG) {
      storage.close();
      LOG.warn("The state is being rebuilt from the log, which reaches back to the start");
      deleteState(folder);
      Trees.delete(Storage.standInPath(folder));
      return parts.startOn(parts.open(true));
    }
    if (repair == StateRepair.GIVE_UP_DATA) {
      storage.close();
      return startEmpty(cause);
    }
    LOG.warn("The state awaits a sound copy. Meanwhile this node votes, and keeps its log");
    return parts.startOn(storage);
  }

  private Assembly startEmpty(Exception cause) throws IOException {
    if (!hasPeers) {
      throw new IOException(
          "the data is damaged, and there is no peer to repair it from; restore a backup", cause);
    }
    LOG.error("The data is damaged, and will be copied from a peer: {}", cause.getMessage());
    Storage.setAside(folder, witness);
    return parts.startOn(parts.open(true));
  }

  /** In one step, so that a crash leaves no part that could pass for the whole. */
  static void deleteState(DataFolder folder) throws IOException {
    Path doomed = folder.path().resolve(DELETED);
    if (Trees.exists(folder.enginePath())) {
      Files.move(folder.enginePath(), doomed);
      FileDisk.sync(folder.path());
      Trees.delete(doomed);
    }
  }
}
