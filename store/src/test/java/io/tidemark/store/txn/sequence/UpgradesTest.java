package io.tidemark.store.txn.sequence;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Order;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.EventType;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.ReadRule;
import io.tidemark.api.procedure.Table;
import io.tidemark.known.KnownIssue;
import io.tidemark.store.Catalog;
import io.tidemark.store.Declaration;
import io.tidemark.store.IndexSpace;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.StoredTable;
import io.tidemark.store.TablePast;
import io.tidemark.store.app.Activation;
import io.tidemark.store.app.ApplicationVersion;
import io.tidemark.store.app.Census;
import io.tidemark.store.app.Cutter;
import io.tidemark.store.app.DeployedCatalogs;
import io.tidemark.store.app.Deployment;
import io.tidemark.store.app.DueStep;
import io.tidemark.store.app.HeldVersions;
import io.tidemark.store.app.Library;
import io.tidemark.store.app.Upgrades;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.engine.Revision;
import io.tidemark.store.rights.RuleReader;
import io.tidemark.store.txn.Mutation;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.StoredTransaction;
import io.tidemark.store.txn.execute.Prepared;
import io.tidemark.store.txn.sequence.Leader.Reply;
import io.tidemark.store.window.Span;
import io.tidemark.store.window.StoredKey;
import io.tidemark.store.window.WindowLimits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One version of an application is active from one ID on, and its indexes are right from then. */
class UpgradesTest {
  private static final Table ROWS = Table.of("rows", Table.Layout.SMALL);
  private static final int GROUPS = 5;

  /** Writes a row, or deletes it if the value is negative. */
  record Put(long key, long value) {}

  private final Map<String, ApplicationVersion> versions = new HashMap<>();
  private final String v1 = version(1, ROWS.withIndex(by(value -> value % 2)));
  private final String same = version(2, ROWS.withIndex(by(value -> value & 1)));
  private final String changed = version(3, ROWS.withIndex(by(value -> value % GROUPS)));

  /** Differs from the first only on one value, which a write may bring at any moment. */
  private final String nearly =
      version(4, ROWS.withIndex(by(value -> value == 999 ? 4 : value % 2)));

  private final String bare = version(5, ROWS);
  private final String throwing = version(6, ROWS.withIndex(by(value -> 0 / (value - 7))));
  private final String relaid = version(7, Table.of("rows", Table.Layout.APPEND));

  private final Leader leader =
      new Leader(
          new WindowLimits(1 << 20, 1 << 30, 1 << 10),
          store -> new DeployedCatalogs(store, List.of(), new AllVersions()));
  private final DeployedCatalogs catalogs = (DeployedCatalogs) leader.catalogs;
  private final Upgrades upgrades = new Upgrades(catalogs, false);
  private Census census = listing(Deployment.NONE);

  private final class AllVersions implements Library {
    @Override
    public HeldVersions holdings() {
      return new HeldVersions(Map.of(), Map.of("app", List.copyOf(versions.keySet())));
    }

    @Override
    public ApplicationVersion find(String application, String version) {
      return versions.get(version);
    }

    @Override
    public boolean differOnlyInLibraries(String version, String other) {
      return List.of(v1, same).containsAll(List.of(version, other));
    }
  }

  private static Index by(LongUnaryOperator group) {
    return Index.of("by", (_, value) -> Bytes.ofLong(group.applyAsLong(value.asLong())));
  }

  /** Its one procedure returns the version's hash. */
  private String version(int number, Table table) {
    String hash = Integer.toString(number).repeat(64);
    var put =
        new Procedure<>(
            "put",
            Put.class,
            (tx, row) -> {
              if (row.value() < 0) {
                tx.delete(table, Bytes.ofLong(row.key()));
              } else {
                tx.put(table, Bytes.ofLong(row.key()), Bytes.ofLong(row.value()));
              }
              return hash;
            });
    versions.put(
        hash, new ApplicationVersion(List.of(new Leader.App("app", List.of(table), List.of(put)))));
    return hash;
  }

  private Census listing(String... listed) {
    return listingFrom(0, listed);
  }

