package io.tidemark.server.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.api.RequestId;
import io.tidemark.api.Role;
import io.tidemark.log.disk.FileDisk;
import io.tidemark.store.txn.audit.Act;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditTrailTest implements AuditTrail.Committer {
  private final Map<String, Act> table = new TreeMap<>();
  private boolean hasMajority = true;
  private boolean losesReplies;
  private int writes;

  @TempDir Path data;

  @Test
  void anActDoneWithoutAMajorityIsCommittedAfterARestart() {
    hasMajority = false;
    AuditTrail trail = start();
    assertThat(trail.end(trail.begin(actBy("ada")), "recovered")).isDone();
    assertThat(table).isEmpty();

    hasMajority = true;
    start().commitEnded();

    assertThat(table.values()).containsExactly(actBy("ada").withOutcome("recovered"));
    assertThat(data).isEmptyDirectory();
  }

  @Test
  void anActThatACrashInterruptedIsCommittedAsUnknownAndARefusedOneIsNot() {
    AuditTrail trail = start();
    var _ = trail.begin(actBy("ada"));
    trail.drop(trail.begin(actBy("bob")));
    trail.commitEnded();
    assertThat(table).isEmpty();

    start().commitEnded();

    assertThat(table.values()).containsExactly(actBy("ada").withOutcome(AuditTrail.INTERRUPTED));
  }

  @Test
  void anActWithoutAMajorityIsLostWithItsOnlyDisk(@TempDir Path emptyDisk) {
    hasMajority = false;
    AuditTrail trail = start();
    assertThat(trail.end(trail.begin(actBy("ada")), "recovered")).isDone();

    data = emptyDisk;
    hasMajority = true;
    start().commitEnded();

    assertThat(table).as("the trail").isEmpty();
  }

  @Test
  void aRowWhoseCommitWentUnseenIsNotWrittenAgain() {
    losesReplies = true;
    AuditTrail trail = start();
    CompletableFuture<?> committed = trail.end(trail.begin(actBy("ada")), "done");
    assertThat(committed).isNotDone();

    trail.commitEnded();

    assertThat(committed).isDone();
    assertThat(writes).isOne();
  }

  @Test
  void anActThatIsSentToTwoNodesHasOneRowAndItsIdHidesNoOtherAct(@TempDir Path otherDisk) {
    Act act = actBy("ada").begunAt(Instant.parse("2030-01-31T08:00:00Z"));
    Bytes id = RequestId.uuid7(act.at().toEpochMilli() - 50, 1, 2);
    AuditTrail first = start();
    data = otherDisk;
    AuditTrail second = start();

    var attempts = List.of(first.begin(act, id), first.begin(act, id), first.begin(act, id));
    first.drop(attempts.get(0));
    var _ = first.end(attempts.get(1), "done");
    assertThat(first.end(attempts.get(2), "done again")).isDone();
    Act later = act.begunAt(act.at().plusSeconds(30));
    assertThat(second.end(second.begin(later, id), "done again")).isDone();
    assertThat(table.values()).extracting(Act::outcome).containsExactly("done");

    var another = new Act(act.at(), "ada", "admin", act.certificate(), "n", "x", "{}", null, null);
    Act muchLater = act.begunAt(act.at().plusSeconds(61));
    for (Act each : List.of(another, muchLater)) {
      var _ = second.end(second.begin(each, id), "done");
    }
    assertThat(table.values()).hasSize(3).contains(muchLater.withOutcome("done"));
  }

  @Test
  void anIdentityWhoseActsPileUpIsRefusedAndNoOtherIs() {
    var trail = new AuditTrail(new ActsFile(new FileDisk(data)), this, _ -> {});
    for (int i = 0; i < AuditTrail.MOST_WAITING_PER_IDENTITY; i++) {
      var _ = trail.begin(actBy("eve"));
    }

    assertThatThrownBy(() -> trail.begin(actBy("eve"))).hasMessageContaining("too many acts");
    assertThat(trail.begin(actBy("ada")).act().by()).isEqualTo("ada");
  }

  @Override
  public boolean mayCommit() {
    return hasMajority;
  }

  @Override
  public boolean has(String key) {
    return table.containsKey(key);
  }

  @Override
  public CompletableFuture<?> commit(Map<String, Act> rows) {
    writes++;
    table.putAll(rows);
    return losesReplies
        ? CompletableFuture.failedFuture(new IOException("no reply"))
        : CompletableFuture.completedFuture(true);
  }

  private AuditTrail start() {
    return new AuditTrail(new ActsFile(new FileDisk(data)), this, Runnable::run);
  }

  private static Act actBy(String name) {
    return Act.of(
        Instant.EPOCH, new Principal(name, Role.ADMIN), "0a", "n1", "recover", Bytes.utf8("{\n}"));
  }
}
