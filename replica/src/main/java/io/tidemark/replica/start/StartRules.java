package io.tidemark.replica.start;

import io.tidemark.api.TxId;
import io.tidemark.log.Vote;
import io.tidemark.log.WitnessState;
import io.tidemark.log.meta.Stored;
import io.tidemark.replica.founding.Founder;
import io.tidemark.replica.founding.FoundingOrder;
import io.tidemark.replica.start.DiskEvidence.LogFacts;
import io.tidemark.replica.start.DiskEvidence.StateFacts;
import io.tidemark.replica.start.StartDecision.AwaitFounding;
import io.tidemark.replica.start.StartDecision.Fault;
import io.tidemark.replica.start.StartDecision.Found;
import io.tidemark.replica.start.StartDecision.Refuse;
import io.tidemark.replica.start.StartDecision.Rejoin;
import io.tidemark.replica.start.StartDecision.Resume;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The one function that decides a start. The package's description lists its rules. */
public final class StartRules {
  private StartRules() {}

  /** The first rule that applies decides. */
  public static StartDecision decide(DiskEvidence evidence) {
    Optional<Refuse> refusal = refusal(evidence);
    if (refusal.isPresent()) {
      return refusal.get();
    }
    Optional<StartDecision> beginning = beginning(evidence);
    if (beginning.isPresent()) {
      return beginning.get();
    }
    Optional<String> loss = lossSeenFromOutside(evidence);
    if (loss.isPresent()) {
      return new Rejoin(loss.get(), true);
    }
    Vote vote = evidence.log().vote();
    if (!vote.intact()) {
      return new Rejoin(vote.whyNotIntact(), true);
    }
    WitnessState witness = evidence.machine().witness();
    if (witness == null) {
      return new Rejoin("there is no witness, as after a reboot", false);
    }
    if (witness.bootId() == WitnessState.ENDED) {
      return new Rejoin(
          "it was stopped during an outage, and prepared for a reboot, or its machine has lost time",
          false);
    }
    return keepsLog(witness, evidence.log())
        ? new Resume(witness)
        : new Rejoin("the log was being truncated when the last process ended", false);
  }

  private static Optional<Refuse> refusal(DiskEvidence evidence) {
    if (!evidence.folder().identityIsSound()) {
      return refuse(Fault.LOG, "the record of its identity is damaged");
    }
    return mismatch(evidence.log(), evidence.state())
        .or(() -> unprovedBase(evidence))
        .or(() -> otherMembers(evidence))
        .or(() -> neverRestored(evidence));
  }

  /** Release 0.2.0 let a successor found itself empty by mistake, and then served nothing. */
  private static Optional<Refuse> neverRestored(DiskEvidence evidence) {
    TxId last = evidence.log().last();
    return last.seqno() > 0 && last.term() < evidence.machine().incarnation()
        ? refuse(
            Fault.CONFIGURATION,
            "it should continue another cluster, but was founded without a restore; begin again with 'tidemark init --from'")
        : Optional.empty();
  }

  /** The log must continue from the state. Otherwise one is damaged, or was restored alone. */
  private static Optional<Refuse> mismatch(LogFacts log, @Nullable StateFacts state) {
    if (state == null) {
      return Optional.empty();
    }
    TxId position = state.position();
    if (position.seqno() < log.base().seqno()) {
      return refuse(
          Fault.STATE,
          "the state ends at %s, and the log begins only after %s".formatted(position, log.base()));
    }
    if (!log.contains(position)) {
      return refuse(
          Fault.LOG,
          "the log, from %s to %s, does not continue from the engine's position, %s"
              .formatted(log.base(), log.last(), position));
    }
    return Optional.empty();
  }

  /**
   * A node without its state takes all before its log as committed, which is true if that was
   * trimmed. But the oldest segment may have been lost instead. If that held 1.2 to 1.6, and only
   * 1.5 was committed, the node would vouch for 1.6, which may be on no other disk.
   */
  private static Optional<Refuse> unprovedBase(DiskEvidence evidence) {
    LogFacts log = evidence.log();
    TxId noted = evidence.machine().logbook().ifSound().filter(log::contains).orElse(TxId.ZERO);
    return evidence.state() == null
            && log.base().seqno() > Math.max(log.recordedCommit(), noted.seqno())
        ? refuse(
            Fault.LOG,
            "the log begins after %s, and nothing shows that to be committed".formatted(log.base()))
        : Optional.empty();
  }

