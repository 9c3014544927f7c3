package io.tidemark.lab.history.check;

import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.lab.history.Event;
import io.tidemark.lab.history.Sightings;
import io.tidemark.lab.history.check.Violation.Promise;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Statuses move only forward, every ID becomes final, and the replicas agree. */
record StatusChecks(List<Event> events, Fates fates, Consumer<Violation> report) {
  void run() {
    var watermarks = new HashMap<String, Event.Watermark>();
    var served = new HashMap<String, Event.Watermark>();
    var digests = new HashMap<TxId, Event.Digest>();
    for (Event event : events) {
      Fates.claim(event)
          .filter(claim -> claim.status() == TxStatus.PENDING)
          .ifPresent(claim -> checkPending(claim.id(), event));
      switch (event) {
        case Event.Denied denied ->
            flag(Promise.STATUS_MOVES_FORWARD, denied.id() + " was issued, and then denied", event);
        case Event.Surprise surprise ->
            flag(
                Promise.NO_MAJORITY_NO_COMMIT,
                "an error that is neither a refusal nor unknown: " + surprise.error(),
                event);
        case Event.Unanswered open ->
            flag(Promise.EVERY_ID_BECOMES_FINAL, "no answer to " + open.what(), event);
        case Event.Watermark mark -> {
          checkWatermark(mark, watermarks);
          checkServed(mark, served);
        }
        case Event.Digest digest -> checkDigest(digest, digests);
        default -> {}
      }
    }
    Sightings.of(events)
        .forEach(
            (id, event) -> {
              if (fates.of(id) == TxStatus.PENDING) {
                flag(Promise.EVERY_ID_BECOMES_FINAL, id + " never became final", event);
              }
            });
  }

  private void checkPending(TxId id, Event event) {
    fates
        .settled
        .reached(id, event)
        .ifPresent(
            mark ->
                flag(
                    Promise.STATUS_MOVES_FORWARD,
                    id + " was Pending after it was " + fates.of(id),
                    mark.event(),
                    event));
  }

  private void checkWatermark(Event.Watermark mark, Map<String, Event.Watermark> latest) {
    Event.Watermark earlier = latest.put(mark.span().node(), mark);
    if (earlier != null
        && earlier.span().endNanos() < mark.span().startNanos()
        && mark.span().endNanos() - mark.uptimeNanos() < earlier.span().startNanos()
        && mark.committed().compareTo(earlier.committed()) < 0) {
      flag(Promise.STATUS_MOVES_FORWARD, "a running node's watermark fell", earlier, mark);
    }
  }

  /** A restart may lower the watermark only until the node says that it has caught up. */
  private void checkServed(Event.Watermark mark, Map<String, Event.Watermark> latest) {
    Event.Watermark earlier = mark.confirmed() ? latest.put(mark.span().node(), mark) : null;
    if (earlier != null
        && earlier.span().endNanos() < mark.span().startNanos()
        && mark.committed().compareTo(earlier.committed()) < 0) {
      flag(Promise.OLD_DISKS_CATCH_UP, "a node served below its earlier watermark", earlier, mark);
    }
  }

  private void checkDigest(Event.Digest digest, Map<TxId, Event.Digest> first) {
    Event.Digest other = first.putIfAbsent(digest.at(), digest);
    if (other != null && !other.hash().equals(digest.hash())) {
      flag(Promise.COMMITTED_IS_FOR_GOOD, "replicas differ at " + digest.at(), other, digest);
    }
  }

  private void flag(Promise promise, String what, Event... evidence) {
    report.accept(new Violation(promise, what, evidence));
  }
}