  /** The voters are numbered from {@code first}. */
  private Census listingFrom(int first, String... listed) {
    Map<String, List<String>> held = Map.of("app", List.copyOf(versions.keySet()));
    Map<String, HeldVersions> voters = new HashMap<>();
    for (String one : listed) {
      voters.put(
          "voter-" + (first + voters.size()),
          new HeldVersions(one.isEmpty() ? Map.of() : Map.of("app", one), held));
    }
    return new Census(voters, true, true);
  }

  private void listFrom(int first, String... listed) {
    census = listingFrom(first, listed);
    settle();
  }

  private Operation nextStep() {
    try (Snapshot head = leader.store.snapshot()) {
      return upgrades.nextStep(head, census);
    }
  }

  private List<DueStep> dueSteps(Cutter cutter) {
    try (Snapshot head = leader.store.snapshot()) {
      return upgrades.dueSteps(head, census, cutter);
    }
  }

  /** The cuts are in no order, and may be equal or beyond every key. */
  private Operation anyDueStep(Random random) {
    int below = random.nextBoolean() ? GROUPS : 1400;
    List<Bytes> cuts = random.longs(random.nextInt(4), 0, below).mapToObj(Bytes::ofLong).toList();
    List<DueStep> due = dueSteps(_ -> cuts);
    return due.get(random.nextInt(due.size())).operation();
  }

  private void settle() {
    for (Operation step = nextStep(); step != null; step = nextStep()) {
      assertThat(leader.execute(step).outcome).isInstanceOf(Outcome.Applied.class);
    }
  }

  private void list(String... listed) {
    census = listing(listed);
    settle();
  }

  private Deployment deployment() {
    return catalogs.deployments().get("app");
  }

  private Reply put(long key, long value) {
    return leader.execute(Leader.call("put", new Put(key, value)));
  }

  private static String ranBy(Reply reply) {
    return Json.read(reply.applied().result().json(), String.class);
  }

  private static ErrorCode code(Reply reply) {
    return ((Outcome.Refused) reply.outcome).error().code();
  }

  private String build() {
    try (Snapshot head = leader.store.snapshot()) {
      return Declaration.of("rows", head).indexes().get("by");
    }
  }

  private void assertIndexIsRight(Snapshot state) {
    Table table =
        versions.get(Deployment.all(state).get("app").active()).parts().get(0).tables().get(0);
    for (Index index : table.indexes()) {
      List<Row> all = state.scan(table, KeyRange.ALL, Integer.MAX_VALUE);
      for (long group = 0; group < GROUPS; group++) {
        Bytes indexKey = Bytes.ofLong(group);
        assertThat(state.lookup(table, index, indexKey, Integer.MAX_VALUE))
            .isEqualTo(
                all.stream()
                    .filter(
                        row -> indexKey.equals(index.extractor().indexKey(row.key(), row.value())))
                    .toList());
      }
    }
  }

  @Property(tries = 30)
  void upgradesBesideWritesAndRollbacksNeverMixVersionsOrSpoilAnIndex(@ForAll long seed) {
    new UpgradesTest().play(new Random(seed));
  }

  private void play(Random random) {
    list(v1);
    for (int key = 0; key < 1200; key++) {
      put(key, random.nextInt(900));
    }
    leader.store.commit(leader.store.head());
    List<String> choices = List.of(v1, same, changed, nearly, bare);
    List<Prepared<Reply>> running = new ArrayList<>();
    List<Reply> calls = new ArrayList<>();
    for (int i = 0; i < 800; i++) {
      int choice = random.nextInt(200);
      if (choice < 2) {
        census = listing(choices.get(random.nextInt(choices.size())));
      } else if (choice < 45 && nextStep() != null) {
        running.add(leader.prepare(anyDueStep(random)));
      } else if (choice < 90) {
        long value = random.nextInt(20) == 0 ? 999 : random.nextInt(-100, 900);
        running.add(leader.prepare(Leader.call("put", new Put(random.nextInt(1300), value))));
        calls.add(running.getLast().token());
      } else if (choice < 180 && !running.isEmpty()) {
        leader.submit(running.remove(random.nextInt(running.size())));
      } else if (choice < 195) {
        leader.finishReruns();
      } else if (choice < 199) {
        leader.store.commit(leader.store.head());
      } else {
        leader.newTerm(leader.store.committed());
      }
    }
    running.forEach(leader::submit);
    leader.finishReruns();
    settle();

    assertThat(deployment().active()).isEqualTo(census.unanimous("app"));
    int checked = 0;
    for (Reply call : calls) {
      if (call.outcome instanceof Outcome.Applied applied && isInLog(applied.id())) {
        try (Snapshot then = leader.store.snapshotAt(applied.id())) {
          assertThat(ranBy(call)).isEqualTo(Deployment.all(then).get("app").active());
          if (checked++ % 10 == 0) {
            assertIndexIsRight(then);
          }
        }
      }
    }
    try (Snapshot head = leader.store.snapshot()) {
      assertIndexIsRight(head);
    }
  }