  /**
   * Until the log names the members, the configuration does, and so must not change. A majority of
   * other members could lack Committed writes, or elect a second leader.
   */
  private static Optional<Refuse> otherMembers(DiskEvidence evidence) {
    LogFacts log = evidence.log();
    if (log.namesMembers() || log.isUnused()) {
      return Optional.empty();
    }
    List<String> configured = evidence.machine().members();
    return switch (evidence.folder().members()) {
      case Stored.Damaged<?> _ -> refuse(Fault.LOG, "its members file is damaged");
      case Stored.Absent<?> _ when log.vote().intact() ->
          refuse(
              Fault.CONFIGURATION,
              "it has lost its members file; copy that from another node, or use an empty folder");
      case Stored.Present<List<String>>(var recorded) when !recorded.equals(configured) ->
          refuse(
              Fault.CONFIGURATION,
              "it belongs to a cluster of %s, and the configuration lists %s; keep the list until the upgraded cluster has had a leader"
                  .formatted(String.join(", ", recorded), String.join(", ", configured)));
      default -> Optional.empty();
    };
  }

  /** An old disk looks sound from within. Only the logbook, birth mark and witness can tell. */
  private static Optional<String> lossSeenFromOutside(DiskEvidence evidence) {
    LogFacts log = evidence.log();
    Optional<TxId> missing = missingCommit(evidence);
    if (missing.isPresent()) {
      return Optional.of(
          "the data folder ends at %s, and this machine has seen it hold %s"
              .formatted(log.last(), missing.get()));
    }
    WitnessState witness = evidence.machine().witness();
    if (witness != null) {
      // The witness is exact, so it settles what a birth mark or a damaged logbook leaves in doubt.
      return showsLoss(witness, log)
          ? Optional.of("the disk is behind the witness, which saw it hold " + witness.durable())
          : Optional.empty();
    }
    if (evidence.folder().isCopy()) {
      return Optional.of("the data folder is a copy, and may be old");
    }
    if (evidence.machine().logbook().isDamaged()) {
      return Optional.of("the logbook is damaged, so the data folder may be an old one");
    }
    return Optional.empty();
  }

  /** The logbook's commit, if the log lacks it. A log of a later term has it, or gave it up. */
  static Optional<TxId> missingCommit(DiskEvidence evidence) {
    TxId last = evidence.log().last();
    return evidence.machine().logbook().ifSound().filter(held -> held.compareTo(last) > 0);
  }

  /**
   * Decides for a disk that is empty or has just been restored, on a machine that has never run.
   */
  private static Optional<StartDecision> beginning(DiskEvidence evidence) {
    LogFacts log = evidence.log();
    Founder founder = evidence.folder().founder();
    boolean hasRun = evidence.machine().hasRun();
    String reason = "no founding order names this disk";
    Optional<FoundingOrder> order = founder.label().pending();
    if (order.isPresent()) {
      Optional<String> objection = founder.objectionTo(order.get(), log.last(), hasRun);
      if (objection.isEmpty()) {
        return Optional.of(new Found(order.get()));
      }
      reason = "its founding order is void: " + objection.get();
    }
    return hasRun || log.vote().intact() || log.terms().hasBegun()
        ? Optional.empty()
        : Optional.of(new AwaitFounding(reason));
  }

  /** Entries may have been truncated just before the crash, but not those of the present term. */
  private static boolean showsLoss(WitnessState witness, LogFacts log) {
    return !keepsVote(witness.vote(), log.vote())
        || (witness.durable().term() == log.vote().term() && !keepsLog(witness, log));
  }

  private static boolean keepsVote(Vote seen, Vote vote) {
    return vote.term() > seen.term()
        || (vote.term() == seen.term()
            && (seen.votedFor() == null || seen.votedFor().equals(vote.votedFor())));
  }

  /** A fork below the watermark was replaced by a checkpoint, and can never be committed. */
  private static boolean keepsLog(WitnessState witness, LogFacts log) {
    return log.contains(witness.durable()) || witness.durable().seqno() <= log.committedSeqno();
  }

  private static Optional<Refuse> refuse(Fault fault, String reason) {
    return Optional.of(new Refuse(fault, reason));
  }
}
