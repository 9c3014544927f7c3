package io.tidemark.lab.history.probe;

import io.tidemark.api.TxId;
import io.tidemark.lab.history.Event;
import io.tidemark.lab.history.Event.Question;
import io.tidemark.lab.history.Event.Scope;
import io.tidemark.lab.history.Event.View;
import io.tidemark.lab.history.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/**
 * What the probes do, one step at a time. They share what they have seen, so that one node is asked
 * about what another has just said, and a request is sent again to another node.
 */
final class Habits {
  private final AtomicLong names = new AtomicLong();
  private final Memory<TxId> ids = new Memory<>();
  private final Memory<Request> sent = new Memory<>();
  private Optional<TxId> feedPosition = Optional.empty();

  /** Writes, or sends an earlier request again, and reads its own write back. */
  void write(Line line, RandomGenerator random) {
    Optional<Request> again = random.nextInt(4) == 0 ? sent.pick(random) : Optional.empty();
    Request request = again.orElseGet(() -> invent(line, random));
    if (again.isEmpty()) {
      sent.add(request);
    }
    if (line.write(request, random.nextInt(3) == 0) instanceof Event.Issued issued) {
      ids.add(issued.id());
      Scope scope = request instanceof Request.Edit ? Scope.REGISTERS : Scope.HOLDS;
      line.read(new Question(scope, View.CURRENT, null, random.nextBoolean() ? issued.id() : null));
    }
  }

  /**
   * Sends rivals in the same instant, each twice, so that they run on one snapshot and only the
   * final validation can tell them apart: a transaction with a read set, a write into it, and a
   * hold.
   */
  void race(Line line, RandomGenerator random) {
    Request.Edit reader = readModifyWrite(line, random);
    // Into a gap if there is one, so that no changed row gives the phantom away.
    String target =
        reader.read().entrySet().stream()
            .min(Map.Entry.comparingByValue())
            .map(Map.Entry::getKey)
            .orElse(Encoding.REGISTERS.getFirst());
    var intruder = new Request.Edit(name(), Map.of(), false, Set.of(target), Set.of());
    var hold = new Request.Hold(name());
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Request request : List.of(intruder, reader, hold, intruder, reader, hold)) {
        threads.execute(() -> line.write(request, false));
      }
    }
  }

  /** Reads the newest state. It never waits, so it is the first to see a node go wrong. */
  void glance(Line line, RandomGenerator random) {
    line.read(new Question(scope(random), View.CURRENT, null, null))
        .ifPresent(read -> ids.add(read.asOf()));
  }

  /** Reads in the views that may have to wait. */
  void read(Line line, RandomGenerator random) {
    Scope scope = scope(random);
    TxId known = ids.pick(random).orElse(null);
    line.read(
        switch (random.nextInt(6)) {
          case 0, 1 -> new Question(scope, View.LINEARIZABLE, null, null);
          case 2 -> new Question(scope, View.COMMITTED, null, random.nextBoolean() ? known : null);
          case 3 -> new Question(scope, View.CURRENT, null, known);
          default -> new Question(scope, View.CURRENT, known, null);
        });
  }

  /** Asks what a node knows without a majority too: its watermark and a committed version. */
  void poll(Line line, RandomGenerator random) {
    line.watermark();
    line.read(new Question(scope(random), View.COMMITTED, null, null));
  }

  /** Asks for a status, mostly of an ID that is becoming final just now. */
  void ask(Line line, RandomGenerator random) {
    ids.pick(random).ifPresent(id -> line.ask(id, false));
  }

  /** Follows the feed for a while, from where the last node left off. Only one probe does this. */
  void follow(Line line) {
    feedPosition =
        feedPosition
            .or(
                () ->
                    line.read(new Question(Scope.REGISTERS, View.COMMITTED, null, null))
                        .map(Event.Read::asOf))
            .flatMap(line::follow);
  }

  /** A request that writes two registers and depends on nothing. */
  Request blindWrite(RandomGenerator random) {
    return edit(Map.of(), false, random);
  }

  private Request invent(Line line, RandomGenerator random) {
    return switch (random.nextInt(6)) {
      case 0 -> new Request.Hold(name());
      case 1 -> release(line, random);
      case 2, 3 -> readModifyWrite(line, random);
      default -> blindWrite(random);
    };
  }

  private Request release(Line line, RandomGenerator random) {
    List<String> open =
        line.read(new Question(Scope.HOLDS, View.CURRENT, null, null))
            .map(read -> List.copyOf(read.rows().keySet()))
            .orElse(List.of());
    return open.isEmpty()
        ? new Request.Hold(name())
        : new Request.Release(name(), any(open, random));
  }

  /** Depends on two neighbouring registers and writes any two, which invites write skew. */
  private Request.Edit readModifyWrite(Line line, RandomGenerator random) {
    var versions = new TreeMap<String, TxId>();
    int first = random.nextInt(Encoding.REGISTERS.size() - 1);
    line.read(new Question(Scope.REGISTERS, View.CURRENT, null, null))
        .ifPresent(
            read -> {
              for (String key : Encoding.REGISTERS.subList(first, first + 2)) {
                Event.Cell cell = read.rows().get(key);
                versions.put(key, cell == null ? TxId.ZERO : cell.version());
              }
            });
    return edit(versions, !versions.isEmpty() && random.nextBoolean(), random);
  }

  private Request.Edit edit(Map<String, TxId> read, boolean asRange, RandomGenerator random) {
    var keys = new ArrayList<>(Encoding.REGISTERS);
    String one = keys.remove(random.nextInt(keys.size()));
    String other = any(keys, random);
    return random.nextBoolean()
        ? new Request.Edit(name(), read, asRange, Set.of(one, other), Set.of())
        : new Request.Edit(name(), read, asRange, Set.of(one), Set.of(other));
  }

  private String name() {
    return "w" + names.incrementAndGet();
  }

  private static Scope scope(RandomGenerator random) {
    return random.nextInt(3) == 0 ? Scope.HOLDS : Scope.REGISTERS;
  }

  private static String any(List<String> choices, RandomGenerator random) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** All that was seen so far. Picking is even over the logarithm of age. */
  private static final class Memory<T> {
    private final List<T> items = new ArrayList<>();

    synchronized void add(T item) {
      if (items.isEmpty() || !items.getLast().equals(item)) {
        items.add(item);
      }
    }

    synchronized Optional<T> pick(RandomGenerator random) {
      int age = (int) Math.pow(items.size(), random.nextDouble());
      return items.isEmpty() ? Optional.empty() : Optional.of(items.get(items.size() - age));
    }
  }
}
