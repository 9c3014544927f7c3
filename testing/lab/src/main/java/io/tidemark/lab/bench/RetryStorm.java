package io.tidemark.lab.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.StatusRuntimeException;
import io.tidemark.admin.Nodes;
import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.client.View;
import io.tidemark.lab.load.Load;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Commit;
import io.tidemark.wire.v1.Failure;
import io.tidemark.wire.v1.GetRequest;
import io.tidemark.wire.v1.KeyRead;
import io.tidemark.wire.v1.Mutation;
import io.tidemark.wire.v1.Status;
import io.tidemark.wire.v1.TidemarkGrpc.TidemarkBlockingStub;
import io.tidemark.wire.v1.Value;
import io.tidemark.wire.v1.WriteRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * Members' client transactions, which all read and raise their member's one counter on the leader,
 * and retry at once when they lose. They use bare gRPC calls, because the shipped client would back
 * off.
 */
final class RetryStorm implements Storm {
  private static final String TABLE = "bench.contended";
  private static final Duration DEADLINE = Duration.ofSeconds(30);

  private record Member(Bytes key, Nodes nodes) {}

  private final Load load;
  private final List<Member> members = new ArrayList<>();
  private final List<Thread> contenders;
  private final long startNanos = System.nanoTime();
  private final LongAdder attempts = new LongAdder();
  private final LongAdder commits = new LongAdder();
  private final LongAdder inDoubt = new LongAdder();
  private final LongAccumulator longestNanos = new LongAccumulator(Math::max, 0);
  private volatile boolean stopping;

  RetryStorm(Load load, int memberCount, int count) throws IOException {
    this.load = load;
    for (int number = 0; number < memberCount; number++) {
      var member = new Principal("contender-" + number, Role.MEMBER);
      members.add(
          new Member(
              Bytes.utf8(member.name() + "/" + UUID.randomUUID()),
              new Nodes(load::cluster, load.clients().credential(member))));
    }
    contenders =
        IntStream.range(0, count)
            .mapToObj(i -> Thread.ofVirtual().start(() -> contend(members.get(i % memberCount))))
            .toList();
  }

  private static boolean isRefusal(StatusRuntimeException e) {
    Failure failure = e.getTrailers() == null ? null : e.getTrailers().get(Wire.FAILURE_TRAILER);
    return failure != null && !failure.getOutcomeUnknown();
  }

  private void contend(Member member) {
    long since = System.nanoTime();
    while (!stopping) {
      attempts.increment();
      boolean won = attempt(member.nodes(), member.key());
      longestNanos.accumulate(System.nanoTime() - since);
      if (won) {
        commits.increment();
        since = System.nanoTime();
      }
    }
  }

  private boolean attempt(Nodes nodes, Bytes key) {
    TidemarkBlockingStub leader = nodes.stub(load.watch().leader(), DEADLINE);
    Value seen;
    try {
      seen =
          leader
              .get(GetRequest.newBuilder().addKeys(Wire.keyName(TABLE, key)).build())
              .getValues(0);
    } catch (StatusRuntimeException _) {
      return false;
    }
    KeyRead.Builder read = KeyRead.newBuilder().setTable(TABLE).setKey(Wire.bytes(key));
    long count = 0;
    if (seen.getFound()) {
      read.setVersion(seen.getVersion());
      count = Wire.bytes(seen.getValue()).asLong();
    }
    Mutation.Builder raise =
        Mutation.newBuilder()
            .setTable(TABLE)
            .setKey(Wire.bytes(key))
            .setPut(Wire.bytes(Bytes.ofLong(count + 1)));
    Commit.Builder commit = Commit.newBuilder().addReads(read).addMutations(raise);
    try {
      return leader.write(WriteRequest.newBuilder().setCommit(commit).build()).getStatus()
          == Status.STATUS_COMMITTED;
    } catch (StatusRuntimeException e) {
      inDoubt.add(isRefusal(e) ? 0 : 1);
      return false;
    }
  }

  /** Stops the storm, and checks that no update was lost. */
  @Override
  public void finish(ObjectNode figures) {
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    close();
    long counter = members.stream().mapToLong(this::counterOf).sum();
    if (counter < commits.sum() || counter > commits.sum() + inDoubt.sum()) {
      load.violations()
          .add("counters that were raised %s times read %d".formatted(commits, counter));
    }
    figures
        .put("storm_attempts_per_s", Math.round(attempts.sum() / seconds))
        .put("storm_commits_per_s", Math.round(commits.sum() / seconds))
        .put("storm_longest_wait_ms", longestNanos.get() / 1_000_000);
  }

  private long counterOf(Member member) {
    return load.admin()
        .get(TABLE, member.key(), View.LINEARIZABLE)
        .value()
        .map(row -> row.value().asLong())
        .orElse(0L);
  }

  @Override
  public void close() {
    stopping = true;
    contenders.forEach(Uninterruptibles::joinUninterruptibly);
    members.forEach(member -> member.nodes().close());
  }
}
