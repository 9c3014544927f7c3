package io.tidemark.replica.tail;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Range;
import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Order;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.EventType;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.ReadRule;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.Table;
import io.tidemark.log.LogEntry;
import io.tidemark.log.LogPosition;
import io.tidemark.log.LogReader;
import io.tidemark.log.TermHistory;
import io.tidemark.log.TrimmedException;
import io.tidemark.replica.Batches;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.store.Store;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.window.WindowLimits;
import io.tidemark.wire.v1.Event;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CommittedTailTest {
  private static final Table GRANTS = Table.of("grants", Table.Layout.SMALL);
  private static final Table NOTES = Table.of("notes", Table.Layout.LARGE);
  private static final Table PAYMENTS =
      Table.of("payments", Table.Layout.APPEND)
          .readableBy(
              ReadRule.ownedBy(2)
                  .orGranted(
                      (caller, owner, state) ->
                          state.get(GRANTS, Bytes.utf8(owner + "/" + caller.name())) != null));
  private static final Selection WANTED = Selection.rowsOf(Set.of(PAYMENTS.name()));
  private static final FeedPosition START = FeedPosition.after(TxId.ZERO);
  private static final int MOST_SPANS = 16;

  private final Store store = new Store(new MemoryEngine(), WindowLimits.defaults());
  private final FakeLog log = new FakeLog();
  private final Grants grants = new Grants();
  private final CommittedTail tail =
      new CommittedTail(
          log, store.followCommits(), (long) MOST_SPANS * DecodedSpan.LEAST_WEIGHT, 0);

  @Test
  void everyBankGetsExactlyTheRowsThatItsRuleAllowsWithNoReadOfTheDisk() {
    var random = new Random(1);
    grants.given.addAll(Set.of("b1/b2", "b3/b2", "b2/b1"));
    List<String> keys = new ArrayList<>();
    for (int i = 0; i < 500; i++) {
      keys.add("b%d/b%d/%d".formatted(random.nextInt(12), random.nextInt(12), i));
      log.append(1, PAYMENTS, keys.getLast());
    }
    var _ = tail.await(START, WANTED, Set.of());
    advance(0);

    for (int bank = 0; bank < 12; bank++) {
      var caller = new Principal("b" + bank, Role.MEMBER);
      assertThat(seenBy(new Viewer(caller), START))
          .isNotEmpty()
          .isEqualTo(
              keys.stream()
                  .filter(key -> PAYMENTS.readRule().allows(caller, Bytes.utf8(key), grants))
                  .toList());
    }
    assertThat(seenBy(new Viewer(new Principal("b1", Role.OPERATOR)), START))
        .allMatch(key -> key.contains("b2/"));
    assertThat(log.reads).isZero();
  }

  @Test
  void aGrantIsLookedUpOnceAndAgainAfterItsTableIsWritten() {
    var agent = new Viewer(new Principal("agent", Role.MEMBER));
    grants.given.add("north/agent");
    var _ = tail.await(START, WANTED, Set.of());
    FeedPosition first = commit(PAYMENTS, "north/south/1");
    assertThat(seenBy(agent, START)).containsExactly("north/south/1");

    int lookUps = grants.lookUps;
    FeedPosition second = commit(PAYMENTS, "north/south/2");
    assertThat(seenBy(agent, first)).containsExactly("north/south/2");
    assertThat(grants.lookUps).isEqualTo(lookUps);

    var resume = tail.await(second, WANTED, agent.consulted());
    grants.given.clear();
    var _ = commit(GRANTS, "north/agent");
    var _ = commit(PAYMENTS, "north/south/3");
    assertThat(seenBy(agent, resume.resultNow())).isEmpty();
  }

  @Test
  void aRowIsShownWhileTheRightToItMovesFromOneOfItsOwnersToTheOther() {
    var agent = new Viewer(new Principal("agent", Role.MEMBER));
    grants.given.add("south/agent");
    var _ = tail.await(START, WANTED, Set.of());
    FeedPosition first = commit(PAYMENTS, "north/west/1");
    assertThat(seenBy(agent, START)).isEmpty();
    var _ = commit(PAYMENTS, "north/south/2");

    // The grants change beyond the tail's cursor.
    grants.given.add("north/agent");
    grants.given.remove("south/agent");
    log.append(1, GRANTS, "north/agent", "south/agent");

    assertThat(seenBy(agent, first)).containsExactly("north/south/2");
  }

  @Test
  void aReaderSleepsThroughOtherTablesAndResumesAfterThem() {
    var resume = tail.await(START, WANTED, Set.of());
    FeedPosition note = commit(NOTES, "north/a");
    assertThat(resume).isNotDone();

    var _ = commit(PAYMENTS, "north/south/1");
    assertThat(resume).isCompletedWithValue(note);
  }

  @Test
  void aReaderIsWokenOnceTheRoundsSpansAreAllDecodedUnlessTheyAreMany() {
    var roomy = new CommittedTail(log, store.followCommits(), Long.MAX_VALUE, 0);
    log.value = new byte[DecodedSpan.BYTES];
    FeedPosition position = START;
    List<Integer> found = new ArrayList<>();
    for (int spans : List.of(3, 2 * CommittedTail.SHARING_SPANS)) {
      FeedPosition from = position;
      var _ =
          roomy
              .await(from, WANTED, Set.of())
              .thenRun(() -> found.add(requireNonNull(roomy.after(from, WANTED)).size()));
      for (int i = 0; i < spans; i++) {
        log.append(1, PAYMENTS, "north/south/" + log.entries.size());
      }
      position = FeedPosition.after(log.entries.getLast().lastId());
      var _ = roomy.advance(status(position.id()), 0);
    }

    assertThat(found).containsExactly(3, CommittedTail.SHARING_SPANS);
  }

  @Test
  void aSlowReaderIsSentToTheLogWhileOthersGoOn() {
    var _ = tail.await(START, WANTED, Set.of());
    FeedPosition first = commit(PAYMENTS, "north/south/first");
    for (int i = 0; i < MOST_SPANS; i++) {
      var _ = commit(PAYMENTS, "north/south/" + i);
    }

    assertThat(tail.after(START, WANTED)).isNull();
    assertThat(tail.after(first, WANTED)).hasSize(MOST_SPANS);
  }

  @Test
  void readersShareAnEventsMessageUntilItsSpanIsOldAndThenWriteTheSameOne() {
    var type = EventType.of("paid", PAYMENTS, row -> Map.of("key", row.key().asUtf8()));
    var _ = tail.await(START, WANTED, Set.of());
    var _ = commit(PAYMENTS, "north/south/first");
    Event young = firstMessage("north", type);
    assertThat(firstMessage("south", type)).isSameAs(young);

    for (int i = 0; i < CommittedTail.SHARING_SPANS; i++) {
      var _ = commit(PAYMENTS, "north/south/" + i);
    }

    assertThat(firstMessage("south", type)).isEqualTo(young).isNotSameAs(young);
    assertThat(log.reads).isZero();
  }

  @Test
  void theTailCountsWhatItsRowsTakeAndNotOnlyTheirPartOfTheLog() {
    var _ = tail.await(START, WANTED, Set.of());
    String[] keys = IntStream.range(0, 20_000).mapToObj(i -> "a/b/" + i).toArray(String[]::new);
    FeedPosition first = commit(PAYMENTS, keys);
    var _ = commit(PAYMENTS, keys);

    assertThat(requireNonNull(tail.after(first, WANTED)).getFirst().logBytes())
        .isLessThan((long) MOST_SPANS / 2 * DecodedSpan.LEAST_WEIGHT);
    assertThat(tail.after(START, WANTED)).isNull();
  }

  private Event firstMessage(String bank, EventType type) {
    List<DecodedSpan> spans = requireNonNull(tail.after(START, WANTED));
    List<LoggedEvent> events =
        new Viewer(new Principal(bank, Role.MEMBER))
            .lookAt(spans, grants, log.entries.size())
            .events(spans.getFirst(), type, Range.all());
    return events.getFirst().message(events);
  }

  @Test
  void readersThatFellBehindTogetherShareOneReadOfTheLog() {
    FeedPosition first = commit(PAYMENTS, "north/south/1");
    ReplicaStatus status = status(commit(PAYMENTS, "north/south/2").id());

    assertThat(tail.replay(START, WANTED, status, 1, false))
        .hasSize(1)
        .isEqualTo(tail.replay(first, WANTED, status, 1, false));
    assertThat(log.reads).isOne();
  }

  @Test
  void aReaderThatIsBehindTakesSeveralSpansAndThoseAfterItJoinIt() {
    log.entriesInRead = 1;
    FeedPosition first = commit(PAYMENTS, "north/south/first");
    for (int i = 0; i < 9; i++) {
      var _ = commit(PAYMENTS, "north/south/" + i);
    }
    ReplicaStatus status = status(new TxId(1, 10));

    List<DecodedSpan> ahead = tail.replay(START, WANTED, status, 4, false);

    assertThat(ahead).map(span -> span.through().seqno()).containsExactly(1L, 2L, 3L, 4L);
    assertThat(tail.replay(START, WANTED, status, 1, false)).isEqualTo(ahead);
    assertThat(tail.replay(first, WANTED, status, 8, false)).isEqualTo(ahead.subList(1, 4));
    assertThat(log.reads).isEqualTo(4);
  }

  @Test
  void aReaderGetsAllThatPrecedesDamageBeforeItFails() {
    log.entriesInRead = 1;
    log.damagedSeqno = 3;
    var _ = commit(PAYMENTS, "north/south/1");
    FeedPosition second = commit(PAYMENTS, "north/south/2");
    ReplicaStatus status = status(commit(PAYMENTS, "north/south/3").id());

    assertThat(tail.replay(START, WANTED, status, 8, false)).hasSize(2);
    assertThatThrownBy(() -> tail.replay(second, WANTED, status, 8, false)).hasMessage("damaged");
  }

  @Test
  void spansThatWereDecodedWithoutATableAreNotGivenToItsReader() {
    var _ = tail.await(START, WANTED, Set.of());
    var _ = commit(NOTES, "north/a");

    assertThat(tail.after(START, Selection.rowsOf(Set.of(NOTES.name())))).isNull();
    assertThat(tail.after(START, Selection.transactionsOf(WANTED.tables()))).isNull();
  }

  @Test
  void aDeposedLeadersEntryOnDiskIsNotTakenForTheCommittedOne() {
    var resume = tail.await(START, WANTED, Set.of());
    log.append(1, PAYMENTS, "north/south/undone");

    var _ = tail.advance(status(new TxId(2, 1)), 0);

    assertThat(resume).isNotDone();
    assertThat(tail.after(START, WANTED)).isEmpty();
  }

  @Test
  void theCursorRestsOnceNobodyAsks() {
    var resume = tail.await(START, WANTED, Set.of());
    advance(CommittedTail.HEARTBEAT.toNanos());
    assertThat(resume).isCompletedWithValue(START);
    advance(2 * CommittedTail.HEARTBEAT.toNanos());

    var _ = commit(PAYMENTS, "north/south/1");
    assertThat(tail.after(START, WANTED)).isNull();
  }

  @Test
  void whatCommittedWhileTheCursorRestedComesFromTheLog() {
    var _ = commit(PAYMENTS, "north/south/1");
    var _ = tail.await(START, WANTED, Set.of());
    var _ = commit(PAYMENTS, "north/south/2");

    assertThat(seenBy(new Viewer(new Principal("south", Role.MEMBER)), START))
        .containsExactly("north/south/1", "north/south/2");
  }

  @Test
  void aTrimmedLogWakesReadersWhereTheyWere() {
    var _ = commit(PAYMENTS, "north/south/0");
    var resume = tail.await(START, WANTED, Set.of());
    log.trimmed = true;
    var _ = commit(PAYMENTS, "north/south/1");

    assertThat(resume).isCompletedWithValue(START);
    assertThat(tail.after(START, WANTED)).isNull();
  }

  @Test
  void anEventsCursorResumesWithinItsTransaction() {
    var type = EventType.of("paid", PAYMENTS, row -> Map.of("key", row.key().asUtf8()));
    var _ = tail.await(START, WANTED, Set.of());
    var _ = commit(PAYMENTS, "north/south/1", "east/west/2", "west/north/3");
    List<DecodedSpan> spans = requireNonNull(tail.after(FeedPosition.parse("1.1.1"), WANTED));

    var sight =
        new Viewer(new Principal("north", Role.MEMBER)).lookAt(spans, grants, log.entries.size());
    assertThat(sight.events(spans.getFirst(), type, Range.all()))
        .filteredOn(event -> event.row().follows(FeedPosition.parse("1.1.1")))
        .map(event -> event.message(List.of(event)).getJson().toStringUtf8())
        .containsExactly(
            "{\"type\":\"paid\",\"txid\":\"1.1\",\"cursor\":\"1.1.3\",\"key\":\"west/north/3\"}");
    assertThatThrownBy(() -> FeedPosition.parse("1.1.x")).hasMessageContaining("cursor");
  }

  @Test
  void anEventIsKeptForOtherReadersUnlessItIsFarLargerThanItsRow() {
    var type = EventType.of("paid", PAYMENTS, row -> Map.of("text", row.key().asUtf8().repeat(20)));
    var _ = tail.await(START, WANTED, Set.of());
    var _ = commit(PAYMENTS, "north/south/1", "north/south/" + "2".repeat(500));
    List<DecodedSpan> spans = requireNonNull(tail.after(START, WANTED));

    var sight =
        new Viewer(new Principal("north", Role.MEMBER)).lookAt(spans, grants, log.entries.size());
    List<LoggedEvent> events = sight.events(spans.getFirst(), type, Range.all());
    LoggedEvent small = events.getFirst();
    LoggedEvent large = events.getLast();

    assertThat(small.message(List.of(small))).isSameAs(small.message(List.of(small)));
    assertThat(large.message(List.of(large)))
        .isEqualTo(large.message(List.of(large)))
        .isNotSameAs(large.message(List.of(large)));
  }

  @Test
  void aRuleThatRefusesByThrowingHidesOnlyThatRow() {
    var _ = tail.await(START, WANTED, Set.of());
    var _ = commit(PAYMENTS, "east/west/1", "north/south/2");
    List<DecodedSpan> spans = requireNonNull(tail.after(START, WANTED));
    ReadRule owned =
        ReadRule.ownedBy(1)
            .orGranted(
                (_, _, _) -> {
                  throw TidemarkException.forbidden("not yours");
                });

    for (ReadRule rule :
        List.<ReadRule>of(owned, (who, key, state) -> owned.allows(who, key, state))) {
      var sight =
          new Viewer(new Principal("north", Role.MEMBER)).lookAt(spans, grants, log.entries.size());
      assertThat(sight.rows(spans.getFirst(), PAYMENTS.readableBy(rule), Range.all()))
          .map(row -> row.key().asUtf8())
          .containsExactly("north/south/2");
    }
  }

  private FeedPosition commit(Table table, String... keys) {
    log.append(1, table, keys);
    advance(0);
    return FeedPosition.after(log.entries.getLast().lastId());
  }

  private void advance(long nowNanos) {
    var _ = tail.advance(status(new TxId(1, log.entries.size())), nowNanos);
  }

  private static ReplicaStatus status(TxId committed) {
    TermHistory terms = TermHistory.EMPTY.with(committed.term(), 1);
    return new ReplicaStatus(
        committed.term(), "a", true, true, committed, committed, terms, committed, 0);
  }

  private List<String> seenBy(Viewer viewer, FeedPosition after) {
    List<DecodedSpan> spans = requireNonNull(tail.after(after, WANTED));
    Viewer.Sight sight = viewer.lookAt(spans, grants, log.entries.size());
    return spans.stream()
        .flatMap(span -> sight.rows(span, PAYMENTS, Range.all()).stream())
        .map(row -> row.key().asUtf8())
        .toList();
  }

  /** Each entry is one transaction, which the store commits at once. */
  private final class FakeLog implements LogReader {
    final List<LogEntry> entries = new ArrayList<>();
    int reads;
    boolean trimmed;
    int entriesInRead = Integer.MAX_VALUE;
    long damagedSeqno;
    byte[] value = {1};

    void append(long term, Table table, String... keys) {
      var batch = new BatchWriter();
      batch.begin(term, entries.size() + 1, 0);
      for (String key : keys) {
        batch.write(Space.of(table).key(Bytes.utf8(key)), value);
      }
      batch.endTransaction();
      entries.add(
          new LogEntry(term, entries.size() + 1, 1, LogEntry.Kind.DATA, batch.seal().payload()));
      store.apply(Batches.of(entries.getLast()));
      store.commit(store.head());
    }

    @Override
    public TxId base() {
      return TxId.ZERO;
    }

    @Override
    public List<LogEntry> read(long seqno, int maxBytes) {
      if (trimmed) {
        throw new TrimmedException(seqno, entries.getLast().lastId());
      }
      if (seqno + 1 == damagedSeqno) {
        throw new IllegalStateException("damaged");
      }
      reads++;
      return entries.stream().skip(seqno).limit(entriesInRead).toList();
    }

    @Override
    public LogPosition positionAt(long seqno) {
      throw new UnsupportedOperationException();
    }
  }

  private static final class Grants implements Reader {
    final Set<String> given = new HashSet<>();
    int lookUps;

    @Override
    public @Nullable Bytes get(Table table, Bytes key) {
      lookUps++;
      return given.contains(key.asUtf8()) ? Bytes.EMPTY : null;
    }

    @Override
    public List<Row> scan(Table table, KeyRange range, Order order, int limit) {
      throw new UnsupportedOperationException();
    }

    @Override
    public List<Row> scanIndex(
        Table table, Index index, KeyRange keys, Order order, @Nullable Row after, int limit) {
      throw new UnsupportedOperationException();
    }
  }
}
