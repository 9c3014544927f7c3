package io.tidemark.server.front.operation;

import io.netty.util.concurrent.EventExecutor;
import io.tidemark.server.front.admission.Account;
import io.tidemark.server.front.forward.Forwarder;
import io.tidemark.server.front.request.Mailbox;
import io.tidemark.server.front.request.Origin;
import io.tidemark.server.replica.Finals;
import io.tidemark.server.replica.ReplicaService;
import io.tidemark.server.replica.Standing;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.Wait;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Admits a write, and sends it to this node's executors or to the leader. */
final class Writes {
  private final ReplicaService replica;
  private final Forwarder forwarder;
  private final Tally tally;
  private final Map<EventExecutor, Finals> finalsByLoop = new ConcurrentHashMap<>();

  Writes(ReplicaService replica, Forwarder forwarder, Tally tally) {
    this.replica = replica;
    this.forwarder = forwarder;
    this.tally = tally;
  }

  /** Throws if the write is refused at once, and otherwise answers it later. */
  void admit(Origin origin, Request request, long bytes) {
    Account account = origin.caller().account();
    var parsed = WriteRequests.parse(origin.caller().principal(), request.getWrite());
    replica.requireKeepingUp();
    if (!account.writeBytes().tryTake(bytes)) {
      throw Tasks.overloaded("writes");
    }
    var ticket = new Ticket(origin, request.getTag(), parsed.operation(), bytes, tally);
    boolean wantsPending =
        origin.isForwarded() || request.getWrite().getWait() == Wait.WAIT_PENDING;
    Finals finals = finalsOf(origin.mailbox());
    Standing standing = replica.standing();
    if (!standing.leading()) {
      new ForwardedWrite(replica, origin, ticket, finals, wantsPending)
          .send(forwarder, standing, request);
    } else if (account
        .executors()
        .offer(
            new LocalWrite(parsed, origin, ticket, finals, wantsPending),
            System.nanoTime(),
            origin.mailbox()::flushSoon)) {
      tally.countAdmitted();
    } else {
      ticket.failed(Tasks.overloaded("writes"));
    }
  }

  private Finals finalsOf(Mailbox mailbox) {
    return finalsByLoop.computeIfAbsent(mailbox.loop(), _ -> replica.newFinals(mailbox::post));
  }
}
