package io.tidemark.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.log.disk.SimulatedDisk;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Random changes, full disks, kills and power cuts at any operation, against a model. */
class CrashPropertyTest {
  private record State(LogPosition end, Vote vote) {}

  private static final LogOptions OPTIONS = new LogOptions(1000, 500, 3000);

  @Property(tries = 1500)
  void aRestartFindsAStateNoOlderThanTheLastDurableOne(@ForAll long seed) {
    var run = new Run(seed);
    for (int i = 0; i < 300; i++) {
      run.step();
    }
    run.restart();
  }

  private static final class Run {
    private final Random random;
    private final SimulatedDisk disk;
    private final Map<TxId, LogEntry> everAppended = new HashMap<>();

    /** The state after each ticket of this start. */
    private final List<State> states = new ArrayList<>();

    private SegmentedLog opened;
    private Log log;
    private long term = 1;
    private long flushed;

    Run(long seed) {
      random = new Random(seed);
      disk = new SimulatedDisk(random);
      open();
    }

    void step() {
      try {
        act();
      } catch (UncheckedIOException failedDisk) {
        restart();
      }
      if (log.ticket() == states.size()) {
        states.add(state());
      }
      TxId durable = log.durable();
      assertThat(durable.seqno()).isLessThanOrEqualTo(log.last().seqno());
      assertThat(log.terms().termAt(durable.seqno())).isEqualTo(durable.term());
      LogPosition onDisk = states.get((int) log.durableTicket()).end();
      assertThat(durable.seqno()).isLessThanOrEqualTo(onDisk.seqno());
      assertThat(onDisk.terms().termAt(durable.seqno())).isEqualTo(durable.term());
    }

    private void act() {
      switch (random.nextInt(40)) {
        case 0, 1 -> {
          log.truncateAfter(uncommittedBoundary());
          term++;
        }
        case 2 -> log.saveVote(new Vote(++term, random.nextBoolean() ? "n1" : null));
        case 3, 4, 5 -> log.release(uncommittedBoundary());
        case 6, 7 -> {
          flushed = Math.max(flushed, Math.min(log.released(), log.durable().seqno()));
          opened.writer().maintain(flushed, Long.MAX_VALUE);
          var _ = opened.writer().fillSpare();
        }
        case 8 -> disk.setFull(random.nextInt(3) == 0);
        case 9 -> disk.failAfter(random.nextInt(12));
        case 10 -> {
          var ahead =
              new LogEntry(++term, log.last().seqno() + 1, 50, LogEntry.Kind.DATA, new byte[0]);
          log.reset(state().end().after(ahead));
        }
        case 11, 12, 13, 14, 15, 16, 17, 18, 19 -> {
          if (opened.writer().step() == LogWriter.Step.IDLE) {
            assertThat(log.durable()).isEqualTo(log.last());
            assertThat(log.unsyncedBytes()).isZero();
            checkContent();
          }
        }
        default -> {
          LogEntry entry = Entries.next(log, term, random);
          everAppended.put(entry.lastId(), entry);
          log.append(entry);
        }
      }
    }

    void restart() {
      var allowed = List.copyOf(states.subList((int) log.durableTicket(), states.size()));
      boolean killedOnly = random.nextBoolean();
      if (killedOnly) {
        disk.failAfter(Integer.MAX_VALUE);
      } else {
        disk.crash();
      }
      open();
      State found = state();
      assertThat(found).isIn(allowed);
      checkContent();

      // What a start calls durable must be so, even if a killed process had not synced it.
      disk.crash();
      open();
      assertThat(state()).isEqualTo(found);
      term++;
    }

    private void open() {
      opened = SegmentedLog.open(disk, OPTIONS, random, flushed);
      log = opened.log();
      assertThat(opened.damage()).isEmpty();
      states.clear();
      states.add(state());
    }

    private void checkContent() {
      LogReader reader = opened.reader();
      LogPosition position = reader.positionAt(reader.base().seqno());
      for (LogEntry entry : Entries.readAll(reader)) {
        assertThat(entry).isEqualTo(everAppended.get(entry.lastId()));
        position = position.after(entry);
        assertThat(reader.positionAt(entry.lastSeqno())).isEqualTo(position);
      }
      assertThat(position).isEqualTo(state().end());
    }

    private long uncommittedBoundary() {
      List<LogEntry> entries = log.entriesAfter(log.released(), Integer.MAX_VALUE);
      int kept = random.nextInt(entries.size() + 1);
      return kept == 0 ? log.released() : entries.get(kept - 1).lastSeqno();
    }

    private State state() {
      return new State(log.positionAt(log.last().seqno()).orElseThrow(), log.vote());
    }
  }
}
