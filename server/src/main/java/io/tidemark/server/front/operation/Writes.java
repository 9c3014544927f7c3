package io.tidemark.server.front.operation;

import io.tidemark.replica.answer.WriteCall;
import io.tidemark.replica.flow.Gate;
import io.tidemark.replica.service.ReplicaService;
import io.tidemark.server.front.request.ReplyChannel;
import io.tidemark.server.metrics.ProcedureMeters;
import io.tidemark.wire.v1.Request;

/** Charges a client's write to its identity, and gives it to this node's proposer. */
final class Writes {
  private final ReplicaService replica;
  private final RequestCounts tally;
  private final ProcedureMeters meters;

  Writes(ReplicaService replica, RequestCounts tally, ProcedureMeters meters) {
    this.replica = replica;
    this.tally = tally;
    this.meters = meters;
  }

  /** Throws if the write is refused at once, and otherwise answers it later. */
  void admit(ReplyChannel origin, Request request, long bytes) {
    var call = new WriteCall(origin.caller(), request.getTag(), request.getWrite(), origin);
    replica.requireKeepingUp();
    if (origin.takesNoCredit() && origin.caller().account().proposed().isOverloaded()) {
      replica.writeFlow().gates().addRefusal(Gate.SESSION_CREDIT);
      throw Tasks.overloaded("writes");
    }
    if (!origin.caller().account().writeBytes().tryTake(bytes)) {
      replica.writeFlow().gates().addRefusal(Gate.MEMORY);
      throw Tasks.overloaded("writes");
    }
    var write = new ClientWrite(origin, call, bytes, replica, tally, meters);
    tally.countAdmitted();
    origin.mailbox().submitSoon(write, replica);
  }
}
