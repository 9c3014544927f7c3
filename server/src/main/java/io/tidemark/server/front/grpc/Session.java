package io.tidemark.server.front.grpc;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.netty.channel.Channel;
import io.tidemark.api.Bytes;
import io.tidemark.api.Limits;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.replica.flow.Gate;
import io.tidemark.server.front.heads.SessionHeads;
import io.tidemark.server.front.operation.Operations;
import io.tidemark.server.front.request.CallContext;
import io.tidemark.server.front.request.HeldReply;
import io.tidemark.server.front.request.ReplyChannel;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ClientMessage;
import io.tidemark.wire.v1.Leadership;
import io.tidemark.wire.v1.ReadOptions;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.ServerMessage;
import io.tidemark.wire.v1.Status;
import io.tidemark.wire.v1.TxReply;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One session stream. It has one message in flight each way: replies that arrive meanwhile share
 * the next. It stops reading only while its client does, and never because writes are waiting.
 */
final class Session extends ReplyChannel implements SessionStream.Listener {
  /** With this much unsent, no more requests are read. */
  private static final long PAUSE_BYTES = 1 << 20;

  /** With this much unsent, reads already received are refused rather than run. */
  private static final long REFUSE_BYTES = 16 << 20;

  private final CallContext callContext;
  private final SessionStream stream;
  private final Operations operations;
  private final Sessions sessions;
  private final Outbox outbox = new Outbox();
  private final SessionCredit credit;
  private final SessionHeads heads;
  private final Runnable flush = this::flush;

  /** The Pending replies to a caller with a token, until their writes are final. */
  private final ListMultimap<TxId, HeldReply> held = ArrayListMultimap.create();

  /** That of the reply which comes next. */
  private @Nullable HeldReply holdsNext;

  private long sendingBytes;

  private volatile boolean backedUp;
  private boolean flushScheduled;
  private boolean welcomeDue = true;
  private boolean leadershipDue = true;
  private long pong;
  private Leadership told = Leadership.getDefaultInstance();

  private boolean paused;
  private long pausedNanos;
  private boolean resting;
  private long restNanos;

  /** The requests without a reply, and the Pending writes without a final status. */
  private long unanswered;

  private boolean clientDone;
  private volatile boolean closed;

  Session(
      CallContext callContext,
      ServerCallStreamObserver<ServerMessage> call,
      Operations operations,
      Sessions sessions) {
    super(callContext.caller(), callContext.mailbox());
    this.callContext = callContext;
    this.stream = new SessionStream(call, this);
    this.operations = operations;
    this.sessions = sessions;
    credit = new SessionCredit(caller().account(), sessions.gates());
    heads = new SessionHeads(operations.heads(), this, operations::handle, this::flushSoon);
  }

  /** Returns what Armeria is to give the client's messages to. */
  StreamObserver<byte[]> start(Channel connection) {
    stream.start(connection);
    callContext.whileReceiving(this::announceLeadership, this::end);
    flushSoon();
    return stream;
  }

  @Override
  public boolean wantsMessages() {
    return !resting && !closed && outbox.bytes() < PAUSE_BYTES;
  }

  @Override
  public void onUnparsed(byte[] message) {
    Screened screened;
    try {
      screened = Screened.read(message, caller().account());
    } catch (TidemarkException e) {
      end(e);
      return;
    }
    take(screened.message(), screened.refused());
  }

  @Override
  public void onMessage(ClientMessage message) {
    take(message, List.of());
  }

  private void take(ClientMessage message, List<Screened.Refused> refused) {
    callContext.releaseInput();
    if (closed || !accept(message)) {
      return;
    }
    if (message.getPing() != 0) {
      pong = message.getPing();
      if (message.getWantsAgreedHead()) {
        heads.oweAgreedHead();
      }
      announceLeadership();
    }
    boolean wasIdle = !flushScheduled;
    unanswered += message.getRequestsCount() + refused.size();
    for (Screened.Refused request : refused) {
      credit.received(request.credit());
      operations.refuse(this, request.tag(), request.reason());
    }
    for (int i = 0; i < message.getRequestsCount(); i++) {
      Request request = message.getRequests(i);
      if (request.hasWrite()) {
        credit.received(Wire.writeCost(request));
      }
      heads.handle(callContext.withSafeWait(request));
    }
    if (credit.isDue()) {
      flushSoon();
    }
    if (restNanos > 0) {
      resting = true;
      sessions.gates().addWait(Gate.PACING, restNanos);
      var _ = mailbox().postLater(this::endRest, restNanos);
    }
    if (wasIdle && !closed && !outbox.isEmpty() && !mailbox().holdsReplies()) {
      send(); // A read that was answered on the spot need not wait for the other connections.
    }
  }

  @Override
  public void onInputEnded() {
    clientDone = true;
    flushSoon();
  }

  @Override
  public void onCancelled() {
    close();
  }

  @Override
  public void reply(Reply reply) {
    if (reply.getWrite().getStatus() == Status.STATUS_PENDING) {
      unanswered++;
    }
    HeldReply holder = holdsNext;
    holdsNext = null;
    if (holder == null) {
      enqueue(reply);
    } else {
      holder.sendOnceSaved(reply);
    }
  }

  private void enqueue(Reply reply) {
    unanswered--;
    callContext.replied(reply);
    if (!closed) {
      outbox.add(reply);
      countUnsent();
      flushSoon();
    }
  }

