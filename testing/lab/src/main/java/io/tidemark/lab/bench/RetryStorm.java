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
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * One member's client transactions, which all read and raise one counter on the leader and retry at
 * once when they lose. They use bare gRPC calls, because the shipped client would back off.
 */
final class RetryStorm implements Storm {
  private static final Principal MEMBER = new Principal("contender", Role.MEMBER);
  private static final String TABLE = "bench.contended";
  private static final Duration DEADLINE = Duration.ofSeconds(30);

  private final Load load;
  private final Bytes key = Bytes.utf8(MEMBER.name() + "/" + UUID.randomUUID());
  private final Nodes nodes;
  private final List<Thread> contenders;
  private final long startNanos = System.nanoTime();
  private final LongAdder attempts = new LongAdder();
  private final LongAdder commits = new LongAdder();
  private final LongAdder inDoubt = new LongAdder();
  private final LongAccumulator longestNanos = new LongAccumulator(Math::max, 0);
  private volatile boolean stopping;

  RetryStorm(Load load, int count) throws IOException {
    this.load = load;
    nodes = new Nodes(load::cluster, load.clients().credential(MEMBER));
    contenders =
        IntStream.range(0, count).mapToObj(_ -> Thread.ofVirtual().start(this::contend)).toList();
  }

  private static boolean isRefusal(StatusRuntimeException e) {
    Failure failure = e.getTrailers() == null ? null : e.getTrailers().get(Wire.FAILURE_TRAILER);
    return failure != null && !failure.getOutcomeUnknown();
  }

  private void contend() {
    long since = System.nanoTime();
    while (!stopping) {
      attempts.increment();
      boolean won = attempt();
      longestNanos.accumulate(System.nanoTime() - since);
      if (won) {
        commits.increment();
        since = System.nanoTime();
      }
    }
  }

  private boolean attempt() {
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
    long counter =
        load.admin()
            .get(TABLE, key, View.LINEARIZABLE)
            .value()
            .map(row -> row.value().asLong())
            .orElse(0L);
    if (counter < commits.sum() || counter > commits.sum() + inDoubt.sum()) {
      load.violations()
          .add("a counter that was raised %s times reads %d".formatted(commits, counter));
    }
    figures
        .put("storm_attempts_per_s", Math.round(attempts.sum() / seconds))
        .put("storm_commits_per_s", Math.round(commits.sum() / seconds))
        .put("storm_longest_wait_ms", longestNanos.get() / 1_000_000);
  }

  @Override
  public void close() {
    stopping = true;
    contenders.forEach(Uninterruptibles::joinUninterruptibly);
    nodes.close();
  }
}