  private boolean isInLog(TxId id) {
    return leader.log.stream()
        .map(TxBatch::last)
        .anyMatch(last -> last.term() == id.term() && id.seqno() <= last.seqno());
  }

  @Test
  void anApplicationThatWasBuiltInKeepsItsRowsAndGetsANewIndexOnceEveryVoterListsIt() {
    var old = new Leader(WindowLimits.defaults(), _ -> Catalog.of(versions.get(v1).parts()));
    old.execute(Leader.call("put", new Put(1, 3)));
    old.log.forEach(leader.store::apply);
    leader.newTerm(leader.store.head());
    versions.put(changed, new ApplicationVersion(versions.get(changed).parts(), true));

    census = new Census(listing(changed, changed).heard(), false, true);
    assertThat(nextStep()).isNull();

    list(changed, changed, changed);
    assertThat(deployment().active()).isEqualTo(changed);
    try (Snapshot head = leader.store.snapshot();
        var oldEntries =
            head.cursor(
                Span.of(IndexSpace.of("rows", by(value -> value), "by").space(), KeyRange.ALL))) {
      assertThat(head.get(ROWS, Bytes.ofLong(1))).isEqualTo(Bytes.ofLong(3));
      assertIndexIsRight(head);
      assertThat(oldEntries.next()).isFalse();
    }
  }

  @Test
  void anIndexThatAnEarlierReleaseSpoiltIsBuiltAnewOnce() {
    list(v1);
    put(1, 3);
    put(2, 4);
    String spoilt = build();
    var marks = new StoredTable(Table.of("sys.tenures", Table.Layout.LARGE));
    leader.execute(
        new Operation.Inline(
            tx -> {
              ((StoredTransaction) tx).set(new StoredTable(ROWS).key(Bytes.ofLong(1)), null);
              ((StoredTransaction) tx).set(marks.key(Bytes.utf8("checked/app")), null);
            }));

    settle();

    assertThat(build()).isNotEqualTo(spoilt);
    assertThat(deployment().active()).isEqualTo(v1);
    try (Snapshot head = leader.store.snapshot()) {
      assertIndexIsRight(head);
    }
  }

  @Test
  void anEmptyTableThatAnEarlierReleaseGaveUpIsNotTakenForAnotherApplications() {
    list(v1);
    list(Deployment.NONE);
    var marks = new StoredTable(Table.of("sys.tenures", Table.Layout.LARGE));
    leader.execute(
        new Operation.Inline(
            tx -> {
              ((StoredTransaction) tx).set(marks.key(Bytes.utf8("left/rows")), null);
              tx.put(Deployment.TABLE, Bytes.utf8("other"), Json.write(Deployment.NEW));
            }));

    list(v1);

    assertThat(catalogs.latest().eras("rows"))
        .extracting(TablePast.Era::holder)
        .endsWith(TablePast.Holder.UNKNOWN, TablePast.Holder.SAME);
  }

  private record Telling(
      String name, List<Table> tables, List<Procedure<?>> procedures, List<EventType> events)
      implements Application {}

  private String versionWithEvents() {
    String telling = "8".repeat(64);
    var events = List.of(EventType.of("written", ROWS, _ -> Map.of()));
    var procedures = versions.get(bare).parts().getFirst().procedures();
    versions.put(
        telling,
        new ApplicationVersion(List.of(new Telling("app", List.of(ROWS), procedures, events))));
    return telling;
  }

