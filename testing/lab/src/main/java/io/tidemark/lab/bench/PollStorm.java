package io.tidemark.lab.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.StatusException;
import io.grpc.StatusRuntimeException;
import io.tidemark.admin.Nodes;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.client.View;
import io.tidemark.lab.load.Load;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ClientMessage;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.ServerMessage;
import io.tidemark.wire.v1.Status;
import io.tidemark.wire.v1.TidemarkGrpc;
import io.tidemark.wire.v1.TxReply;
import io.tidemark.wire.v1.TxRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;

/**
 * Members that ask the leader for a transaction's status, and again as soon as it answers. Each
 * does so both in calls of their own and in batches on a session.
 */
final class PollStorm implements Storm {
  private static final int MEMBERS = 4;
  private static final int BATCH = 500;
  private static final Duration DEADLINE = Duration.ofSeconds(30);

  private final Load load;
  private final TxRequest question;
  private final List<Nodes> members = new ArrayList<>();
  private final List<Thread> pollers = new ArrayList<>();
  private final long startNanos = System.nanoTime();
  private final LongAdder inCalls = new LongAdder();
  private final LongAdder inSessions = new LongAdder();
  private final LongAdder failures = new LongAdder();
  private volatile boolean stopping;

  /** Keeps {@code calls} single calls open, over all its members. */
  PollStorm(Load load, int calls) throws IOException {
    this.load = load;
    var committed = Wire.version(load.admin().version(View.COMMITTED));
    question = TxRequest.newBuilder().setTxid(committed).build();
    for (int i = 0; i < MEMBERS; i++) {
      var member = new Principal("poller-" + i, Role.MEMBER);
      Nodes nodes = new Nodes(load::cluster, load.clients().credential(member));
      members.add(nodes);
      pollers.add(Thread.ofVirtual().start(() -> pollInSession(nodes)));
      for (int call = i; call < calls; call += MEMBERS) {
        pollers.add(Thread.ofVirtual().start(() -> pollInCalls(nodes)));
      }
    }
  }

  private void pollInCalls(Nodes nodes) {
    while (!stopping) {
      try {
        check(nodes.stub(load.watch().leader(), DEADLINE).tx(question), inCalls);
      } catch (StatusRuntimeException _) {
        failures.increment();
      }
    }
  }

  private void pollInSession(Nodes nodes) {
    ClientMessage.Builder batch = ClientMessage.newBuilder();
    for (int tag = 1; tag <= BATCH; tag++) {
      batch.addRequests(Request.newBuilder().setTag(tag).setTx(question));
    }
    var channel = nodes.stub(load.watch().leader(), DEADLINE).getChannel();
    var session = TidemarkGrpc.newBlockingV2Stub(channel).session();
    try {
      for (int unanswered = 0; !stopping; ) {
        for (; unanswered <= BATCH; unanswered += BATCH) {
          session.write(batch.build());
        }
        ServerMessage message = session.read(DEADLINE.toSeconds(), TimeUnit.SECONDS);
        for (Reply reply : message.getRepliesList()) {
          unanswered--;
          if (reply.hasFailure()) {
            failures.increment();
          } else {
            check(reply.getTx(), inSessions);
          }
        }
      }
    } catch (StatusException | InterruptedException | TimeoutException _) {
      failures.increment();
    }
    session.cancel("the storm is over", null);
  }

  private void check(TxReply reply, LongAdder answers) {
    answers.increment();
    if (reply.getStatus() != Status.STATUS_COMMITTED) {
      load.violations().add("a Committed transaction was called " + reply.getStatus());
    }
  }

  @Override
  public void finish(ObjectNode figures) {
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    figures
        .put("polls_in_calls_per_s", Math.round(inCalls.sum() / seconds))
        .put("polls_in_sessions_per_s", Math.round(inSessions.sum() / seconds))
        .put("poll_failures", failures.sum());
  }

  @Override
  public void close() {
    stopping = true;
    pollers.forEach(Uninterruptibles::joinUninterruptibly);
    members.forEach(Nodes::close);
  }
}
