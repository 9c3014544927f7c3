package io.tidemark.server.front.operation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.ReadRule;
import io.tidemark.api.procedure.Table;
import io.tidemark.known.KnownIssue;
import io.tidemark.log.TermHistory;
import io.tidemark.replica.answer.ReadRights;
import io.tidemark.replica.answer.Revocations;
import io.tidemark.replica.service.ReplicaService;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.server.app.HotKeysQuery;
import io.tidemark.server.front.request.Caller;
import io.tidemark.server.placement.Placement;
import io.tidemark.store.Catalog;
import io.tidemark.store.Catalogs;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.StoredTable;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.execute.Preparer;
import io.tidemark.store.watch.CallMonitor;
import io.tidemark.store.watch.HotKeys;
import io.tidemark.store.window.WindowLimits;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A member's query across an activation goes by the committed version of the application. */
class ReadsTest {
  private static final TxId BEFORE = new TxId(1, 1);
  private static final TxId ACTIVATION = new TxId(1, 2);
  private static final Principal NORTH = new Principal("north", Role.MEMBER);
  private static final Table OWN = Table.of("rows", Table.Layout.SMALL);
  private static final Table OPEN = OWN.readableBy((_, _, _) -> true);
  private static final Bytes BUSY = Bytes.utf8("south/busy");
  private static final Procedure<?> ASK = Procedure.query("ask", None.class, (_, _) -> "told");

  record None() {}

  record Cents(long cents) {}

  private record App(String name, List<Table> tables, List<Procedure<?>> procedures)
      implements Application {}

  private record Upgrade(Catalog before, Catalog after, Catalog latest) implements Catalogs {
    Upgrade(Catalog before, Catalog after) {
      this(before, after, after);
    }

    @Override
    public Catalog at(Snapshot snapshot) {
      return snapshot.version().equals(ACTIVATION) ? after : before;
    }

    @Override
    public Catalogs asOf(TxId committed, Supplier<Snapshot> state) {
      return new Upgrade(before, after, at(state.get()));
    }
  }

  private final HotKeys hot = new CallMonitor(() -> 0, (_, _) -> {}, _ -> {}).hotKeys();

  @Test
  void hotKeysGoByTheCommittedRuleWhicheverVersionIsNamed() {
    hot.lost(new StoredTable(OWN).key(Bytes.utf8("south/secret")), "bump");
    var narrowed = new Upgrade(catalog(OPEN), catalog(OWN));
    var widened = new Upgrade(catalog(OWN), catalog(OPEN));

    assertThat(ask(NORTH, "sys.hot", narrowed, BEFORE, ACTIVATION)).doesNotContain("bump");
    assertThat(ask(NORTH, "sys.hot", widened, ACTIVATION, BEFORE)).doesNotContain("bump");
    assertThat(ask(NORTH, "sys.hot", widened, BEFORE, ACTIVATION)).contains("bump");
  }

  @Test
  void hotKeysAreShownThoughTheirRuleReadsARowWithAPendingWrite() {
    hot.lost(new StoredTable(OWN).key(BUSY), "bump");
    Table byRow = OWN.readableBy((_, key, state) -> !Bytes.EMPTY.equals(state.get(OWN, key)));

    assertThat(ask(NORTH, "sys.hot", catalog(byRow), ACTIVATION, BEFORE)).contains("bump");
  }

  @Test
  void aHotKeyIsHiddenWhileTheWithdrawalOfItsGrantIsOnlyPending() {
    hot.lost(new StoredTable(OWN).key(Bytes.utf8("south/secret")), "bump");
    Catalog untilBusy = catalog(OWN.readableBy((_, _, state) -> state.get(OWN, BUSY) == null));
    var narrowed = new Upgrade(catalog(OPEN), catalog(OWN));

    for (TxId at : List.of(BEFORE, ACTIVATION)) {
      assertThat(ask(NORTH, "sys.hot", untilBusy, at, BEFORE)).doesNotContain("bump");
      assertThat(ask(NORTH, "sys.hot", narrowed, at, BEFORE)).doesNotContain("bump");
    }
  }

