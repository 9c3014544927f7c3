package io.tidemark.replica.start;

import io.tidemark.api.TxId;
import io.tidemark.log.Log;
import io.tidemark.log.LogPosition;
import io.tidemark.log.SegmentedLog;
import io.tidemark.log.TermHistory;
import io.tidemark.log.Vote;
import io.tidemark.log.WitnessState;
import io.tidemark.log.meta.Stored;
import io.tidemark.replica.founding.Founder;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Every fact from which a start is decided. The parts are kept in different places, so that one
 * accident does not set them all back.
 *
 * @param state null if the node starts without its state, which is damaged or lost
 */
public record DiskEvidence(
    LogFacts log, @Nullable StateFacts state, FolderFacts folder, MachineFacts machine) {

  /**
   * The log after its recovery. If that found a loss, such as a damaged record or a missing newest
   * segment, the vote is no longer intact and gives the reason.
   *
   * @param committedSeqno entries through this one are known to be committed
   * @param recordedCommit the same by the records alone, without going by the base or the state
   * @param namesMembers whether any entry lists the cluster's members
   */
  public record LogFacts(
      TxId base,
      TxId last,
      long committedSeqno,
      long recordedCommit,
      TermHistory terms,
      Vote vote,
      boolean namesMembers) {
    static LogFacts of(SegmentedLog files, @Nullable StateFacts state) {
      Log log = files.log();
      return new LogFacts(
          log.base(),
          log.last(),
          Math.max(log.released(), state == null ? 0 : state.position().seqno()),
          files.recordedCommit(),
          log.terms(),
          log.vote(),
          log.members().latest().isPresent());
    }

    boolean contains(TxId id) {
      return id.seqno() <= last.seqno() && terms.termAt(id.seqno()) == id.term();
    }

    /** Whether it is empty and counts in no majority, so that its members may still be changed. */
    boolean isUnused() {
      return last.seqno() == 0 && !vote.intact();
    }
  }

  /**
   * The storage engine. The two log positions can only help a log to go on from the engine, and
   * without them such a start is refused. So a damaged one may be given as empty.
   *
   * @param position the last transaction that the engine holds
   * @param flushed the log's position at a recent flush
   * @param installed the position of the last checkpoint that was handed to the engine
   */
  public record StateFacts(
      TxId position, Optional<LogPosition> flushed, Optional<LogPosition> installed) {}

  /**
   * The rest of the data folder.
   *
   * @param identityIsSound false if the file that says whose data this is has been damaged
   * @param isCopy whether the birth mark shows that the files were copied here
   * @param members the sorted names that were configured when the log was last unused
   * @param founder the disk's label, with any order that it has been given
   */
  public record FolderFacts(
      boolean identityIsSound, boolean isCopy, Stored<List<String>> members, Founder founder) {}

  /**
   * What the machine keeps outside the data folder.
   *
   * @param members the sorted names in the configuration
   * @param incarnation 0 unless the configuration continues another cluster. A restore into it
   *     begins in this term or a later one
   * @param witness what the last process told its peers; null after a reboot
   * @param logbook a commit that the data folder has held. It outlives a reboot, but may be late
   */
  public record MachineFacts(
      List<String> members,
      long incarnation,
      @Nullable WitnessState witness,
      Stored<TxId> logbook) {
    /** Only a node that has been confirmed leaves a witness or a logbook. */
    public boolean hasRun() {
      return witness != null || !logbook.isAbsent();
    }
  }
}
