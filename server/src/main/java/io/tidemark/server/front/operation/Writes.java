package io.tidemark.server.front.operation;

import io.tidemark.api.TidemarkException;
import io.tidemark.replica.answer.WriteCall;
import io.tidemark.replica.flow.Gate;
import io.tidemark.replica.service.ReplicaService;
import io.tidemark.server.front.admission.IdentityBudget;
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
    // In its identity's line, this write would hold up those of other connections.
    if (origin.isSingle() && origin.fillsItsShare()) {
      throw refusal(Gate.UNTAKEN_REPLIES, "replies");
    }
    if (!origin.hasReserved(origin.caller().account().writeBytes(), bytes)) {
      charge(origin, bytes);
    }

    var write = new ClientWrite(origin, call, bytes, replica, tally, meters);
    tally.countAdmitted();
    origin.mailbox().submitSoon(write, replica);
  }

  private void charge(ReplyChannel origin, long bytes) {
    IdentityBudget account = origin.caller().account();
    if (origin.takesNoCredit() && account.proposed().isOverloaded()) {
      throw refusal(Gate.SESSION_CREDIT, "writes");
    }
    if (!account.writeBytes().tryTake(bytes)) {
      throw refusal(Gate.MEMORY, "writes");
    }
  }

  private TidemarkException refusal(Gate gate, String what) {
    replica.writeFlow().gates().addRefusal(gate);
    return Tasks.overloaded(what);
  }
}