  @Test
  void aHotKeyWhoseRuleRefusesByThrowingIsLeftOut() {
    hot.lost(new StoredTable(OWN).key(Bytes.utf8("south/secret")), "theirs");
    hot.lost(new StoredTable(OWN).key(Bytes.utf8("north/1")), "ours");
    Table throwing =
        OWN.readableBy(
            (who, key, _) -> {
              if (!who.owns(key)) {
                throw TidemarkException.forbidden(key + " is not yours");
              }
              return true;
            });

    assertThat(ask(NORTH, "sys.hot", catalog(throwing), ACTIVATION, ACTIVATION))
        .contains("ours")
        .doesNotContain("theirs");
  }

  @Test
  void aQueryThatIsOnlyPendingAnswersNoMember() {
    var listed = new Catalog.Builder();
    listed.withholdProcedure("ask", "its version is not active");
    Catalog noQuery = catalog(OWN, new Procedure<>("ask", None.class, (_, _) -> "called"));
    for (Catalog before : List.of(catalog(OWN), listed.build(), noQuery)) {
      var added = new Upgrade(before, catalog(OWN, ASK));

      assertFails(ErrorCode.UNAVAILABLE, () -> ask(NORTH, "ask", added, ACTIVATION, BEFORE));
      assertFails(ErrorCode.NOT_FOUND, () -> ask(NORTH, "typo", added, ACTIVATION, BEFORE));
      assertThat(ask(NORTH, "ask", added, ACTIVATION, ACTIVATION)).contains("told");
      var auditor = new Principal("eve", Role.AUDITOR);
      assertThat(ask(auditor, "ask", added, ACTIVATION, BEFORE)).contains("told");
    }
  }

  @Test
  void thePendingCodeOfAnOldQueryAnswersNoMember() {
    Procedure<?> discreet = Procedure.query("ask", None.class, (_, _) -> "nothing");
    var widened = new Upgrade(catalog(OWN, discreet), catalog(OWN, ASK));

    assertFails(ErrorCode.UNAVAILABLE, () -> ask(NORTH, "ask", widened, ACTIVATION, BEFORE));
    assertThat(ask(NORTH, "ask", widened, BEFORE, BEFORE)).contains("nothing");
    assertThat(ask(NORTH, "ask", widened, ACTIVATION, ACTIVATION)).contains("told");
  }

  @Test
  void pendingCodeThatAnotherApplicationsQueryCallsAnswersNoMember() {
    var relay = Procedure.query("relay", None.class, (tx, none) -> tx.call("ask", none));
    var outer = new App("outer", List.of(), List.of(relay));
    Procedure<?> discreet = Procedure.query("ask", None.class, (_, _) -> "nothing");
    var widened =
        new Upgrade(
            Catalog.of(List.of(outer, new App("app", List.of(OWN), List.of(discreet)))),
            Catalog.of(List.of(outer, new App("app", List.of(OWN), List.of(ASK)))));

    assertFails(ErrorCode.UNAVAILABLE, () -> ask(NORTH, "relay", widened, ACTIVATION, BEFORE));
    assertThat(ask(NORTH, "relay", widened, ACTIVATION, ACTIVATION)).contains("told");
  }

  @Test
  void anIndexWhoseExtractorIsOnlyPendingAnswersNoMember() {
    Read<Boolean> mayRead =
        (_, access, _) ->
            access.shows(access.index("listed", "by_key").readRule(), Bytes.utf8("north/"));
    var changed = new Upgrade(listing(ReadRule.OWNER), listing(ReadRule.OWNER));
    var same = new App("app", List.of(listed(ReadRule.OWNER)), List.of());
    var another = new App("another", List.of(), List.of());
    var unrelated = new Upgrade(Catalog.of(List.of(same)), Catalog.of(List.of(same, another)));

    assertFails(ErrorCode.UNAVAILABLE, () -> read(NORTH, changed, ACTIVATION, BEFORE, mayRead));
    assertThat(read(NORTH, changed, ACTIVATION, ACTIVATION, mayRead)).isTrue();
    assertThat(read(NORTH, unrelated, ACTIVATION, BEFORE, mayRead)).isTrue();
  }