  private String listVersionWithEvents() {
    String telling = versionWithEvents();
    list(telling);
    assertThat(put(1, 1).outcome).isInstanceOf(Outcome.Applied.class);
    return telling;
  }

  /** Leaves the state as release 0.3.0 would have. */
  private void deleteMarks() {
    var marks = Table.of("sys.tenures", Table.Layout.LARGE);
    leader.execute(
        new Operation.Inline(
            tx -> {
              for (Row mark : tx.scan(marks, KeyRange.ALL, Integer.MAX_VALUE)) {
                ((StoredTransaction) tx).set(new StoredTable(marks).key(mark.key()), null);
              }
            }));
  }

  /** The tables at whose rows a stream is stopped, if it starts there. */
  private List<String> silencedFrom(long seqno) {
    return catalogs.latest().past().silencedBy("app", seqno).stream()
        .map(TablePast.Former::table)
        .toList();
  }

  @Test
  void aTypeOfEventThatAVersionLeavesOutIsKnownToBeMissing() {
    listVersionWithEvents();
    list(bare);

    assertThat(silencedFrom(0)).containsExactly("rows");
    assertThat(catalogs.latest().past().unmarkedThrough("app")).isZero();
  }

  @Test
  void theLastDeploymentThatLeftNoMarkIsRememberedThroughLaterOnes() {
    listVersionWithEvents();
    list(bare);
    long unmarked;
    try (Snapshot head = leader.store.snapshot()) {
      unmarked = head.row(Deployment.TABLE, Bytes.utf8("app")).version().seqno();
    }
    deleteMarks();

    list(v1);
    list(changed);

    assertThat(catalogs.latest().past().unmarkedThrough("app")).isEqualTo(unmarked);
  }

  private Reply callAsMember(String procedure) {
    var north = new Principal("north", Role.MEMBER);
    return leader.execute(Request.of(north, Leader.call(procedure, new Put(1, 1))).certified("1"));
  }

  @Test
  void aMembersCallGetsNoResultOfCodeThatIsOnlyPending() {
    list(v1);
    leader.store.commit(leader.store.head());
    census = listing(bare);
    leader.execute(nextStep());
    assertThat(ranBy(callAsMember("put"))).isEqualTo(v1);

    settle();
    assertThat(callAsMember("put").outcome).isInstanceOf(Outcome.Refused.class);
    assertThat(code(callAsMember("put"))).isEqualTo(ErrorCode.UNAVAILABLE);

    leader.store.commit(leader.store.head());
    assertThat(ranBy(callAsMember("put"))).isEqualTo(bare);
  }

  @Test
  void anIndexOfThePastNeedsItsRuleOfThatTime() {
    list(v1);
    TxId written = put(1, 1).applied().id();
    list(version(8, ROWS.withIndex(new Index("by", (_, _) -> null, (_, _, _) -> true))));

    try (Snapshot then = leader.store.snapshotAt(written)) {
      ReadRule rule = catalogs.table("rows", then).indexes().getFirst().readRule();
      var north = new Principal("north", Role.MEMBER);
      assertThat(rule.allows(north, Bytes.utf8("south/"), then)).isFalse();
      assertThat(rule.allows(north, Bytes.utf8("north/"), then)).isTrue();
    }
  }

  @Test
  void rowsThatAnApplicationWroteBeforeItHadVersionsAreNotTakenForPlainOnes() {
    leader.execute(
        new Operation.Inline(
            tx ->
                ((StoredTransaction) tx)
                    .set(new StoredTable(ROWS).key(Bytes.ofLong(1)), new byte[8])));

    list(bare);

    assertThat(catalogs.latest().eras("rows"))
        .extracting(TablePast.Era::holder)
        .containsExactly(TablePast.Holder.SAME);
  }

  private void changeWhatAnExtractorReads() {
    var groups = new AtomicLong(2);
    list(version(8, ROWS.withIndex(by(value -> value % groups.get()))));
    put(1, 3);
    groups.set(GROUPS);
  }

  private List<Row> rowsOfGroup(long group) {
    try (Snapshot head = leader.store.snapshot()) {
      return head.lookup(
          catalogs.table("rows"), catalogs.index("rows", "by"), Bytes.ofLong(group), 9);
    }
  }

