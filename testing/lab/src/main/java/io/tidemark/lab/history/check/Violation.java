package io.tidemark.lab.history.check;

import io.tidemark.lab.history.Event;
import java.util.List;
import java.util.stream.Collectors;

/** A broken promise, with the events that prove it. */
public record Violation(Promise promise, String what, List<Event> evidence) {
  /** The contract's promises. */
  public enum Promise {
    COMMITTED_IS_FOR_GOOD,
    STATUS_MOVES_FORWARD,
    INVALID_IS_GONE,
    COMMITTED_READS,
    CURRENT_READS,
    NO_MAJORITY_NO_COMMIT,
    SERIALIZABLE,
    EXACTLY_ONCE,
    EVERY_ID_BECOMES_FINAL,
    OLD_DISKS_CATCH_UP
  }

  Violation(Promise promise, String what, Event... evidence) {
    this(promise, what, List.of(evidence));
  }

  @Override
  public String toString() {
    return promise
        + ": "
        + what
        + evidence.stream().map(e -> "\n    " + e).collect(Collectors.joining());
  }
}
