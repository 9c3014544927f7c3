package io.tidemark.server.front.request;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.log.TermHistory;
import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.SimulatedDisk;
import io.tidemark.replica.answer.PendingWrites;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ReadOptions;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Status;
import io.tidemark.wire.v1.TxReply;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each request comes on a new connection. Term 1 ends at 1.10, so its later IDs are lost. */
class PooledWritesTest {
  private static final Principal BANK = new Principal("bank", Role.MEMBER);
  private static final String HERE = "1@10.0.0.1";
  private static final String THERE = "1@10.0.0.2";
  private static final TermHistory FIRST = TermHistory.EMPTY.with(1, 1);

  private final Queue<Runnable> saves = new ArrayDeque<>();
  private SimulatedDisk disk = new SimulatedDisk(new Random(1));
  private ReplicaStatus replicaStatus = at(FIRST, "1.5", "1.20");
  private PooledWrites pooled = start();

  @Test
  void aNoticeOutlastsPowerCutsUntilItIsGiven() {
    write("1.8", "1.12", "1.14");
    restart();
    rollBack();
    write("2.15");
    restart();

    assertThat(read(HERE)).isEqualTo("ROLLED_BACK 1.12");
    assertThat(read(HERE)).isEqualTo("ok");
    restart();
    assertThat(read(HERE)).isEqualTo("ok");
  }

  @Test
  void newsOfOneLossHidesNoOtherAfterARestart() {
    write("1.12", "1.14");
    rollBack();
    write("2.15");
    restart();

    var failure = Wire.failure(ReplicaStatus.rolledBack(TxId.parse("1.12")));
    request(HERE).observe(Reply.newBuilder().setFailure(failure).build());
    assertThat(read(HERE)).isEqualTo("ROLLED_BACK 1.12");
  }

  @Test
  void aQuestionAboutTheStatusLeavesTheNotice() {
    write("1.12");
    rollBack();
    var invalid =
        TxReply.newBuilder()
            .setTxid(Wire.version(TxId.parse("1.12")))
            .setStatus(Status.STATUS_INVALID);
    request(HERE).observe(Reply.newBuilder().setTx(invalid).build());
    assertThat(read(HERE)).isEqualTo("ROLLED_BACK 1.12");
  }

  @Test
  void theConnectionOfALaterWriteIsToldOnceOfThePoolsFirstLoss() {
    write("1.12");
    PendingWrites later = request(HERE);
    later.add(TxId.parse("1.14"));
    rollBack();
    assertThat(read(later)).isEqualTo("ROLLED_BACK 1.12");
    assertThat(read(later)).isEqualTo("ok");
  }

  @Test
  void noNoticeOvertakesItsReplyOrFollowsOneThatDoesNotSayPending() {
    PendingWrites first = request(HERE);
    PendingWrites second = request(HERE);
    var invalid = first.hold(TxId.parse("1.12"));
    var pending = second.hold(TxId.parse("1.14"));
    runSaves();
    rollBack();
    assertThat(read(HERE)).isEqualTo("ok");

    second.release(pending, true);
    first.release(invalid, false);
    restart();
    assertThat(read(HERE)).isEqualTo("ROLLED_BACK 1.14");
  }

  @Test
  void aRestartedNodeDoesNotAnswerUntilItHasTheWriteAgain() {
    write("1.8");
    restart();
    replicaStatus = at(FIRST, "1.5", "1.7");
    assertThat(read(HERE)).startsWith("UNAVAILABLE");
    replicaStatus = at(FIRST, "1.5", "1.8");
    assertThat(read(HERE)).isEqualTo("ok");
  }

  @Test
  void pendingMayBeSaidOnlyOnceItIsOnDisk() {
    disk.setFull(true);
    var unsaved = request(HERE).hold(TxId.parse("1.12")).saved();
    runSaves();
    assertThat(unsaved).isNotDone();

    disk.setFull(false);
    var saved = request(HERE).hold(TxId.parse("1.13")).saved();
    assertThat(saved).isNotDone();
    runSaves();
    assertThat(saved).isDone();
  }

  /** Release 0.2.0 ignored a token, and kept the write for the certificate at its address. */
  @Test
  void aTokenIsToldOnceOfAWriteThatAnEarlierReleaseKeptForNoToken() {
    new PendingFile(disk, InstantSource.system())
        .write("bank MEMBER " + HERE + " 1.12\nbank MEMBER * 1.12\n");
    restart();
    rollBack();

    assertThat(read(withToken("t"))).isEqualTo("ROLLED_BACK 1.12");
    assertThat(readHavingNoticed("t", "1.12")).isEqualTo("ok");
    restart();
    assertThat(read(withToken("t"))).isEqualTo("ok");
    assertThat(read(HERE)).isEqualTo("ROLLED_BACK 1.12");
  }

