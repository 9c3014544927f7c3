package io.tidemark.server.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.log.disk.FileDisk;
import io.tidemark.store.os.RunMeter;
import io.tidemark.store.watch.RunningCall;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CallQuarantineTest {
  @TempDir Path folder;
  private Instant now = Instant.parse("2030-01-01T00:00:00Z");

  private CallQuarantine start(String node) {
    return new CallQuarantine(new FileDisk(folder.resolve(node)), () -> now);
  }

  private static RunningCall call(String requestId) {
    var bank = new Principal("bank", Role.MEMBER);
    return new RunningCall(
        "hog",
        Bytes.utf8("{}"),
        bank,
        Bytes.utf8(requestId),
        RunningCall.Kind.FIRST_RUN,
        RunMeter.UNSAMPLED);
  }

  private static void assertRuns(CallQuarantine node, RunningCall call) {
    assertThatCode(() -> node.refuseIfSuspect(call)).doesNotThrowAnyException();
  }

  @Test
  void aCallThatNeverEndedIsRefusedEverywhereForADayAlsoAfterRestarts() {
    CallQuarantine victim = start("victim");
    CallQuarantine peer = start("peer");
    victim.setRunning(Set.of(call("1").fingerprint()), Set.of());
    peer.hear("victim", victim.own());
    victim.save();
    peer.save();

    for (String node : Set.of("victim", "peer")) {
      CallQuarantine restarted = start(node);
      assertThatThrownBy(() -> restarted.refuseIfSuspect(call("1"))).hasMessageContaining("hog");
      assertRuns(restarted, call("2"));
    }
    now = now.plus(Duration.ofHours(25));
    assertRuns(start("peer"), call("1"));
  }

  @Test
  void aCallThatEndedIsNotRefused() {
    CallQuarantine first = start("first");
    CallQuarantine peer = start("peer");
    first.setRunning(Set.of(call("1").fingerprint()), Set.of());
    first.save();
    peer.hear("first", first.own());
    first.setRunning(Set.of(), Set.of());
    first.save();
    peer.hear("first", first.own());

    assertRuns(peer, call("1"));
    assertRuns(start("first"), call("1"));
  }

  @Test
  void aDamagedFileIsRebuiltFromWhatThePeersSay() throws IOException {
    CallQuarantine victim = start("victim");
    victim.setRunning(Set.of(call("1").fingerprint()), Set.of());
    Files.writeString(Files.createDirectory(folder.resolve("peer")).resolve("suspects"), "{\"ow");

    CallQuarantine peer = start("peer");
    peer.hear("victim", victim.own());
    peer.save();

    assertThatThrownBy(() -> start("peer").refuseIfSuspect(call("1"))).hasMessageContaining("hog");
  }

  private static final Set<String> QUERY = Set.of(call("").fingerprint());

  private CallQuarantine crashDuringQuery() {
    CallQuarantine victim = start("victim");
    victim.setRunning(QUERY, QUERY);
    victim.save();
    return victim;
  }

  @Test
  void twoCrashesInARowConvictAQuery() {
    var _ = crashDuringQuery();
    var _ = crashDuringQuery();
    now = now.plus(Duration.ofHours(23));

    assertThatThrownBy(() -> start("victim").refuseIfSuspect(call(""))).hasMessageContaining("hog");
  }

  @Test
  void oneCrashWhileTheHeapWasShortConvictsAQuery() {
    CallQuarantine victim = start("victim");
    victim.setRunning(QUERY, QUERY);
    assertThat(victim.setRunning(QUERY, Set.of())).isTrue();
    victim.save();
    now = now.plus(Duration.ofHours(23));

    assertThatThrownBy(() -> start("victim").refuseIfSuspect(call(""))).hasMessageContaining("hog");
  }

  @Test
  void anInnocentQueryIsAnsweredWhileItsNodeIsAway() {
    CallQuarantine peer = start("peer");
    peer.hear("victim", crashDuringQuery().own());

    assertRuns(peer, call(""));
  }

  @Test
  void anInnocentWriteCanBeResentAfterACrash() {
    CallQuarantine victim = start("victim");
    Set<String> write = Set.of(call("1").fingerprint());
    victim.setRunning(write, write);
    victim.save();

    assertRuns(start("victim"), call("1"));
  }
}