  @Test
  void aPendingIndexAnswersNoMemberThroughAnotherApplicationsQuery() {
    Table table = listed(ReadRule.OWNER);
    Procedure<?> list =
        Procedure.query(
            "list",
            None.class,
            (tx, _) -> tx.lookup(table, table.indexes().getFirst(), BUSY, 9).size());
    var outer = new App("outer", List.of(), List.of(list));
    var changed =
        new Upgrade(
            Catalog.of(List.of(outer, new App("app", List.of(table), List.of()))),
            Catalog.of(
                List.of(outer, new App("app", List.of(listed(ReadRule.OWNER)), List.of(ASK)))));

    assertFails(ErrorCode.UNAVAILABLE, () -> ask(NORTH, "list", changed, ACTIVATION, BEFORE));
    assertThat(ask(NORTH, "list", changed, ACTIVATION, ACTIVATION)).isEqualTo("1");
  }

  @Test
  void aQueryThatFindsNothingAtTheWatermarkStillAnswers() {
    Procedure<?> finds =
        Procedure.query(
            "ask",
            None.class,
            (tx, _) -> {
              if (tx.get(OWN, BUSY) == null) {
                throw new TidemarkException(ErrorCode.NOT_FOUND, "there is no such row");
              }
              return "told";
            });
    var found = new Upgrade(catalog(OWN, finds), catalog(OWN, finds));

    assertThat(ask(NORTH, "ask", found, ACTIVATION, BEFORE)).contains("told");
  }

  @Test
  @KnownIssue(value = "Only the active version can judge a right", failsWith = "the answer")
  void anEarlierVersionsQueryIsAnsweredWhateverADeploymentHasMadeOfIt() {
    Procedure<?> renamed = Procedure.query("ask", Cents.class, (_, _) -> "new");
    for (Catalog after : List.of(catalog(OWN), catalog(OWN, renamed))) {
      var changed = new Upgrade(catalog(OWN, ASK), after);

      assertThatCode(
              () -> assertThat(ask(NORTH, "ask", changed, BEFORE, ACTIVATION)).contains("told"))
          .as("the answer")
          .doesNotThrowAnyException();
    }
  }

  @Test
  void formerArgumentsDoNotGetPastARightThatOnlyTheActiveVersionKnows() {
    Procedure<?> barring =
        Procedure.query(
            "ask",
            Cents.class,
            (_, _) -> {
              throw TidemarkException.forbidden("the bank is barred");
            });
    var renamed = new Upgrade(catalog(OWN, ASK), catalog(OWN, barring));
    var dropped = new Upgrade(catalog(OWN, ASK), catalog(OWN));

    assertFails(ErrorCode.BAD_REQUEST, () -> ask(NORTH, "ask", renamed, BEFORE, ACTIVATION));
    assertFails(ErrorCode.NOT_FOUND, () -> ask(NORTH, "ask", dropped, BEFORE, ACTIVATION));
  }

  @ParameterizedTest
  @EnumSource(names = {"FORBIDDEN", "NOT_FOUND", "BAD_REQUEST", "PROCEDURE_FAILED"})
  void anEarlierVersionsQueryGoesByTheRightsThatItsCallerHasNow(ErrorCode refusal) {
    Procedure<?> untilBusy =
        Procedure.query(
            "ask",
            None.class,
            (tx, _) -> {
              if (tx.get(OWN, BUSY) != null) {
                throw new TidemarkException(refusal, "the grant was withdrawn");
              }
              return "told";
            });
    var narrowed = new Upgrade(catalog(OWN, ASK), catalog(OWN, untilBusy));

    for (Catalogs catalogs : List.of(catalog(OWN, untilBusy), narrowed)) {
      assertFails(refusal, () -> ask(NORTH, "ask", catalogs, BEFORE, ACTIVATION));
    }
  }

  @Test
  void anEarlierVersionsQueryShowsNoRowThatTheRuleHasSinceHidden() {
    Procedure<?> read = Procedure.query("read", None.class, (tx, _) -> tx.get(OWN, BUSY) == null);
    var narrowed = new Upgrade(catalog(OPEN, read), catalog(OWN, read));
    Table throwing =
        OWN.readableBy(
            (_, _, _) -> {
              throw TidemarkException.forbidden("not yours");
            });
    var unchanged = new Upgrade(catalog(throwing, read), catalog(OWN, read));

    assertFails(ErrorCode.FORBIDDEN, () -> ask(NORTH, "read", narrowed, BEFORE, ACTIVATION));
    assertThat(ask(NORTH, "read", unchanged, BEFORE, ACTIVATION)).isEqualTo("true");
  }

