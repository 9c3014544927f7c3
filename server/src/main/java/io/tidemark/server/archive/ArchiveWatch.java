package io.tidemark.server.archive;

import io.tidemark.api.TxId;
import io.tidemark.consensus.history.ArchiveEvidence;
import io.tidemark.consensus.history.ArchiveEvidence.State;
import io.tidemark.log.FileEnvelope;
import io.tidemark.log.LogPosition;
import io.tidemark.log.TermHistory;
import io.tidemark.log.disk.Disk;
import io.tidemark.log.meta.MetaFile;
import io.tidemark.log.meta.Stored;
import io.tidemark.server.archive.ArchiveAccess.Decision;
import io.tidemark.server.archive.ArchiveAccess.Use;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a node's latest look at the archive has shown: whether it may write there, and which commits
 * the archive proves. The replica goes by that after a roll call. One thread calls {@link #look},
 * and any other the rest.
 */
final class ArchiveWatch {
  /** A request that hangs does not fail, so an older look counts as none. */
  private static final long FRESH_NANOS = Duration.ofSeconds(10).toNanos();

  private static final ArchiveEvidence SILENT = without(State.NOT_REACHED, "it has not answered");
  private static final ArchiveEvidence WAIVED = without(State.WAIVED, "");

  private static final FileEnvelope STOP_NOTE = new FileEnvelope("TMAS", 1, "note of a take-over");

  private record Look(@Nullable Use use, ArchiveEvidence evidence, long nanos) {}

  /**
   * Why the node was stopped, and by which URL's archive. Release 0.3.0 noted no URL.
   *
   * @param url {@link #NO_PLACE} if this node's archive has yet to show the take-over
   */
  private record StopNote(String reason, String url) {
    static final String NO_PLACE = "-";

    static StopNote parse(String text) {
      String[] lines = text.split("\n", 2);
      return new StopNote(lines[0], lines.length == 1 ? "" : lines[1]);
    }

    String text() {
      return reason + "\n" + url;
    }

    String reasonElsewhere() {
      return "%s. That is recorded in %s, and no other url ends the stop".formatted(reason, url);
    }
  }

  private final Archive archive;
  private final String url;
  private final ArchiveAccess access;
  private final Bookmark bookmark;
  private final LongSupplier clock;
  private final MetaFile<StopNote> stopNote;
  private final DroppedNote dropped;

  /** Only the place that had a take-over can show that it was undone. Any other may be stale. */
  private final boolean isStoppedElsewhere;

  private volatile Look latest = new Look(null, SILENT, 0);
  private volatile boolean isWaived;
  private volatile boolean isDeclaredReal;

  /** A place that has never shown the take-over may be a copy, and cannot show its undoing. */
  private boolean isOnlyTold;

  /** A successor's own word that it has taken over, which it repeats while it runs. */
  private final AtomicReference<@Nullable Look> dismissal = new AtomicReference<>();

  private volatile Epochs epochs = Epochs.NONE;
  private volatile Optional<LogPosition> end = Optional.empty();
  private volatile Optional<LogPosition> contradiction = Optional.empty();

  /** A node that was stopped when it last reached the archive finds that in its {@code notes}. */
  ArchiveWatch(Archive archive, URI url, ArchiveAccess access, Disk notes, LongSupplier nanoClock) {
    this.archive = archive;
    this.url = url.toString();
    this.access = access;
    this.clock = nanoClock;
    bookmark = new Bookmark(notes, url);
    dropped = new DroppedNote(notes);
    stopNote = MetaFile.ofText(notes, "stopped", STOP_NOTE, StopNote::text, StopNote::parse);
    Stored<StopNote> noted = stopNote.read();
    StopNote note =
        noted
            .ifSound()
            .orElse(new StopNote("another history had the archive at the last look", ""));
    isOnlyTold = note.url.equals(StopNote.NO_PLACE);
    isStoppedElsewhere = !isOnlyTold && !note.url.isEmpty() && !note.url.equals(this.url);
    if (!noted.isAbsent()) {
      String reason = isStoppedElsewhere ? note.reasonElsewhere() : note.reason;
      latest = new Look(Use.STOPS, without(State.TAKEN_OVER, reason), 0);
    }
  }

  /**
   * Asks the archive, and waits for it.
   *
   * @param checked how far this node has compared the archive with its log
   * @param isLeaderless whether a roll call or a recovery may be about to go by this look
   * @param blind the history of the node's log, if its last recovery was made without the archive
   */
  void look(
      ArchiveAccess.Self self, TxId checked, boolean isLeaderless, @Nullable TermHistory blind)
      throws IOException {
    if (isStoppedElsewhere) {
      return;
    }
    boolean isDismissed = keepsDismissal();
    try {
      Decision decision = access.decide(self);
      if (decision.use() != Use.STOPS && (isDismissed || isOnlyTold)) {
        return;
      }
      isOnlyTold = false;
      isDeclaredReal = decision.use() == Use.WRITES && access.isDeclaredReal();
      ArchiveEvidence found =
          switch (decision.use()) {
            case WRITES -> heads(checked, isLeaderless, blind);
            case READS -> without(State.NONE, decision.reason());
            case STOPS -> without(State.TAKEN_OVER, decision.reason());
          };
      publish(decision.use(), found);
      isWaived = false;
      if (decision.use() == Use.STOPS) {
        note(new StopNote(decision.reason(), url));
      } else {
        stopNote.delete();
      }
    } catch (IOException | RuntimeException e) {
      // An outage neither ends a stop, nor makes a rehearsal wait for its parent's archive.
      if (latest.use == null || latest.use == Use.WRITES) {
        publish(null, without(State.NOT_REACHED, ArchiveHealth.reasonOf(e)));
      }
      throw e;
    }
  }

  /**
   * Stops this node until the successor has fallen silent, and the archive shows the take-over
   * undone.
   */
  void dismiss(String reason) {
    dismissal.set(new Look(Use.STOPS, without(State.TAKEN_OVER, reason), clock.getAsLong()));
  }

  private void note(StopNote note) {
    stopNote.tryUpdate(note);
  }

  /** Notes a dismissal on the disk, and says whether it is still fresh. */
  private boolean keepsDismissal() {
    Look heard = dismissal.get();
    if (heard == null) {
      return false;
    }
    isOnlyTold |= latest.use != Use.STOPS;
    if (isOnlyTold) {
      publish(Use.STOPS, heard.evidence);
      note(new StopNote(heard.evidence.detail(), StopNote.NO_PLACE));
    }
    return clock.getAsLong() - heard.nanos <= FRESH_NANOS || !dismissal.compareAndSet(heard, null);
  }

  /** Whether this cluster had replaced its parent when it last reached the archive. */
  boolean isDeclaredReal() {
    return isDeclaredReal;
  }

  /** Whether the latest look allowed this use. */
  boolean allows(Use use) {
    return latest.use == use;
  }

  /** It never waits, and gives an equal object for as long as nothing changes. */
  ArchiveEvidence evidence() {
    ArchiveEvidence seen = latestEvidence();
    return dropped
        .get()
        .map(commit -> new ArchiveEvidence(seen.state(), seen.heads(), seen.detail(), commit))
        .orElse(seen);
  }

  private ArchiveEvidence latestEvidence() {
    Look look = Objects.requireNonNullElse(dismissal.get(), latest);
    boolean isStale = look.use == Use.WRITES && clock.getAsLong() - look.nanos > FRESH_NANOS;
    if (look.use != null && !isStale) {
      return look.evidence;
    }
    return isWaived ? WAIVED : isStale ? SILENT : look.evidence;
  }

  /** Lets a roll call end without the archive, until it is next reached. False if it is reached. */
  boolean waive() {
    State state = evidence().state();
    isWaived = state == State.NOT_REACHED || state == State.WAIVED;
    return isWaived;
  }

  /** Asks whether the archive came here without its last recovery. */
  Optional<HalfMove> halfMove() throws IOException {
    return HalfMove.into(archive, bookmark);
  }

  /** The recoveries as of the last look that allowed writing. */
  Epochs epochs() {
    return epochs;
  }

  /** The last commit that the archive has been seen to hold, in its last epoch. */
  Optional<LogPosition> end() {
    return end;
  }

  /** The end of a chunk that differs from this node's committed log, if one has been met. */
  Optional<LogPosition> contradiction() {
    return contradiction;
  }

  void noteContradiction(@Nullable LogPosition archived) {
    contradiction = Optional.ofNullable(archived);
  }

  /** A writer may have stopped before a chunk's head, so heads do only while there is a leader. */
  private ArchiveEvidence heads(TxId checked, boolean isLeaderless, @Nullable TermHistory blind)
      throws IOException {
    Optional<HalfMove> half = halfMove();
    if (half.isPresent()) {
      throw half.get().refusal();
    }
    Epochs found = access.epochs();
    Archive part = archive.in(found.lastPartOf(archive.incarnation()));
    end =
        latest.use == Use.WRITES && found.equals(epochs)
            ? LogReach.endSince(part, end, isLeaderless)
            : LogReach.endOf(part, checked);
    epochs = found;
    Optional.ofNullable(blind).flatMap(this::droppedBy).ifPresent(dropped::keep);
    return new ArchiveEvidence(
        State.REACHED,
        Stream.concat(contradiction.stream(), end.stream())
            .map(archive::headAt)
            .distinct()
            .toList(),
        "");
  }

  /** Once the archive has recorded a recovery, its end is that of the recovery's own part. */
  private Optional<ArchiveEvidence.Dropped> droppedBy(TermHistory kept) {
    long term = kept.recoveryTerm();
    return end.filter(last -> last.id().term() < term && epochs.thatBegan(term).isEmpty())
        .filter(last -> !ArchivedLog.agreeAt(last.seqno(), kept, last.terms()))
        .map(last -> new ArchiveEvidence.Dropped(last.id(), term));
  }

  /** The archived commit that a look has found to have been dropped unseen, until it is settled. */
  Optional<TxId> dropped() {
    return dropped.get().map(ArchiveEvidence.Dropped::id);
  }

  void forgetDroppedIfSettled(TermHistory committed) {
    dropped.forgetIfSettled(committed, epochs);
  }

  private void publish(@Nullable Use use, ArchiveEvidence found) {
    ArchiveEvidence before = latest.evidence;
    latest = new Look(use, found.equals(before) ? before : found, clock.getAsLong());
  }

  private static ArchiveEvidence without(State state, String detail) {
    return new ArchiveEvidence(state, List.of(), detail);
  }
}
