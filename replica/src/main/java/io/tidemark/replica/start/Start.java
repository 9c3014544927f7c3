package io.tidemark.replica.start;

import io.tidemark.log.LogPosition;
import io.tidemark.log.SegmentedLog;
import io.tidemark.replica.start.DiskEvidence.FolderFacts;
import io.tidemark.replica.start.DiskEvidence.LogFacts;
import io.tidemark.replica.start.DiskEvidence.MachineFacts;
import io.tidemark.replica.start.DiskEvidence.StateFacts;
import io.tidemark.replica.start.StartDecision.Refuse;
import io.tidemark.replica.start.StartDecision.Rejoin;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The steps around {@link StartRules#decide}, which a node and the simulator both take. */
public final class Start {
  private Start() {}

  /**
   * Brings a log that has just been opened into line with the state, decides, and records a loss or
   * a founding durably. Call it before any other thread uses the log.
   *
   * @param recordMembers stores what the next start finds as {@link FolderFacts#members}
   */
  public static StartDecision on(
      SegmentedLog log,
      @Nullable StateFacts state,
      FolderFacts folder,
      MachineFacts machine,
      Consumer<List<String>> recordMembers) {
    if (state != null) {
      Predicate<LogPosition> isOfTheState = at -> at.id().equals(state.position());
      state.flushed().filter(isOfTheState).ifPresent(log::skipLostThrough);
      state.installed().filter(isOfTheState).ifPresent(log::finishInstall);
    }
    var evidence = new DiskEvidence(LogFacts.of(log, state), state, folder, machine);
    StartDecision decision = StartRules.decide(evidence);
    if (decision instanceof Refuse) {
      return decision;
    }
    if (evidence.log().isUnused()
        || (!evidence.log().namesMembers() && folder.members().isAbsent())) {
      recordMembers.accept(machine.members());
    }
    StartRules.missingCommit(evidence).ifPresent(log::heldEarlier);
    if (decision instanceof Rejoin rejoin && rejoin.diskIsLost()) {
      log.distrust(rejoin.reason());
    } else if (decision instanceof StartDecision.Found) {
      log.trust();
    }
    return decision;
  }
}
