package io.tidemark.cli.user;

import static io.tidemark.cli.slowness.Cause.millis;

import com.fasterxml.jackson.annotation.JsonValue;
import io.tidemark.api.TxId;
import io.tidemark.cli.slowness.Cause;
import io.tidemark.cli.slowness.Pace;
import io.tidemark.replica.flow.Delay;
import io.tidemark.replica.flow.Gate;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Status;
import io.tidemark.wire.v1.WriteNote;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What became of one write, and where it waited.
 *
 * @param reason a decline's reason, a refusal's code, or why the outcome is not known
 * @param attempts those that a node has noted, oldest first
 * @param waitedFor the voters that a slow commit was last seen to wait for
 * @param writes how all writes fared at the time; null if no node remembers
 * @param causes what was slow at the time
 * @param limitedBy what stops writes now, if this one is still open
 * @param unheard the nodes that did not answer, or whose release keeps no notes
 */
record WriteStory(
    @Nullable TxId txid,
    @Nullable String bank,
    @Nullable String requestId,
    Fate outcome,
    @Nullable String reason,
    List<Attempt> attempts,
    List<String> waitedFor,
    @Nullable Pace writes,
    List<Cause> causes,
    @Nullable String limitedBy,
    List<String> unheard) {

  private static final Map<String, String> ERRORS =
      Map.ofEntries(
          Map.entry("BAD_REQUEST", "it was malformed"),
          Map.entry("TOO_LARGE", "it was past a limit"),
          Map.entry("FORBIDDEN", "its sender may not do that"),
          Map.entry("NOT_FOUND", "it named something that does not exist"),
          Map.entry("REQUEST_ID_REUSED", "its request ID belongs to a different request"),
          Map.entry("REQUEST_EXPIRED", "it was too old"),
          Map.entry("PROCEDURE_FAILED", "the procedure threw or ran out of time"),
          Map.entry("CONFLICT", "what it had read has changed"),
          Map.entry("OVERLOADED", "a queue or a quota was full"),
          Map.entry("UNAVAILABLE", "the node could reach no leader, or was not serving"),
          Map.entry("UNKNOWN", "the node could not tell the outcome"));

  /** An outcome, and the command's exit code for it. */
  enum Fate {
    COMMITTED("Committed", Exit.OK),
    DECLINED("Declined", Exit.NO),
    CANCELLED("Cancelled before it ran", Exit.NO),
    INVALID("Invalid: it was undone, and may be sent again", Exit.NO),
    PENDING("Pending", Exit.UNKNOWN),
    REFUSED("Refused", Exit.NOT_FOUND),
    NOT_RUN("It has not run. An attempt on its way still may", Exit.NOT_FOUND),
    UNKNOWN("Unknown", Exit.UNKNOWN);

    private final String words;
    final Exit exit;

    Fate(String words, Exit exit) {
      this.words = words;
      this.exit = exit;
    }

    @JsonValue
    String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * One node's note.
   *
   * @param at when it was answered, by that node's clock
   * @param stages null unless it was slow
   */
  record Attempt(
      String node,
      Instant at,
      double waitMs,
      @Nullable TxId txid,
      Fate outcome,
      @Nullable String error,
      @Nullable Stages stages,
      @Nullable String gate) {

    static Attempt of(String node, WriteNote note) {
      WriteNote.Stages stages = note.getStages();
      return new Attempt(
          node,
          Instant.ofEpochMilli(note.getAtMs()),
          ms(note.getWaitMicros()),
          note.hasTxid() ? Wire.txId(note.getTxid()) : null,
          fateOf(note),
          note.getError().isEmpty() ? null : note.getError(),
          note.hasStages() && note.getWaitMicros() * 1000 >= Delay.SLOW_NANOS
              ? new Stages(
                  ms(stages.getQueueMicros()),
                  ms(stages.getLeaderMicros()),
                  ms(stages.getCommitMicros()),
                  ms(
                      note.getWaitMicros()
                          - stages.getQueueMicros()
                          - stages.getLeaderMicros()
                          - stages.getCommitMicros()))
              : null,
          note.getGate().isEmpty() ? null : note.getGate());
    }

    private static Fate fateOf(WriteNote note) {
      if (!note.getError().isEmpty()) {
        return note.getError().equals("UNKNOWN") ? Fate.UNKNOWN : Fate.REFUSED;
      }
      if (note.getStatus() == Status.STATUS_INVALID) {
        return Fate.INVALID;
      }
      return note.getDeclined() ? Fate.DECLINED : Fate.COMMITTED;
    }

    private static double ms(long micros) {
      return Pace.round(Math.max(0, micros) / 1e3);
    }

    private void addTo(List<List<String>> lines) {
      String ended = (txid == null ? "" : txid + " ") + (error == null ? outcome.label() : error);
      lines.add(
          List.of("Attempt", "%s on %s: %s after %s".formatted(at, node, ended, millis(waitMs))));
      if (stages != null) {
        lines.add(List.of("  queue", millis(stages.queueMs) + " for its turn"));
        lines.add(List.of("  leader", millis(stages.leaderMs) + " to run and be sequenced"));
        lines.add(List.of("  commit", millis(stages.commitMs) + " for a majority"));
        lines.add(List.of("  front", millis(stages.frontMs) + " to be taken in and answered"));
      }
      if (gate != null) {
        String cause =
            Stream.of(Gate.values())
                .filter(each -> each.label().equals(gate))
                .map(each -> ": writes wait there because " + each.cause())
                .findAny()
                .orElse("");
        lines.add(List.of("  gate", gate + cause));
      }
    }
  }

  /** The parts of a wait. {@code frontMs} is what the other three leave. */
  record Stages(double queueMs, double leaderMs, double commitMs, double frontMs) {}

  String text() {
    List<List<String>> lines = new ArrayList<>();
    if (requestId != null) {
      lines.add(List.of("Request", requestId + " of " + bank));
    }
    if (txid != null) {
      lines.add(
          List.of("Transaction", txid + (requestId == null && bank != null ? " of " + bank : "")));
    }
    lines.add(List.of("Outcome", outcome.words + because()));
    if (outcome == Fate.REFUSED) {
      lines.add(List.of("", "Another attempt may be on its way. Resend only with this request ID"));
    }
    attempts.forEach(attempt -> attempt.addTo(lines));
    if (attempts.isEmpty() && outcome != Fate.PENDING) {
      lines.add(
          List.of(
              "Attempt",
              "none is noted. Nodes note their latest writes that were declined, not Committed, or took "
                  + millis(Delay.SLOW_NANOS / 1e6)));
    }
    if (!waitedFor.isEmpty()) {
      lines.add(
          List.of(
              outcome == Fate.PENDING ? "Waits for" : "Waited for", String.join(", ", waitedFor)));
    }
    if (writes != null) {
      lines.add(List.of("Waits then", writes.text()));
    }
    causes.forEach(cause -> lines.add(List.of("Slow then", cause.text())));
    if (limitedBy != null) {
      lines.add(List.of("Limited by", limitedBy));
    }
    if (!unheard.isEmpty()) {
      lines.add(List.of("No notes from", String.join(", ", unheard)));
    }
    return Text.table(
        lines.stream().map(line -> line.stream().map(Text::printable).toList()).toList());
  }

  private String because() {
    if (reason == null) {
      return "";
    }
    String meaning = outcome == Fate.REFUSED ? ERRORS.get(reason) : null;
    return ": " + reason + (meaning == null ? "" : ", as " + meaning);
  }
}
