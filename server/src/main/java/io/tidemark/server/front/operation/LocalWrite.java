package io.tidemark.server.front.operation;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxStatus;
import io.tidemark.server.front.admission.Job;
import io.tidemark.server.front.admission.Throttle;
import io.tidemark.server.front.request.Origin;
import io.tidemark.server.replica.Finals;
import io.tidemark.server.replica.Write;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.Result;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.WriteReply;

/** A write on the leader. The core thread only posts what it says; the loop builds the reply. */
final class LocalWrite implements Job, Write {
  private final Request request;
  private final Origin origin;
  private final Ticket ticket;
  private final Finals finals;
  private final boolean wantsPending;
  private final Throttle.Share throttle;
  private long beganNanos;

  LocalWrite(Request request, Origin origin, Ticket ticket, Finals finals, boolean wantsPending) {
    this.request = request;
    this.origin = origin;
    this.ticket = ticket;
    this.finals = finals;
    this.wantsPending = wantsPending;
    this.throttle = origin.caller().account().throttle();
  }

  @Override
  public Request request() {
    return request;
  }

  @Override
  public void begin(long nowNanos) {
    beganNanos = nowNanos;
    throttle.begin(nowNanos);
  }

  @Override
  public void pending(Outcome.Applied outcome) {
    origin.mailbox().post(() -> follow(outcome));
  }

  @Override
  public void settled(Outcome.Applied outcome, TxStatus status) {
    origin.mailbox().post(() -> finish(outcome, status));
  }

  @Override
  public void refused(TidemarkException reason) {
    throttle.end();
    origin.mailbox().post(() -> ticket.failed(reason));
  }

  private void follow(Outcome.Applied outcome) {
    if (wantsPending) {
      ticket.pending(describe(outcome));
    } else {
      origin.issued(outcome.id());
    }
    finals.await(outcome.id(), status -> finish(outcome, status));
  }

  private void finish(Outcome.Applied outcome, TxStatus status) {
    throttle.end();
    if (status == TxStatus.COMMITTED && !outcome.duplicate()) {
      throttle.committed(beganNanos, System.nanoTime());
    }
    ticket.settled(describe(outcome), Wire.status(status));
  }

  private static WriteReply.Builder describe(Outcome.Applied outcome) {
    return WriteReply.newBuilder()
        .setTxid(Wire.version(outcome.id()))
        .setResult(Wire.bytes(outcome.result().json()))
        .setDeclined(outcome.result() instanceof Result.Declined)
        .setDuplicate(outcome.duplicate());
  }
}