  @Override
  public void settled(TxReply status) {
    unanswered--;
    if (!held.isEmpty()) {
      held.removeAll(Wire.txId(status.getTxid())).forEach(reply -> reply.settled(status));
    }
    if (!closed) {
      outbox.add(status);
      flushSoon();
    }
  }

  /** The client then asks for the status of each Pending write, and is told why there is none. */
  @Override
  public void cannotSettle(TidemarkException reason) {
    end(reason);
  }

  @Override
  public void answeredPending(TxId id) {
    if (!callContext.hasToken()) {
      callContext.answeredPending(id);
    } else if (!closed) {
      holdsNext = new HeldReply(callContext, id, this::enqueue);
      held.put(id, holdsNext);
    }
  }

  @Override
  public void requireOwnWrites(TxId version, ReadOptions options) {
    callContext.requireOwnWrites(version, options);
  }

  @Override
  public void slowDown(long nanos) {
    restNanos = Math.max(restNanos, nanos);
  }

  @Override
  public void writeStarted() {
    if (credit.isWanted()) {
      mailbox().post(this::flushSoon);
    }
  }

  @Override
  public boolean isGone() {
    return closed;
  }

  @Override
  public boolean isBackedUp() {
    return backedUp || fillsItsShare();
  }

  @Override
  public void countPosted(long bytes) {
    callContext.countPosted(bytes);
  }

  @Override
  public boolean fillsItsShare() {
    return callContext.fillsItsShare();
  }

  /** Any thread may call this. */
  void endIfShutOut() {
    try {
      operations.check(caller());
    } catch (TidemarkException e) {
      mailbox().post(() -> end(e));
    }
  }

  void welcomeAgain() {
    welcomeDue = true;
    announceLeadership();
  }

  void announceLeadership() {
    leadershipDue = true;
    flushSoon();
  }

  /** Ends the session unless its caller and this message as a whole are in order. */
  private boolean accept(ClientMessage message) {
    try {
      operations.check(caller());
      Limits.require(
          "the number of requests in a message", message.getRequestsCount(), Wire.MESSAGE_REQUESTS);
      String cluster = message.getClusterId();
      if (!cluster.isEmpty() && !cluster.equals(sessions.cluster())) {
        throw TidemarkException.forbidden(
            "this is cluster " + sessions.cluster() + ", not " + Bytes.utf8(cluster));
      }
      if (message.hasNoticed()) {
        callContext.acknowledge(Wire.txId(message.getNoticed()));
      }
      if (message.hasHeads()) {
        heads.show(message.getHeads().getNumber(), message.getHeads().getHeadsList());
      }
      return true;
    } catch (TidemarkException e) {
      end(e);
      return false;
    }
  }

  private void end(TidemarkException reason) {
    if (!closed) {
      close();
      stream.fail(reason);
    }
  }

  private void endRest() {
    resting = false;
    restNanos = 0;
    stream.readMore();
  }

  @Override
  public void onSent() {
    callContext.handedOver(sendingBytes);
    leadershipDue |= sendingBytes >= CallContext.UNIT_BYTES && outbox.isEmpty();
    sendingBytes = 0;

    countUnsent();
    if (hasOutput() || clientDone) {
      flushSoon();
    }
  }

  private boolean hasOutput() {
    return !outbox.isEmpty() || leadershipDue || credit.isDue() || heads.hasAnswer();
  }

  private void flushSoon() {
    if (!flushScheduled) {
      flushScheduled = true;
      mailbox().flushSoon(flush);
    }
  }

  private void flush() {
    flushScheduled = false;
    if (closed) {
      return;
    }
    send();
    if (clientDone && unanswered == 0 && !hasOutput()) {
      close();
      stream.complete();
    }
    stream.readMore();
  }

  private void send() {
    if (hasOutput() && stream.isReady()) {
      ServerMessage message = nextMessage();
      sendingBytes = message.getSerializedSize();
      stream.send(message);
    }
  }

  private ServerMessage nextMessage() {
    ServerMessage.Builder message = ServerMessage.newBuilder();
    if (welcomeDue) {
      message.setWelcome(sessions.welcome(caller().principal()));
    }
    // A new load is not worth a message of its own, which would go to every session at once.
    if (leadershipDue || !sessions.isAsBusyAs(told)) {
      sessions.describeLeadership(message.setPong(pong));
      told = message.getLeadership();
    }
    welcomeDue = false;
    leadershipDue = false;
    pong = 0;
    outbox.moveTo(message.setWriteCredit(credit.grant()));
    heads.addTo(message);
    return message.build();
  }

  private void countUnsent() {
    long unsent = sendingBytes + outbox.bytes();
    callContext.holdOutput(unsent);
    if (backedUp != (closed || unsent > REFUSE_BYTES)) {
      backedUp = !backedUp;
    }
    if (paused || outbox.bytes() >= PAUSE_BYTES) {
      countPause();
    }
  }

  private void countPause() {
    long nowNanos = System.nanoTime();
    sessions.gates().addWait(Gate.UNTAKEN_REPLIES, paused ? nowNanos - pausedNanos : 0);
    pausedNanos = nowNanos;
    paused = outbox.bytes() >= PAUSE_BYTES;
  }

  private void close() {
    closed = true;
    held.values().forEach(HeldReply::abandon);
    held.clear();
    outbox.clear();
    countUnsent();
    sessions.remove(this);
  }
}
