package io.tidemark.replica.time;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Principal;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxStatus;
import io.tidemark.api.procedure.Sweep;
import io.tidemark.replica.propose.Write;
import io.tidemark.store.Snapshot;
import io.tidemark.store.StoredTable;
import io.tidemark.store.app.InBulk;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Walks the tables of the applications' {@link Sweep}s, a page at a time, notes the rows that fall
 * due soon, and sends their calls when they do. So a row that a walk has seen does not wait for the
 * next. All this is only in memory, and a new leader starts from the top. One thread drives it.
 *
 * <p>Each sweep has a walk and notes of its own, so that a large table delays no other sweep.
 */
public final class Sweeper {
  /** A page's calls are all that is ever in flight. */
  static final int PAGE_ROWS = 500;

  /** A page of rows ends early once it has this much, and so does one of calls. */
  private static final int PAGE_BYTES = 4 << 20;

  /** It is longer than a round of ten million rows takes. */
  private static final Duration LOOK_AHEAD = Duration.ofMinutes(20);

  /** The sweeps share this many notes. Beyond its part, a sweep's latest wait for a later round. */
  private static final int MOST_NOTED = 100_000;

  /** While other walks go on, a table is walked again this long after its own has ended. */
  private static final Duration BETWEEN_ROUNDS = Duration.ofSeconds(1);

  /** A sweep's own function has failed on a row, which costs only that row. */
  public static final class BadRow extends RuntimeException {
    private static final long serialVersionUID = 1;

    BadRow(Sweep sweep, Row row, RuntimeException cause) {
      super("the sweep of %s passes over row %s".formatted(sweep.table().name(), row.key()), cause);
    }
  }

  /** A row to look at again at that time. */
  private record Note(Instant due, Bytes key) {}

  private final List<Walk> walks = new ArrayList<>();
  private final Principal self;
  private final String application;
  private final Consumer<List<Write>> proposer;
  private final Runnable onAnswered;
  private final AtomicInteger inFlight = new AtomicInteger();

  /** The size of the arguments of this step's calls so far. */
  private long callBytes;

  /** The first of this step. */
  private @Nullable BadRow badRow;

  /** {@code onAnswered} runs, on any thread, when the last call of a page has its answer. */
  public Sweeper(
      Principal self, String application, Consumer<List<Write>> proposer, Runnable onAnswered) {
    this.self = self;
    this.application = application;
    this.proposer = proposer;
    this.onAnswered = onAnswered;
  }

  public boolean isWaiting() {
    return inFlight.get() > 0;
  }

  /**
   * Looks at the next page and sends calls that are due. Returns false once a round of all the
   * sweeps has ended and none is left. If a read fails, the rest of that table is left until the
   * next round.
   *
   * @throws BadRow after the whole step, if it had to pass over any row
   */
  public boolean step(List<Sweep> sweeps, Snapshot committed, Instant now) {
    badRow = null;
    follow(sweeps);
    walks.forEach(walk -> walk.restartIfRested(now));
    // The walk that has read least goes first. It rests at its end, so no other starves.
    Optional<Walk> next =
        walks.stream()
            .filter(walk -> walk.endedAt == null)
            .min(Comparator.comparingInt(walk -> walk.pages));
    try {
      next.ifPresent(walk -> walk.noteNextPage(committed, now));
    } finally {
      sendDue(committed, now);
    }
    if (badRow != null) {
      throw badRow;
    }
    if (next.isPresent() || isAnyDue(now)) {
      return true;
    }
    walks.forEach(Walk::restart);
    return false;
  }

  private void follow(List<Sweep> sweeps) {
    walks.subList(Math.min(walks.size(), sweeps.size()), walks.size()).clear();
    for (int i = 0; i < sweeps.size(); i++) {
      if (i == walks.size()) {
        walks.add(new Walk(sweeps.get(i)));
      }
      walks.get(i).sweep = sweeps.get(i);
    }
  }

  /** The sweeps take turns, a row at a time. */
  private void sendDue(Snapshot committed, Instant now) {
    List<Write> calls = new ArrayList<>();
    callBytes = 0;
    try {
      for (int turn = 0, taken = 0;
          taken < PAGE_ROWS && callBytes < PAGE_BYTES && isAnyDue(now);
          turn++) {
        Walk walk = walks.get(turn % walks.size());
        if (walk.isAnyDue(now)) {
          taken++;
          walk.callFirstNoted(committed, now, calls);
        }
      }
    } finally {
      if (!calls.isEmpty()) {
        inFlight.addAndGet(calls.size());
        proposer.accept(calls);
      }
    }
  }

