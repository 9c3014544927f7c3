package io.tidemark.replica.time;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Principal;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxStatus;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.Sweep;
import io.tidemark.replica.propose.Write;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Walks the tables of the applications' {@link Sweep}s, a page at a time, notes the rows that fall
 * due soon, and sends their calls when they do. So a row that a walk has seen does not wait for the
 * next. All this is only in memory, and a new leader starts from the top. One thread drives it.
 */
public final class Sweeper {
  /** A page's calls are all that is ever in flight. */
  static final int PAGE_ROWS = 500;

  /** It is longer than a round of ten million rows takes. */
  private static final Duration LOOK_AHEAD = Duration.ofMinutes(20);

  /** Beyond this many, the latest are left for a later round. */
  private static final int MOST_NOTED = 100_000;

  /** A row to look at again at that time. {@code sweep} is a place in the list of sweeps. */
  private record Note(Instant due, int sweep, Bytes key) {}

  private final NavigableSet<Note> notes =
      new TreeSet<>(
          Comparator.comparing(Note::due).thenComparingInt(Note::sweep).thenComparing(Note::key));
  private final Principal self;
  private final Consumer<List<Write>> proposer;
  private final Runnable onAnswered;
  private final AtomicInteger inFlight = new AtomicInteger();
  private int place;
  private Bytes from = Bytes.EMPTY;

  /** {@code onAnswered} runs, on any thread, when the last call of a page has its answer. */
  public Sweeper(Principal self, Consumer<List<Write>> proposer, Runnable onAnswered) {
    this.self = self;
    this.proposer = proposer;
    this.onAnswered = onAnswered;
  }

  public boolean isWaiting() {
    return inFlight.get() > 0;
  }

  /**
   * Looks at the next page and sends calls that are due. Returns false once a round of all the
   * sweeps has ended and none is left. If it throws, the rest of that table is left until the next
   * round.
   */
  public boolean step(List<Sweep> sweeps, Reader committed, Instant now) {
    boolean walking = place < sweeps.size();
    try {
      if (walking) {
        noteNextPage(sweeps, committed, now.plus(LOOK_AHEAD));
      }
    } finally {
      sendDue(sweeps, committed, now);
    }
    if (walking || isAnyDue(now)) {
      return true;
    }
    place = 0;
    return false;
  }

  private void noteNextPage(List<Sweep> sweeps, Reader committed, Instant horizon) {
    int walked = place++;
    Sweep sweep = sweeps.get(walked);
    KeyRange rest = new KeyRange(from, null);
    from = Bytes.EMPTY;
    List<Row> page = committed.scan(sweep.table(), rest, PAGE_ROWS);
    for (Row row : page) {
      Instant due = sweep.due().at(row);
      if (due != null
          && due.isBefore(horizon)
          && notes.add(new Note(due, walked, row.key()))
          && notes.size() > MOST_NOTED) {
        notes.removeLast();
      }
    }
    if (page.size() == PAGE_ROWS) {
      place = walked;
      from = page.getLast().key().successor();
    }
  }

  /** Reads each row again, since it or the sweeps may have changed since it was noted. */
  private void sendDue(List<Sweep> sweeps, Reader committed, Instant now) {
    List<Write> calls = new ArrayList<>();
    try {
      for (int taken = 0; taken < PAGE_ROWS && isAnyDue(now); taken++) {
        Note note = notes.removeFirst();
        if (note.sweep < sweeps.size()) {
          Sweep sweep = sweeps.get(note.sweep);
          for (Row row : committed.scan(sweep.table(), KeyRange.only(note.key), 1)) {
            Instant due = sweep.due().at(row);
            if (due != null && !due.isAfter(now)) {
              var call =
                  new Operation.Call(sweep.procedure(), Json.write(sweep.arguments().apply(row)));
              calls.add(new Call(Request.ofSweep(self, call)));
            }
          }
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
    return !notes.isEmpty() && !notes.first().due.isAfter(now);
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