  @Test
  void aCrashInTheMiddleOfASaveLosesNoEarlierOne() {
    for (int seed = 0; seed < 60; seed++) {
      disk = new SimulatedDisk(new Random(seed));
      replicaStatus = at(FIRST, "1.5", "1.20");
      pooled = start();
      write("1.12");
      disk.failAfter(seed % 6);
      try {
        write("1.13", "1.14", "1.15");
      } catch (UncheckedIOException _) {
        // The power has gone.
      }
      restart();
      rollBack();
      assertThat(read(HERE)).isEqualTo("ROLLED_BACK 1.12");
      saves.clear();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aNoticeOutlastsDamageToOneFileAndThenToTheOther(int first) {
    write("1.8", "1.12");
    damage("pending-" + first);
    restart();
    runSaves();
    damage("pending-" + (1 - first));
    restart();
    rollBack();

    assertThat(read(HERE)).isEqualTo("ROLLED_BACK 1.12");
    assertThat(read(HERE)).isEqualTo("ok");
  }

  @Test
  void afterDamageToBothFilesEachSourceIsToldOnceThatItsWritesMayBeLost() {
    write("1.8", "1.12");
    damage("pending-0");
    damage("pending-1");
    restart();
    restart();
    rollBack();

    for (String source : List.of(THERE, HERE)) {
      assertThat(read(source)).startsWith("ROLLED_BACK");
      assertThat(read(source)).isEqualTo("ok");
    }
  }

  @Test
  void aProgramElsewhereDoesNotUseUpTheWritersNotice() {
    write("1.12");
    rollBack();
    assertThat(read(THERE)).isEqualTo("ROLLED_BACK 1.12");
    restart();

    assertThat(read(THERE)).isEqualTo("ok");
    assertThat(read(HERE)).isEqualTo("ROLLED_BACK 1.12");
    assertThat(read(HERE)).isEqualTo("ok");
  }

  @Test
  void readersCrowdOutNoNotice() {
    write("1.12");
    for (int i = 0; i < PooledWrites.MOST_SOURCES; i++) {
      assertThat(read("1@10.0.1." + i)).isEqualTo("ok");
    }
    rollBack();
    assertThat(read(HERE)).isEqualTo("ROLLED_BACK 1.12");
  }

  @Test
  void aProgramWithATokenKeepsItsNoticeFromOthersWithItsCertificateAndAddress() {
    write(withToken("writer"), "1.12");
    rollBack();
    assertThat(read(withToken("other"))).isEqualTo("ok");
    assertThat(read(HERE)).isEqualTo("ROLLED_BACK 1.12");
    restart();

    assertThat(read(withToken("writer"))).isEqualTo("ROLLED_BACK 1.12");
    assertThat(readHavingNoticed("writer", "1.12")).isEqualTo("ok");
  }

  @Test
  void onlyAProgramWithATokenMayBeToldPending() {
    assertThat(request(HERE).mayAnswerPending()).isFalse();
    assertThat(withToken("writer").mayAnswerPending()).isTrue();
  }

  @Test
  void aTokensNoticeComesAgainUntilItIsAcknowledged() {
    write(withToken("writer"), "1.12");
    assertThat(readHavingNoticed("writer", "1.12")).as("too early to count").isEqualTo("ok");
    rollBack();
    var failure = Wire.failure(ReplicaStatus.rolledBack(TxId.parse("1.12")));
    withToken("writer").observe(Reply.newBuilder().setFailure(failure).build());

    assertThat(read(withToken("writer"))).isEqualTo("ROLLED_BACK 1.12");
    restart();
    assertThat(read(withToken("writer"))).isEqualTo("ROLLED_BACK 1.12");
    assertThat(readHavingNoticed("writer", "1.12")).isEqualTo("ok");
    restart();
    assertThat(read(withToken("writer"))).isEqualTo("ok");
  }

  @Test
  void acknowledgingAnotherIdOfTheTermLeavesTheNotice() {
    write(withToken("writer"), "1.12");
    rollBack();

    assertThat(readHavingNoticed("writer", "1.11")).isEqualTo("ROLLED_BACK 1.12");
  }

  @Test
  void theNoticeOfDamageOutlastsTheAcknowledgementOfAnotherId() {
    write(withToken("writer"), "1.12");
    damage("pending-0");
    damage("pending-1");
    restart();
    rollBack();

    String notice = read(withToken("writer"));

    assertThat(readHavingNoticed("writer", "0.1")).isEqualTo(notice).startsWith("ROLLED_BACK");
    assertThat(readHavingNoticed("writer", notice.replace("ROLLED_BACK ", ""))).isEqualTo("ok");
  }

  @Test
  void aReadAfterAnOlderIdWaitsForTheWriteAfterARestart() {
    write(withToken("writer"), "1.8");
    restart();
    replicaStatus = at(FIRST, "1.5", "1.7");
    var options = ReadOptions.newBuilder().setAfter(Wire.version(TxId.parse("1.5"))).build();

    assertThatThrownBy(() -> withToken("writer").requireIn(replicaStatus.applied(), options, true))
        .hasMessageContaining("does not have your write 1.8");
  }

  @Test
  void abandonedTokensKeepTheirNoticesAndKeepNoNewOneFromBeingToldPending() {
    for (int i = 1; i < PooledWrites.MOST_SOURCES; i++) {
      write(withToken("t" + i), "1." + (10 + i));
    }
    assertThat(withToken("late").mayAnswerPending()).as("while all are Pending").isFalse();
    rollBack();

    assertThat(withToken("late").mayAnswerPending()).as("once they are Invalid").isTrue();
    write(withToken("t1"), "2.15");
    assertThat(read(withToken("t1"))).isEqualTo("ROLLED_BACK 1.11");
    restart();

    assertThat(read(withToken("late"))).isEqualTo("ok");
    for (int i = 1; i < PooledWrites.MOST_SOURCES; i++) {
      assertThat(read(withToken("t" + i))).isEqualTo("ROLLED_BACK 1." + (10 + i));
      assertThat(readHavingNoticed("t" + i, "1." + (10 + i))).isEqualTo("ok");
    }
    restart();
    assertThat(read(withToken("t2"))).isEqualTo("ok");
  }

  @Test
  void damageToTheShelvedNoticesIsToldLikeDamageToThePendingWrites() {
    abandonTokens(PooledWrites.MOST_SOURCES);
    write("1.8");
    damage("notices-0");
    damage("notices-1");
    restart();

    assertThat(read(withToken("writer"))).startsWith("ROLLED_BACK 0.");
  }

  /** Each of so many programs of another identity leaves an Invalid write behind. */
  private void abandonTokens(int count) {
    ReplicaStatus before = replicaStatus;
    rollBack();
    var other = new Principal("other", Role.MEMBER);
    for (int i = 0; i < count; i++) {
      PendingWrites request = pooled.ofToken(new PooledWrites.Connection(), other, "t" + i);
      assertThat(request.mayAnswerPending()).isTrue();
      request.add(TxId.parse("1.12"));
    }
    replicaStatus = before;
  }

  @Test
  void beyondTheBoundNoTokenIsForgottenAndNoNewOneIsToldPending() {
    abandonTokens(ShelvedNotices.MOST_TOKENS + PooledWrites.MOST_SOURCES - 1);
    for (int i = 1; i < PooledWrites.MOST_SOURCES; i++) {
      assertThat(withToken("t" + i).mayAnswerPending()).isTrue();
      write(withToken("t" + i), "1." + (10 + i));
    }
    restart();
    rollBack();
    assertThat(withToken("late").mayAnswerPending()).isFalse();

    for (int i = 1; i < PooledWrites.MOST_SOURCES; i++) {
      assertThat(read(withToken("t" + i))).isEqualTo("ROLLED_BACK 1." + (10 + i));
      assertThat(readHavingNoticed("t" + i, "1." + (10 + i))).isEqualTo("ok");
      assertThat(withToken("late").mayAnswerPending()).isTrue();
    }
  }

  private String readHavingNoticed(String token, String id) {
    withToken(token).acknowledge(TxId.parse(id));
    return read(withToken(token));
  }

  private PendingWrites withToken(String token) {
    return pooled.ofToken(new PooledWrites.Connection(), BANK, token);
  }

  private PooledWrites start() {
    return new PooledWrites(() -> replicaStatus, disk, saves::add);
  }

  private void restart() {
    runSaves();
    disk.crash();
    pooled = start();
  }

  private void damage(String file) {
    try (Disk.File open = disk.open(file)) {
      open.write(Long.BYTES, ByteBuffer.allocate(Long.BYTES));
      open.sync();
    }
  }

  private void rollBack() {
    replicaStatus = at(FIRST.with(2, 11), "2.11", "2.20");
  }

  private void write(String... ids) {
    for (String id : ids) {
      write(request(HERE), id);
    }
  }

  private void write(PendingWrites request, String id) {
    var hold = request.hold(TxId.parse(id));
    runSaves();
    assertThat(hold.saved()).isDone();
    request.release(hold, true);
  }

  private void runSaves() {
    while (!saves.isEmpty()) {
      saves.remove().run();
    }
  }

  private String read(String source) {
    return read(request(source));
  }

  private String read(PendingWrites request) {
    try {
      request.requireIn(replicaStatus.applied(), ReadOptions.getDefaultInstance(), true);
      return "ok";
    } catch (TidemarkException e) {
      return e.code() + " " + e.version().orElse(TxId.ZERO);
    }
  }

  private PendingWrites request(String source) {
    return pooled.ofSingle(new PooledWrites.Connection(), BANK, source);
  }

  private static ReplicaStatus at(TermHistory terms, String committed, String applied) {
    TxId end = TxId.parse(applied);
    return new ReplicaStatus(
        end.term(), "a", false, true, end, TxId.parse(committed), terms, end, 0);
  }
}