  private boolean isAnyDue(Instant now) {
    return walks.stream().anyMatch(walk -> walk.isAnyDue(now));
  }

  /** How far one sweep has come in its table, and the rows that it has noted. */
  private final class Walk {
    private final NavigableSet<Note> notes =
        new TreeSet<>(Comparator.comparing(Note::due).thenComparing(Note::key));
    private Sweep sweep;
    private Bytes from = Bytes.EMPTY;
    private int pages;
    private @Nullable Instant endedAt;

    Walk(Sweep sweep) {
      this.sweep = sweep;
    }

    void restart() {
      from = Bytes.EMPTY;
      pages = 0;
      endedAt = null;
    }

    /** The clocks may have been set back meanwhile. */
    void restartIfRested(Instant now) {
      if (endedAt != null && endedAt.until(now).abs().compareTo(BETWEEN_ROUNDS) >= 0) {
        restart();
      }
    }

    void noteNextPage(Snapshot committed, Instant now) {
      endedAt = now;
      pages++;
      Instant horizon = now.plus(LOOK_AHEAD);
      List<Row> page = pageOf(committed, new KeyRange(from, null));
      List<@Nullable Instant> times = timesOf(page);
      for (int i = 0; i < page.size(); i++) {
        Instant due = times.get(i);
        if (due != null
            && due.isBefore(horizon)
            && notes.add(new Note(due, page.get(i).key()))
            && notes.size() > MOST_NOTED / walks.size()) {
          notes.removeLast();
        }
      }
      long bytes =
          page.stream().mapToLong(row -> row.key().length() + (long) row.value().length()).sum();
      if (page.size() == PAGE_ROWS || bytes >= PAGE_BYTES) {
        endedAt = null;
        from = page.getLast().key().successor();
      }
    }

    /** Rows that have retired to the archive are left out. */
    private List<Row> pageOf(Snapshot committed, KeyRange range) {
      List<Row> rows = new ArrayList<>();
      new StoredTable(sweep.table()).scanKept(committed, range, PAGE_ROWS, PAGE_BYTES, rows::add);
      return rows;
    }

    private List<@Nullable Instant> timesOf(List<Row> page) {
      InBulk.Due due = InBulk.Due.of(sweep.due());
      List<@Nullable Instant> times = new ArrayList<>();
      while (times.size() < page.size()) {
        List<Row> rest = page.subList(times.size(), page.size());
        if (ask(_ -> times.addAll(due.forFirstOf(rest)), rest.getFirst()) == null) {
          times.add(null);
        }
      }
      return times;
    }

    boolean isAnyDue(Instant now) {
      return !notes.isEmpty() && !notes.first().due.isAfter(now);
    }

    /** Reads the row again, since it or the sweep may have changed since it was noted. */
    void callFirstNoted(Snapshot committed, Instant now, List<Write> calls) {
      for (Row row : pageOf(committed, KeyRange.only(notes.removeFirst().key))) {
        Instant due = ask(sweep.due()::at, row);
        if (due != null && !due.isAfter(now)) {
          Bytes arguments = ask(each -> Json.write(sweep.arguments().apply(each)), row);
          if (arguments != null) {
            callBytes += arguments.length();
            calls.add(
                new Call(
                    Request.ofSweep(
                        self, application, new Operation.Call(sweep.procedure(), arguments))));
          }
        }
      }
    }

    /** Null if the sweep's function throws. */
    private <T> @Nullable T ask(Function<Row, @Nullable T> function, Row row) {
      try {
        return function.apply(row);
      } catch (RuntimeException e) {
        if (badRow == null) {
          badRow = new BadRow(sweep, row, e);
        }
        return null;
      }
    }
  }

  /** Whatever becomes of it, the next round shows whether its row is still due. */
  private final class Call implements Write {
    private final Request request;

    Call(Request request) {
      this.request = request;
    }

    @Override
    public Request request() {
      return request;
    }

    @Override
    public boolean leaderOnly() {
      return true;
    }

    @Override
    public void settled(Outcome.Applied outcome, TxStatus status) {
      answered();
    }

    @Override
    public void refused(TidemarkException reason) {
      answered();
    }

    private void answered() {
      if (inFlight.decrementAndGet() == 0) {
        onAnswered.run();
      }
    }
  }
}
