package io.tidemark.server.front.operation;

import io.netty.util.concurrent.EventExecutor;
import io.tidemark.server.front.admission.Admission;
import io.tidemark.server.front.admission.Job;
import io.tidemark.server.front.forward.Forwarder;
import io.tidemark.server.front.request.Mailbox;
import io.tidemark.server.front.request.Origin;
import io.tidemark.server.replica.Finals;
import io.tidemark.server.replica.ReplicaService;
import io.tidemark.store.txn.Operation;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.ShippedCall;
import io.tidemark.wire.v1.Wait;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Admits a write, and queues it for this node's executors. */
final class Writes {
  private final ReplicaService replica;
  private final Forwarder forwarder;
  private final Tally tally;
  private final Map<EventExecutor, OnLoop> byLoop = new ConcurrentHashMap<>();

  Writes(ReplicaService replica, Forwarder forwarder, Tally tally) {
    this.replica = replica;
    this.forwarder = forwarder;
    this.tally = tally;
    forwarder.onCommitted(id -> byLoop.values().forEach(loop -> loop.finals.hear(id)));
  }

  /** Throws if the write is refused at once, and otherwise answers it later. */
  void admit(Origin origin, Request request, long bytes) {
    var parsed = WriteRequests.parse(origin.caller().principal(), request.getWrite());
    replica.requireKeepingUp();
    Ticket ticket = ticket(origin, request.getTag(), parsed.operation(), bytes);
    boolean wantsPending =
        origin.isForwarded() || request.getWrite().getWait() == Wait.WAIT_PENDING;
    Finals finals = onLoop(origin.mailbox()).finals;
    if (replica.standing().leading()) {
      queue(origin, new LocalWrite(parsed, origin, ticket, finals, wantsPending), ticket);
      return;
    }
    var write =
        new ForwardedWrite(
            replica, forwarder, origin, request, parsed, ticket, finals, wantsPending);
    if (origin.isForwarded()) {
      ticket.failed(Forwarder.NO_LEADER);
    } else {
      queue(origin, write, ticket);
    }
  }

  /** The same for a follower's run, which needs no executor unless it has to wait for its turn. */
  void admit(Origin origin, ShippedCall call) {
    var operation = new Operation.Shipped(Wire.bytes(call.getRun()));
    long bytes = (long) call.getRun().size() + Admission.REQUEST_OVERHEAD_BYTES;
    Ticket ticket = ticket(origin, call.getTag(), operation, bytes);
    var request = io.tidemark.store.txn.Request.of(origin.caller().principal(), operation);
    OnLoop loop = onLoop(origin.mailbox());
    var write = new LocalWrite(request, origin, ticket, loop.finals, true);
    if (replica.hasRoom() && origin.caller().account().executors().isClear()) {
      tally.countAdmitted();
      loop.submitSoon(write, origin.mailbox());
    } else {
      queue(origin, write, ticket);
    }
  }

  private Ticket ticket(Origin origin, long tag, Operation operation, long bytes) {
    if (!origin.caller().account().writeBytes().tryTake(bytes)) {
      throw Tasks.overloaded("writes");
    }
    return new Ticket(origin, tag, operation, bytes, tally);
  }

  private void queue(Origin origin, Job job, Ticket ticket) {
    var lane = origin.caller().account().executors();
    if (!lane.offer(job, System.nanoTime(), origin.mailbox()::flushSoon)) {
      ticket.failed(Tasks.overloaded("writes"));
    } else if (job instanceof LocalWrite) {
      tally.countAdmitted();
    }
  }

  private OnLoop onLoop(Mailbox mailbox) {
    OnLoop known = byLoop.get(mailbox.loop());
    return known != null ? known : byLoop.computeIfAbsent(mailbox.loop(), _ -> new OnLoop(mailbox));
  }

  /** What one event loop keeps for its writes. */
  private final class OnLoop {
    private static final int MOST_SHIPPED = 64;

    private final Finals finals;
    private final List<LocalWrite> shipped = new ArrayList<>();
    private long beganNanos;

    OnLoop(Mailbox mailbox) {
      finals = replica.newFinals(mailbox::post);
    }

    void submitSoon(LocalWrite write, Mailbox mailbox) {
      if (shipped.isEmpty()) {
        beganNanos = System.nanoTime();
        mailbox.flushSoon(this::submit);
      }
      write.begin(beganNanos);
      shipped.add(write);
      if (shipped.size() == MOST_SHIPPED) {
        submit();
      }
    }

    private void submit() {
      if (!shipped.isEmpty()) {
        replica.submitShipped(shipped);
        shipped.clear();
      }
    }
  }
}
