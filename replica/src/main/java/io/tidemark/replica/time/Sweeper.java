package io.tidemark.replica.time;

import com.google.common.collect.Comparators;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Principal;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Sweep;
import io.tidemark.api.procedure.Table;
import io.tidemark.replica.propose.Write;
import io.tidemark.store.Snapshot;
import io.tidemark.store.StoredTable;
import io.tidemark.store.app.InBulk;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Walks the tables of the applications' {@link Sweep}s, a page at a time, notes the rows that fall
 * due soon, and sends their calls when they do. So a row that a walk has seen does not wait for the
 * next. All this is only in memory, and a new leader starts from the top. One thread drives it.
 *
 * <p>Each sweep has a walk and notes of its own, so that a large table delays no other sweep.
 *
 * <p>The pace follows the work that gets done. While calls leave their rows no longer due, several
 * pages of them are in flight, and each pays for some walking without rest. An idle sweep, and one
 * whose calls achieve nothing, gets a twentieth of its thread.
 */
public final class Sweeper {
  /** A step reads at most so many rows of a walk, and sends at most so many calls. */
  static final int PAGE_ROWS = 500;

  /** Beyond this no page is sent. It bounds what a payment can find ahead of it in a queue. */
  private static final int MOST_IN_FLIGHT = 2_000;

  /** Spreads a burst out, to at most 100,000 calls a second. */
  private static final Duration PER_CALL = Duration.ofNanos(10_000);

  /** What a call that has done its work pays for. So a sweep keeps up if one row in 20 is due. */
  private static final int ROWS_PER_CALL = 20;

  private static final int MOST_ROWS_PAID_FOR = 200_000;

  /** A step that is not paid for is followed by a rest this many times as long. */
  private static final int REST = 19;

  /** A page of rows ends early once it has this much, and so does one of calls. */
  private static final int PAGE_BYTES = 4 << 20;

  /** It is longer than a round of ten million rows takes. */
  private static final Duration LOOK_AHEAD = Duration.ofMinutes(20);

  /** The sweeps share this many notes. Beyond its part, a sweep's latest wait for a later round. */
  private static final int MOST_NOTED = 100_000;

  /** A table is walked again this long after its walk has ended. No rest is longer. */
  public static final Duration BETWEEN_ROUNDS = Duration.ofSeconds(1);

  /** A sweep's own function has failed on a row, which costs only that row. */
  public static final class BadRow extends RuntimeException {
    private static final long serialVersionUID = 1;

    BadRow(Sweep sweep, Row row, RuntimeException cause) {
      super("the sweep of %s passes over row %s".formatted(sweep.table().name(), row.key()), cause);
    }
  }

  /** Hears what becomes of the calls, on any thread and under the proposer's lock. */
  public interface Listener {
    default void committed(String procedure, boolean declined) {}

    default void refused(String procedure, TidemarkException reason) {}

    /** The sweeper may no longer be {@linkplain #isWaiting waiting}. */
    default void pageAnswered() {}
  }

  /** A row for which a call was sent. */
  private record Called(Walk walk, Bytes key) {}

  /** A row to look at again at that time. */
  private record Note(Instant due, Bytes key) {}

  private final List<Walk> walks = new ArrayList<>();
  private final Principal self;
  private final String application;
  private final SweepCalls<Called> calls;

  /** Whether the last page of calls did its work, judged by one of its rows. */
  private boolean makesProgress;

  /** Whether it did not. Before the first page, neither is known. */
  private boolean isStuck;

  private int rowsPaidFor;
  private int callsOfLastStep;

  /** The first of this step. */
  private @Nullable BadRow badRow;

  public Sweeper(
      Principal self, String application, Consumer<List<Write>> proposer, Listener listener) {
    this.self = self;
    this.application = application;
    this.calls = new SweepCalls<>(proposer, listener);
  }

  /** Whether the next step must wait for answers. */
  public boolean isWaiting() {
    return calls.inFlight() > (makesProgress ? MOST_IN_FLIGHT : 0)
        || calls.bytesInFlight() >= PAGE_BYTES;
  }

