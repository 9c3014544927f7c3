package io.tidemark.lab.history.probe;

import static java.util.stream.Collectors.groupingBy;

import io.grpc.StatusRuntimeException;
import io.tidemark.admin.Await;
import io.tidemark.admin.Nodes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.lab.history.Event;
import io.tidemark.lab.history.Event.Question;
import io.tidemark.lab.history.History;
import io.tidemark.lab.history.Request;
import io.tidemark.lab.history.Sightings;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.DigestRequest;
import java.time.Duration;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/**
 * Closes a record once the faults are over, by asking all that is still open: every node for the
 * fate of every ID, the outcome of each request that may have run, and every node for its state.
 */
final class Settlement {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final int AT_ONCE = 256;

  private final History history;
  private final List<Line> lines;
  private final Nodes admin;

  /**
   * The nodes that have been waited for in vain. That is a violation, and they are asked no more.
   */
  private final Set<Line> silent = ConcurrentHashMap.newKeySet();

  Settlement(History history, List<Line> lines, Nodes admin) {
    this.history = history;
    this.lines = lines;
    this.admin = admin;
  }

  void run() {
    List<Event> events = history.events();
    // Statuses first, while nothing is being written: they must become final by themselves.
    var byTerm = Sightings.of(events).keySet().stream().collect(groupingBy(TxId::term)).values();
    inParallel(lines, line -> byTerm.forEach(ids -> findBoundary(line, ids)));
    inParallel(inDoubt(events), this::finish);
    inParallel(
        lines, line -> List.of(Event.Scope.values()).forEach(scope -> readLast(line, scope)));
  }

  void compare(Duration deadline) {
    answering().stream()
        .findFirst()
        .flatMap(line -> readLast(line, Event.Scope.REGISTERS))
        .ifPresent(
            read -> inParallel(answering(), line -> digest(line.node(), read.asOf(), deadline)));
  }

  /** A term's IDs are Committed up to a point and Invalid beyond, so a binary search covers all. */
  private void findBoundary(Line line, List<TxId> ids) {
    int low = 0;
    int high = ids.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      TxId id = ids.get(middle);
      Optional<TxStatus> status =
          insist(line, "the status of " + id, () -> line.ask(id, true).filter(TxStatus::isFinal));
      if (status.isEmpty()) {
        return;
      } else if (status.get() == TxStatus.COMMITTED) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
  }

  /**
   * Requests that were only ever refused or Invalid are left alone: they must stay without effect.
   */
  private static Collection<Request> inDoubt(List<Event> events) {
    var requests = new LinkedHashSet<Request>();
    for (Event event : events) {
      if (event instanceof Event.Unknown unknown) {
        requests.add(unknown.request());
      }
    }
    return requests;
  }

  /** Any node will do, and the model needs every outcome, or all later reads would look wrong. */
  private void finish(Request request) {
    for (List<Line> left = answering(); !left.isEmpty(); left = answering()) {
      Line line = left.get(Math.floorMod(request.name().hashCode(), left.size()));
      Supplier<Optional<Event.Attempt>> attempt =
          () -> Optional.of(line.write(request, true)).filter(Settlement::isLastWord);
      if (insist(line, "request " + request.name(), attempt).isPresent()) {
        return;
      }
    }
  }

  private List<Line> answering() {
    return lines.stream().filter(line -> !silent.contains(line)).toList();
  }

  private static boolean isLastWord(Event.Attempt attempt) {
    return switch (attempt) {
      case Event.Issued issued -> issued.status() == TxStatus.COMMITTED;
      case Event.Refused refused -> refused.code().equals(ErrorCode.CONFLICT.name());
      case Event.Unknown _ -> false;
    };
  }

  private Optional<Event.Read> readLast(Line line, Event.Scope scope) {
    return insist(
        line,
        "a linearizable read",
        () -> line.read(new Question(scope, Event.View.LINEARIZABLE, null, null)));
  }

  private void digest(String node, TxId at, Duration deadline) {
    long start = history.now();
    try {
      var request = DigestRequest.newBuilder().setAt(Wire.version(at)).build();
      byte[] hash = admin.stub(node, deadline).digest(request).getDigest().toByteArray();
      history.add(new Event.Digest(history.since(node, start), at, HexFormat.of().formatHex(hash)));
    } catch (StatusRuntimeException e) {
      history.add(new Event.Unanswered(history.since(node, start), "a digest: " + e.getMessage()));
    }
  }

  /** Asks until there is an answer, or the node counts as silent. */
  private <T> Optional<T> insist(Line line, String what, Supplier<Optional<T>> question) {
    long start = history.now();
    try {
      return silent.contains(line)
          ? Optional.empty()
          : Optional.of(Await.value(what, PATIENCE, question));
    } catch (Await.Timeout e) {
      silent.add(line);
      history.add(new Event.Unanswered(history.since(line.node(), start), what));
      return Optional.empty();
    }
  }

  private static <T> void inParallel(Collection<T> items, Consumer<T> work) {
    items.stream()
        .gather(
            Gatherers.mapConcurrent(
                AT_ONCE,
                item -> {
                  work.accept(item);
                  return item;
                }))
        .forEach(_ -> {});
  }
}
