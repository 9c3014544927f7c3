package io.tidemark.lab.load;

import io.tidemark.admin.Await;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.client.Event;
import io.tidemark.client.Events;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import io.tidemark.lab.load.check.EventTally;
import io.tidemark.lab.load.drive.Settled;
import io.tidemark.lab.load.measure.CommitTimes;
import io.tidemark.lab.load.measure.Waits;
import io.tidemark.lab.load.traffic.Population;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.LedgerEvent;
import io.tidemark.replica.tail.FeedPosition;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Has each of this driver's banks follow its own events, and checks and times every one. */
public final class BankEvents implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final Load load;
  private final EventTally tally;
  private final CommitTimes commits = new CommitTimes();
  private final ExecutorService followers = Executors.newVirtualThreadPerTaskExecutor();

  /** How far each bank that is still following has heard. */
  private final Map<Integer, Long> heardSeqnos = new ConcurrentHashMap<>();

  /** The delays of the events that were committed from each time on, until the next. */
  private final NavigableMap<Long, Waits> delays = new TreeMap<>();

  /** Starts following from now. No load may be running. */
  public BankEvents(Load load) {
    this.load = load;
    tally = new EventTally(load.shared().traffic().banks);
    TxId start = load.admin().version(View.LINEARIZABLE);
    for (int bank : load.banks()) {
      TidemarkClient client = load.clientOf(bank);
      heardSeqnos.put(bank, start.seqno());
      followers.execute(() -> follow(bank, client, start));
    }
  }

  /** Takes each write that this driver has had Committed. */
  public void expect(Settled write) {
    commits.note(write.answer().id().seqno(), write.answeredNanos());
    if (write.answer().decline() == null) {
      tally.expect(write.order(), write.answer().id());
    }
  }

  /** Keeps apart the delays of the events that commit from this {@link System#nanoTime} on. */
  public synchronized void beginPhaseAt(long nanos) {
    delays.put(nanos, Waits.coarse());
  }

  /** The delays of the phases that began between two times, once all their events are in. */
  public Waits delaysBetween(long fromNanos, long toNanos) {
    catchUp();
    Waits all = Waits.coarse();
    synchronized (this) {
      delays.subMap(fromNanos, toNanos).values().forEach(all::add);
    }
    return all;
  }

  /** The delays of each phase by its beginning, once all events are in. */
  public NavigableMap<Long, Waits> delaysByPhase() {
    catchUp();
    synchronized (this) {
      return new TreeMap<>(delays);
    }
  }

  /** Counts another driver's delays in the phase that this time is in. */
  public synchronized void addDelays(long nanos, Waits more) {
    Map.Entry<Long, Waits> phase = delays.floorEntry(nanos);
    if (phase != null) {
      phase.getValue().add(more);
    }
  }

  /** What was expected and not heard, once all events are in. */
  public EventTally.Unheard unheard() {
    catchUp();
    return tally.unheard();
  }

  @Override
  public void close() {
    followers.shutdownNow();
    followers.close();
  }

  private void catchUp() {
    long last = load.admin().version(View.LINEARIZABLE).seqno();
    try {
      Await.until(
          "the banks' events",
          PATIENCE,
          () -> heardSeqnos.values().stream().allMatch(heard -> heard >= last));
    } catch (Await.Timeout e) {
      load.violations()
          .add("some banks' events were still behind after " + PATIENCE.toSeconds() + " s");
    }
  }

  private void follow(int bank, TidemarkClient client, TxId start) {
    TxId last = start;
    try (Events events = client.events(Ledger.NAME, start.toString())) {
      while (true) {
        List<Event> page = poll(events);
        time(page, System.nanoTime());
        for (Event event : page) {
          last = check(bank, event, last);
        }
        heardSeqnos.put(bank, FeedPosition.parse(events.cursor()).passedSeqno());
      }
    } catch (InterruptedException _) {
      // The run is over.
    } catch (RuntimeException e) {
      load.violations().add("the events of %s failed: %s".formatted(Population.name(bank), e));
      heardSeqnos.remove(bank);
    }
  }

  private static List<Event> poll(Events events) throws InterruptedException {
    try {
      return events.poll(Duration.ofSeconds(1));
    } catch (TidemarkException e) {
      if (e.code().retryable()) {
        return List.of();
      }
      throw e;
    }
  }

  private TxId check(int bank, Event event, TxId last) {
    LedgerEvent parsed = LedgerEvent.parse(event.type(), event.json());
    if (parsed == null || event.txid().compareTo(last) < 0) {
      load.violations().add("%s heard %s after %s".formatted(Population.name(bank), event, last));
    } else {
      tally.hear(bank, parsed, event.txid());
    }
    return event.txid();
  }

  private synchronized void time(List<Event> page, long heardNanos) {
    for (Event event : page) {
      long committedNanos = commits.timeOf(event.txid().seqno(), heardNanos);
      Map.Entry<Long, Waits> phase = delays.floorEntry(committedNanos);
      if (phase != null) {
        phase.getValue().record(heardNanos - committedNanos);
      }
    }
  }
}