  /** The rest after a step that has left more to do. Its time may include a pause of the node. */
  public Duration restAfter(Duration step) {
    return rowsPaidFor > 0 || (callsOfLastStep > 0 && !isStuck)
        ? Comparators.max(Duration.ZERO, PER_CALL.multipliedBy(callsOfLastStep).minus(step))
        : Comparators.min(step.multipliedBy(REST), BETWEEN_ROUNDS);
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
    rowsPaidFor = Math.max(0, rowsPaidFor - PAGE_ROWS);
    judgeAnsweredCalls(committed, now);
    walks.forEach(walk -> walk.restartIfRested(now));
    // The walk that has read least goes first. It rests at its end, so no other starves.
    Optional<Walk> next =
        walks.stream()
            .filter(walk -> walk.endedAt == null && !walk.isFullOfDueRows(now))
            .min(Comparator.comparingInt(walk -> walk.pages));
    try {
      next.ifPresent(walk -> walk.noteNextPage(committed, now));
    } finally {
      sendDue(committed, now);
    }
    if (badRow != null) {
      throw badRow;
    }
    if (next.isPresent() || isAnyDue(now) || walks.stream().anyMatch(walk -> walk.hasMissed(now))) {
      return true;
    }
    walks.forEach(Walk::restart);
    return false;
  }

  private void judgeAnsweredCalls(Snapshot committed, Instant now) {
    List<List<Called>> pages = calls.takeShownBy(committed.version());
    pages.forEach(page -> page.forEach(row -> row.walk.called.remove(row.key)));
    for (List<Called> page : pages) {
      makesProgress = page.getFirst().walk.rowIfDue(committed, page.getFirst().key, now) == null;
      isStuck = !makesProgress;
      rowsPaidFor =
          makesProgress
              ? Math.min(rowsPaidFor + ROWS_PER_CALL * page.size(), MOST_ROWS_PAID_FOR)
              : 0;
    }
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
    var page = calls.newPage();
    try {
      for (int turn = 0, taken = 0;
          taken < PAGE_ROWS && page.bytes() < PAGE_BYTES && isAnyDue(now);
          turn++) {
        Walk walk = walks.get(turn % walks.size());
        if (walk.isAnyDue(now)) {
          taken++;
          walk.callFirstNoted(committed, now, page);
        }
      }
    } finally {
      callsOfLastStep = page.size();
      page.send();
    }
  }

  private boolean isAnyDue(Instant now) {
    return walks.stream().anyMatch(walk -> walk.isAnyDue(now));
  }

  /** How far one sweep has come in its table, and the rows that it has noted. */
  private final class Walk {
    private final NavigableSet<Note> notes =
        new TreeSet<>(Comparator.comparing(Note::due).thenComparing(Note::key));

    /** The rows whose calls no snapshot has shown yet. */
    private final Set<Bytes> called = new HashSet<>();

    /** When the first row falls due for which this round's notes had no room. */
    private Instant firstDropped = Instant.MAX;

    private Sweep sweep;
    private Bytes from = Bytes.EMPTY;
    private int pages;
    private @Nullable Instant endedAt;

    Walk(Sweep sweep) {
      this.sweep = sweep;
    }

    void restart() {
      firstDropped = Instant.MAX;
      from = Bytes.EMPTY;
      pages = 0;
      endedAt = null;
    }

    /** The clocks may have been set back meanwhile. */
    void restartIfRested(Instant now) {
      if (endedAt != null
          && (hasMissed(now) || endedAt.until(now).abs().compareTo(BETWEEN_ROUNDS) >= 0)) {
        restart();
      }
    }

    boolean hasMissed(Instant now) {
      return !firstDropped.isAfter(now);
    }

    /** If so, reading on would only find rows to drop. */
    boolean isFullOfDueRows(Instant now) {
      return notes.size() + PAGE_ROWS > MOST_NOTED / walks.size()
          && !notes.isEmpty()
          && !notes.last().due.isAfter(now);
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
          firstDropped = Comparators.min(firstDropped, notes.removeLast().due);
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

    /** A scan costs many times what a look-up does, but only a scan leaves out a retired row. */
    private List<Row> rowsAt(Snapshot committed, Bytes key) {
      if (sweep.table().layout() == Table.Layout.RECORD) {
        return pageOf(committed, KeyRange.only(key));
      }
      Row row = committed.row(sweep.table(), key);
      return row == null ? List.of() : List.of(row);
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
    void callFirstNoted(Snapshot committed, Instant now, SweepCalls<Called>.Page page) {
      Bytes key = notes.removeFirst().key;
      Row row = called.contains(key) ? null : rowIfDue(committed, key, now);
      Bytes arguments =
          row == null ? null : ask(each -> Json.write(sweep.arguments().apply(each)), row);
      if (arguments != null) {
        var call = new Operation.Call(sweep.procedure(), arguments);
        called.add(key);
        page.add(new Called(this, key), Request.ofSweep(self, application, call), call);
      }
    }

    @Nullable Row rowIfDue(Snapshot committed, Bytes key, Instant now) {
      for (Row row : rowsAt(committed, key)) {
        Instant due = ask(sweep.due()::at, row);
        if (due != null && !due.isAfter(now)) {
          return row;
        }
      }
      return null;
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
}
