package io.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.tidemark.api.TxId;
import io.tidemark.log.LogEntry;
import io.tidemark.log.LogOptions;
import io.tidemark.log.LogPosition;
import io.tidemark.log.LogReader;
import io.tidemark.log.SegmentedLog;
import io.tidemark.log.disk.SimulatedDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The log that travels with a copy of the state. Its entries fill several pieces. */
class CarriedLogTest {
  private static final long LAST = 12;
  private static final long ARCHIVED = 2;

  private final Random random = new Random(1);
  private final Node source = new Node().withEntries();
  private final LogPosition end = source.log.reader().positionAt(LAST);
  private final Node joiner = new Node();

  private final class Node {
    final SegmentedLog log =
        SegmentedLog.open(new SimulatedDisk(random), new LogOptions(32 << 20, 0, 0), random, 0);
    final SimulatedDisk notes = new SimulatedDisk(random);

    /** As after a restart. */
    CarriedLog carried() {
      return new CarriedLog(log.reader(), notes, () -> ARCHIVED);
    }

    Node withEntries() {
      for (long seqno = 1; seqno <= LAST; seqno++) {
        byte[] payload = new byte[1 << 20];
        random.nextBytes(payload);
        log.log().append(new LogEntry(1, seqno, 1, LogEntry.Kind.DATA, payload));
      }
      while (log.log().durable().seqno() < LAST) {
        log.writer().step();
      }
      return this;
    }

    void install() {
      log.log().reset(end);
      log.writer().step();
    }
  }

  @Test
  void itIsHandedOnFromCopyToCopyAndCountsOnlyOnceTheStateIsInstalled() throws IOException {
    joiner.carried().take(source.carried()::piece, end);
    assertThat(joiner.carried().base()).isEqualTo(TxId.ZERO);
    joiner.install();
    var next = new Node();
    next.carried().take(joiner.carried()::piece, end);
    next.install();

    assertHasTheUnarchivedLog(next.carried());
  }

  @Test
  void anInterruptedTransferGoesOn() throws IOException {
    takeOnePieceFrom(source);
    List<Long> asked = new ArrayList<>();

    joiner
        .carried()
        .take(
            (after, through) -> {
              asked.add(after);
              return source.carried().piece(after, through);
            },
            end);
    joiner.install();

    assertThat(asked.getFirst()).isGreaterThan(ARCHIVED);
    assertHasTheUnarchivedLog(joiner.carried());
  }

  @Test
  void piecesOfAnotherHistoryAreReplaced() throws IOException {
    takeOnePieceFrom(new Node().withEntries());

    joiner.carried().take(source.carried()::piece, end);
    joiner.install();

    assertHasTheUnarchivedLog(joiner.carried());
  }

  @Test
  void aLogThatDoesNotLeadToTheStateIsRefused() {
    assertThatIOException()
        .isThrownBy(() -> joiner.carried().take(new Node().withEntries().carried()::piece, end));
    assertThat(joiner.notes.list()).isEmpty();
  }

  @Test
  void whatTheArchiveHasIsDeleted() throws IOException {
    joiner.carried().take(source.carried()::piece, end);
    joiner.install();

    joiner.carried().dropThrough(LAST - 1);
    assertThat(joiner.carried().base().seqno()).isBetween(ARCHIVED + 1, LAST - 1);
    joiner.carried().dropThrough(LAST);
    assertThat(joiner.notes.list()).isEmpty();
  }

  private void takeOnePieceFrom(Node giver) {
    assertThatIOException()
        .isThrownBy(
            () ->
                joiner
                    .carried()
                    .take(
                        (after, through) -> {
                          if (after > 0) {
                            throw new IOException("the link is cut");
                          }
                          return giver.carried().piece(after, through);
                        },
                        end));
  }

  private void assertHasTheUnarchivedLog(LogReader carried) {
    LogReader own = source.log.reader();
    assertThat(carried.base().seqno()).isEqualTo(ARCHIVED);
    for (long seqno = ARCHIVED; seqno < LAST; seqno++) {
      assertThat(carried.read(seqno, 0)).isEqualTo(own.read(seqno, 0));
      assertThat(carried.positionAt(seqno)).isEqualTo(own.positionAt(seqno));
    }
  }
}