  @Test
  void theNextCheckMendsTheIndexOfAnImpureExtractor() {
    changeWhatAnExtractorReads();

    leader.execute(new Operation.Inline(Upgrades::checkIndexesAgain));
    settle();

    assertThat(rowsOfGroup(3)).hasSize(1);
    assertThat(rowsOfGroup(1)).isEmpty();
  }

  @Test
  void anImpureExtractorsIndexIsStaleUntilItsNextCheck() {
    changeWhatAnExtractorReads();

    assertThat(rowsOfGroup(3)).as("the rows under the new key").isEmpty();
  }

  @Test
  void aPlainTableTakesNoWriteWhileItsIndexIsBuilt() {
    census =
        listing(version(8, Table.of("rows", Table.Layout.LARGE).withIndex(by(value -> value))));
    while (deployment() == null || deployment().next().builds() == null) {
      leader.execute(nextStep());
    }

    Reply raw =
        leader.execute(
            Operation.Commit.of(new Mutation.Put("rows", Bytes.ofLong(1), Bytes.ofLong(1))));

    assertThat(raw.outcome).isInstanceOf(Outcome.Refused.class);
    assertThat(code(raw)).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void listingALibraryUndoesNoChoiceOfAnOperatorsThoughListingANewJarDoes() {
    list(v1);
    list(same);
    assertThat(deployment().active()).isEqualTo(same);
    leader.execute(Leader.call(Activation.PROCEDURE, new Activation.Wanted(changed)));
    settle();

    list(v1);
    assertThat(deployment().active()).isEqualTo(changed);

    list(bare);
    assertThat(deployment().active()).isEqualTo(bare);
  }

  @Test
  void anOperatorsChoiceStandsIfTheJarThatWasListedBeforeIsNoLongerKnown() {
    list(bare);
    leader.execute(Leader.call(Activation.PROCEDURE, new Activation.Wanted(changed)));
    settle();
    versions.remove(bare);

    list(v1);

    assertThat(deployment().active()).isEqualTo(changed);
  }

  @Test
  void thePagesOfAnIndexsPartsRunSideBySideWithNoRerunAndMissNoRow() {
    list(bare);
    LongStream.range(0, 1800).forEach(key -> put(key, key));
    census = listing(changed);
    Cutter inThree = _ -> List.of(Bytes.ofLong(600), Bytes.ofLong(1200));

    int mostAtOnce = 0;
    for (var due = dueSteps(inThree); !due.isEmpty(); due = dueSteps(inThree)) {
      var runs = due.stream().map(step -> leader.prepare(step.operation())).toList();
      runs.forEach(leader::submit);
      assertThat(runs).allMatch(run -> run.token().outcome instanceof Outcome.Applied);
      mostAtOnce = Math.max(mostAtOnce, runs.size());
    }

    assertThat(mostAtOnce).isEqualTo(3);
    assertThat(deployment().active()).isEqualTo(changed);
    try (Snapshot head = leader.store.snapshot()) {
      assertIndexIsRight(head);
    }
  }

  @Test
  void aVersionBecomesActiveWhenAllListItOrAnAdminAsks() {
    list(v1, v1);
    list(v1, same);
    assertThat(ranBy(put(1, 1))).isEqualTo(v1);
    list(same, same);
    assertThat(ranBy(put(1, 1))).isEqualTo(same);

    Operation back = Leader.call(Activation.PROCEDURE, new Activation.Wanted(v1));
    assertThat(code(leader.execute(Request.of(new Principal("bank", Role.MEMBER), back))))
        .isEqualTo(ErrorCode.FORBIDDEN);
    leader.execute(back);
    settle();
    assertThat(ranBy(put(1, 1))).isEqualTo(v1);

    list(Deployment.NONE, Deployment.NONE);
    assertThat(code(put(1, 1))).isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(
            code(leader.execute(Operation.Commit.of(new Mutation.Delete("rows", Bytes.ofLong(1))))))
        .isEqualTo(ErrorCode.FORBIDDEN);
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void aChangeOfVotersLeavesTheActiveVersion(boolean newcomerListsAJar, boolean votesBeside) {
    String outdated = newcomerListsAJar ? v1 : Deployment.NONE;
    list(v1);
    list(same);

    if (votesBeside) {
      list(same, outdated);
    }
    listFrom(1, outdated);
    assertThat(deployment().active()).isEqualTo(same);

    listFrom(1, changed);
    assertThat(deployment().active()).isEqualTo(changed);
  }

  private void listUnderAnEarlierRelease(String version) {
    list(version);
    var marks = new StoredTable(Table.of("sys.tenures", Table.Layout.LARGE));
    leader.execute(
        new Operation.Inline(
            tx -> ((StoredTransaction) tx).set(marks.key(Bytes.utf8("listed/app")), null)));
  }

  @Test
  @KnownIssue(value = "Release 0.5.0 notes no voter's listing", failsWith = "the active version")
  void aFailoverFromAVoterOfAnEarlierReleaseLeavesTheActiveVersion() {
    listUnderAnEarlierRelease(same);

    listFrom(1, changed);

    assertThat(deployment().active()).as("the active version").isEqualTo(same);
  }

  @Test
  void aVoterThatJoinedUnderAnEarlierReleaseHasNotChangedItsListing() {
    listUnderAnEarlierRelease(same);

    list(same, changed);
    listFrom(1, changed);

    assertThat(deployment().active()).isEqualTo(same);
  }

  @Test
  void aNewJarBecomesActiveWhenTheLastVoterWithTheOldOneLeaves() {
    list(v1, v1, v1);
    list(changed, changed, v1);

    list(changed, changed);

    assertThat(deployment().active()).isEqualTo(changed);
  }

  @Test
  void anIndexIsRebuiltOnlyIfItDiffersAndItsOldEntriesGo() {
    list(v1);
    put(1, 3);
    String first = build();
    list(same);
    assertThat(build()).isEqualTo(first);

    list(changed);
    assertThat(build()).isNotEqualTo(first);
    try (Snapshot head = leader.store.snapshot();
        Cursor old = head.cursor(Span.of(IndexSpace.named("rows/" + first)))) {
      assertThat(old.next()).isFalse();
      assertIndexIsRight(head);
    }
  }

  @Test
  void anIndexOfTheFirstReleaseIsRebuiltForRangesAndItsPastStaysReadable() {
    Index index = by(value -> value % 2);
    Table table = ROWS.withIndex(index);
    Bytes one = Bytes.ofLong(1);
    // The index key's length, the index key and the row's key.
    Bytes entry = Bytes.wrap(new byte[] {0, Long.BYTES}).concat(one).concat(one);
    Operation asThatReleaseWrote =
        new Operation.Inline(
            tx -> {
              tx.put(Declaration.TABLE, Bytes.utf8("rows"), Bytes.utf8("SMALL by"));
              var stored = (StoredTransaction) tx;
              stored.set(new StoredTable(ROWS).key(one), one.array());
              stored.set(new StoredKey(IndexSpace.named("rows/by").key(entry)), new byte[0]);
            });
    TxId written = leader.execute(asThatReleaseWrote).applied().id();

    list(v1);

    try (Snapshot head = leader.store.snapshot();
        Snapshot then = leader.store.snapshotAt(written)) {
      assertThat(head.scanIndex(table, index, KeyRange.ALL, Order.REVERSE, 9)).hasSize(1);
      assertThat(then.lookup(table, index, one, 9)).hasSize(1);
      assertThatThrownBy(() -> then.scanIndex(table, index, KeyRange.ALL, Order.REVERSE, 9))
          .hasMessageContaining("one whole key at a time");
    }
  }

  @Test
  void aVersionThatCannotIndexARowIsRefusedAndTheOldOneGoesOn() {
    list(v1);
    put(1, 7);
    list(throwing);
    String reason = deployment().refused().reason();
    String row = Bytes.ofLong(1).toString();
    assertThat(reason).contains("rows/by", "ArithmeticException", row + ": ");
    assertThat(Deployment.Refusal.withoutRow(reason)).contains("rows/by").doesNotContain(row);
    assertThat(ranBy(put(1, 8))).isEqualTo(v1);
  }

  @Test
  void aTableThatAMemberHasWrittenCannotBeDeclared() {
    Bytes key = Bytes.utf8("planted");
    leader.execute(Operation.Commit.of(new Mutation.Put("rows", key, key)));
    list(v1);
    assertThat(deployment().active()).isEmpty();
    assertThat(deployment().refused().reason()).contains("already has rows");

    leader.execute(Operation.Commit.of(new Mutation.Delete("rows", key)));
    leader.execute(Leader.call(Activation.PROCEDURE, new Activation.Wanted(v1)));
    settle();
    assertThat(deployment().active()).isEqualTo(v1);
  }

  @Test
  void aNodeWithoutTheJarWithholdsItsTableFromTheVeryIdThatActivatesIt() {
    var follower = new Store(new MemoryEngine(), WindowLimits.defaults());
    var lacking =
        new DeployedCatalogs(
            follower,
            List.of(),
            new Library() {
              @Override
              public HeldVersions holdings() {
                return new HeldVersions(Map.of(), Map.of());
              }

              @Override
              public ApplicationVersion find(String application, String version) {
                return null;
              }
            });
    assertThat(lacking.table("rows").layout()).isEqualTo(Table.Layout.LARGE);

    list(v1);
    leader.log.forEach(follower::apply);

    assertThatThrownBy(() -> lacking.table("rows")).hasMessageContaining("lacks version");
  }

  @Test
  void theTableOfARemovedApplicationIsStillKnownAndNoMemberReadsIt() {
    list(v1);
    put(0, 1).applied();

    list(Deployment.NONE);

    Table left = catalogs.table("rows");
    assertThat(left.layout()).isEqualTo(Table.Layout.SMALL);
    assertThat(left.readRule().allows(new Principal("ann", Role.MEMBER), Bytes.utf8("ann/"), null))
        .isFalse();
  }

  @Test
  void aTableIsDroppedWithItsIndexOnceNoActiveVersionDeclaresIt() {
    list(v1);
    TxId written = put(0, 1).applied().id();
    LongStream.range(1, 1200).forEach(key -> put(key, key));
    String build = build();
    assertThat(code(drop("rows"))).isEqualTo(ErrorCode.BAD_REQUEST);

    list(Deployment.NONE);
    drop("rows").applied();
    leader.execute(nextStep());
    list(v1); // It declares the table again, and waits for the rest of the drop.

    assertThat(deployment().active()).isEqualTo(v1);
    try (Snapshot head = leader.store.snapshot();
        Snapshot then = leader.store.snapshotAt(written);
        Cursor old = head.cursor(Span.of(IndexSpace.named("rows/" + build)))) {
      assertThat(head.scan(ROWS, KeyRange.ALL, 9)).isEmpty();
      assertThat(old.next()).isFalse();
      assertThat(then.scan(catalogs.table("rows", then), KeyRange.ALL, 9)).hasSize(1);
    }
  }

  @Test
  void aPlainTableTakesNoWriteWhileItIsDroppedAndARollbackBringsItBack() {
    Table plain = Table.of("plain", Table.Layout.LARGE);
    Bytes key = Bytes.utf8("k");
    Operation write = Operation.Commit.of(new Mutation.Put("plain", key, key));
    TxId kept = leader.execute(write).applied().id();
    Prepared<Reply> inFlight = leader.prepare(write);

    drop("plain").applied();
    leader.submit(inFlight);
    leader.finishReruns();
    assertThat(code(inFlight.token())).isEqualTo(ErrorCode.FORBIDDEN);
    settle();
    assertThat(leader.get(plain, key)).isNull();
    assertThat(code(drop("plain"))).isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(code(drop("sys.tables"))).isEqualTo(ErrorCode.BAD_REQUEST);
    leader.execute(write).applied();

    leader.newTerm(kept);
    settle();
    assertThat(leader.get(plain, key)).isEqualTo(key);
  }

  @Test
  void aDropGoesOnUnderANewLeaderFromWhatWasKept() {
    list(v1);
    LongStream.range(0, 2200).forEach(key -> put(key, key));
    String build = build();
    list(Deployment.NONE);
    drop("rows").applied();
    TxId kept = leader.execute(nextStep()).applied().id();
    leader.execute(nextStep()).applied();

    leader.newTerm(kept);
    try (Snapshot head = leader.store.snapshot()) {
      assertThat(head.scan(ROWS, KeyRange.ALL, 9999)).hasSize(1700);
    }
    settle();

    try (Snapshot head = leader.store.snapshot();
        Cursor entries = head.cursor(Span.of(IndexSpace.named("rows/" + build)))) {
      assertThat(head.scan(ROWS, KeyRange.ALL, 9)).isEmpty();
      assertThat(entries.next()).isFalse();
    }
  }

  @Test
  void anOperatorNeitherDropsATableNorChoosesTheCode() {
    list(v1);
    put(1, 1).applied();
    list(Deployment.NONE);
    for (Operation call :
        List.of(
            Leader.call(Activation.DROP, new Activation.OfTable("rows")),
            Leader.call(Activation.PROCEDURE, new Activation.Wanted(v1)))) {
      assertThat(code(leader.execute(Request.of(new Principal("ops", Role.OPERATOR), call))))
          .isEqualTo(ErrorCode.FORBIDDEN);
    }
  }

  private Reply drop(String table) {
    return leader.execute(Leader.call(Activation.DROP, new Activation.OfTable(table)));
  }

  @Test
  void aLayoutChangesOnlyWhileTheTableIsEmptyAndItsPastStaysReadable() {
    list(v1);
    TxId written = put(1, 1).applied().id();
    list(relaid);
    assertThat(deployment().refused().reason()).contains("has rows");

    put(1, -1);
    list(v1);
    list(relaid);
    assertThat(deployment().active()).isEqualTo(relaid);
    try (Snapshot then = leader.store.snapshotAt(written)) {
      assertThat(then.scan(catalogs.table("rows", then), KeyRange.ALL, 9)).hasSize(1);
    }
  }

  @Test
  void aRuleThatNeedsAnIndexOfAnotherVersionDoesNotPassForAnAbsentKey() {
    list(relaid);
    Index index = by(value -> value);
    Table indexed = Table.of("rows", Table.Layout.APPEND).withIndex(index);

    try (Snapshot now = leader.store.snapshot()) {
      var rights = new RuleReader(catalogs, now);
      assertThatThrownBy(
              () -> rights.scanIndex(indexed, index, KeyRange.ALL, Order.FORWARD, null, 1))
          .isInstanceOfSatisfying(
              TidemarkException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE));
    }
  }

  @Test
  void aTableHadNoIndexWhileItWasPlain() {
    Index index = by(value -> value);
    String declared = version(8, Table.of("rows", Table.Layout.LARGE).withIndex(index));
    Table plain = catalogs.table("rows");
    Bytes one = Bytes.ofLong(1);
    TxId written =
        leader.execute(new Operation.Inline(tx -> tx.put(plain, one, one))).applied().id();
    leader.execute(new Operation.Inline(tx -> tx.delete(plain, one)));
    list(declared);
    assertThat(deployment().active()).isEqualTo(declared);

    try (Snapshot then = leader.store.snapshotAt(written)) {
      Table table = catalogs.table("rows", then);
      assertThat(then.get(table, one)).isEqualTo(one);
      assertThatThrownBy(() -> then.lookup(table, index, one, 9))
          .hasMessageContaining("has no index by at this version");
    }
  }

  @Test
  void aKeysHistoryOutlastsAChangeOfLayout() {
    list(v1);
    TxId written = put(1, 1).applied().id();
    TxId deleted = put(1, -1).applied().id();
    list(relaid);
    assertThat(deployment().active()).isEqualTo(relaid);

    try (Snapshot then = leader.store.snapshotAt(written);
        Snapshot now = leader.store.snapshot()) {
      Bytes key = then.scan(catalogs.table("rows", then), KeyRange.ALL, 1).getFirst().key();
      assertThat(now.revisions(catalogs.table("rows", now), key, 9))
          .extracting(Revision::version)
          .containsExactly(deleted, written);
      assertThat(now.revisions(catalogs.table("rows", now), key, 1)).hasSize(1);
    }
  }
}
