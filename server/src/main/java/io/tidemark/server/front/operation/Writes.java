package io.tidemark.server.front.operation;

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
    var write = new ClientWrite(origin, request, bytes, replica, tally, meters);
    replica.requireKeepingUp();
    if (!origin.caller().account().writeBytes().tryTake(bytes)) {
      throw Tasks.overloaded("writes");
    }
    tally.countAdmitted();
    origin.mailbox().submitSoon(write, replica);
  }
}