  @Test
  void anEarlierVersionsQueryShowsNoRowThatItsIndexsRuleHasSinceHidden() {
    var narrowed = new Upgrade(listing((_, _, _) -> true), listing(ReadRule.OWNER));
    var unchanged = new Upgrade(listing(ReadRule.OWNER), listing(ReadRule.OWNER));

    assertFails(ErrorCode.FORBIDDEN, () -> ask(NORTH, "list", narrowed, BEFORE, ACTIVATION));
    assertThat(ask(NORTH, "list", unchanged, BEFORE, ACTIVATION)).isEqualTo("1");
  }

  @Test
  void anEarlierVersionsQueryGetsNoReaderOfTheArchiveWhoseRowsNobodyWouldCheck() {
    Procedure<?> read =
        Procedure.query("read", None.class, (tx, _) -> tx.retiredRecord(OWN) == null);
    var narrowed = new Upgrade(catalog(OPEN, read), catalog(OWN, read));

    assertThat(ask(NORTH, "read", narrowed, BEFORE, ACTIVATION)).isEqualTo("true");
  }

  private static Table listed(ReadRule ofIndex) {
    return Table.of("listed", Table.Layout.SMALL)
        .withIndex(new Index("by_key", (key, _) -> key, ofIndex));
  }

  private Catalog listing(ReadRule ofIndex) {
    Table table = listed(ofIndex);
    return catalog(
        table,
        Procedure.query(
            "list",
            None.class,
            (tx, _) -> tx.lookup(table, table.indexes().getFirst(), BUSY, 9).size()));
  }

  private static void assertFails(ErrorCode code, Executable query) {
    assertThatThrownBy(query::execute)
        .isInstanceOfSatisfying(TidemarkException.class, e -> assertThat(e.code()).isEqualTo(code));
  }

  private Catalog catalog(Table table, Procedure<?>... procedures) {
    var app = new App("app", List.of(table), List.of(procedures));
    return Catalog.of(List.of(app, new HotKeysQuery(hot)));
  }

  private interface Read<T> {
    T of(Sources sources, ReadRights access, Snapshot data);
  }

  @SuppressWarnings("NullAway")
  private static String ask(
      Principal who, String query, Catalogs catalogs, TxId at, TxId watermark) {
    var call = new Operation.Call(query, Bytes.utf8("{}"));
    return read(
        who,
        catalogs,
        at,
        watermark,
        (sources, access, data) ->
            new Reads(sources, null).answer(access, data, who, call, false).json().asUtf8());
  }

  /** A read needs no other parts of a node than these. */
  @SuppressWarnings("NullAway")
  private static <T> T read(
      Principal who, Catalogs catalogs, TxId at, TxId watermark, Read<T> read) {
    var store = new Store(new MemoryEngine(), WindowLimits.defaults());
    var first = new BatchWriter();
    var listed = new StoredTable(listed(ReadRule.OWNER));
    first.begin(BEFORE.term(), BEFORE.seqno(), 0);
    first.write(listed.key(BUSY).bytes(), new byte[] {1});
    first.write(listed.indexes().getFirst().entry(BUSY, new byte[] {1}).bytes(), new byte[0]);
    first.endTransaction();
    store.apply(first.seal());
    var batch = new BatchWriter();
    batch.begin(ACTIVATION.term(), ACTIVATION.seqno(), 0);
    batch.write(new StoredTable(OWN).key(BUSY).bytes(), new byte[] {1});
    batch.endTransaction();
    store.apply(batch.seal());
    var replicaStatus =
        new ReplicaStatus(
            1, "n", true, true, ACTIVATION, watermark, TermHistory.EMPTY, ACTIVATION, 0);
    var replica =
        (ReplicaService)
            Proxy.newProxyInstance(
                ReplicaService.class.getClassLoader(),
                new Class<?>[] {ReplicaService.class},
                (_, method, _) -> method.getName().equals("replicaStatus") ? replicaStatus : null);
    var preparer = new Preparer(catalogs);
    var revocations = new Revocations(store, Catalog.of(List.of()));
    var sources =
        new Sources(
            replica,
            catalogs,
            null,
            () -> Placement.NONE,
            null,
            preparer,
            store,
            null,
            null,
            null,
            revocations,
            null,
            null);
    try (Snapshot data = store.snapshotAt(at);
        var access = ReadRights.to(data, new Caller(who, "01", Long.MAX_VALUE, null), sources)) {
      return read.of(sources, access, data);
    }
  }
}
