package io.tidemark.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.grpc.Channel;
import io.tidemark.api.Bytes;
import io.tidemark.api.TidemarkException;
import io.tidemark.client.grpc.DirectChannel;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ClientMessage;
import io.tidemark.wire.v1.Leadership;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.ServerMessage;
import io.tidemark.wire.v1.TxReply;
import io.tidemark.wire.v1.Welcome;
import java.net.URI;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The way to one node. It keeps a session open, and notices silence: a node that owes an answer and
 * sends no byte is pinged, and is <em>silent</em> if it still sends none. An idle link sends
 * nothing.
 */
final class Link implements Environment.Listener {
  /** What a node reports while writes stand in its queue. */
  private static final int FULL_LOAD = 100;

  /** A node that has answered a ping, and nothing else, is left alone for this long. */
  private static final long PING_GAP_NANOS = MILLISECONDS.toNanos(100);

  /** The first pings measure the distance, and one sample may be far off. */
  private static final int FIRST_PINGS = 3;

  /** TCP backs off on a dead path, so after this long a new connection is the quicker way. */
  private static final long REDIAL_AFTER_NANOS = SECONDS.toNanos(10);

  private static final long MIN_RETRY_NANOS = MILLISECONDS.toNanos(50);

  /** Nodes that start cold wait 2 s for their clients' heads before they elect a leader. */
  private static final long MAX_RETRY_NANOS = SECONDS.toNanos(1);

  /** What a link reports. */
  interface Owner {
    /** Throws {@link TidemarkException} to refuse the node. */
    void welcomed(Link link, Welcome welcome);

    void heard(Leadership leadership);

    /** Whether the node's word counts, in a message that does or does not answer a request. */
    default boolean believes(Link link, boolean answers) {
      return false;
    }

    void replied(Link link, Operation<?> operation, int tag, Reply reply);

    /** A write has succeeded in the usual time, so the cluster as a whole is not slow. */
    void punctual();

    /** The session has ended, with this attempt unanswered. */
    void abandoned(Link link, Operation<?> operation);

    /** The session has ended or gone silent, and its node may have led. */
    default void lostTouch() {}

    /** The node has answered no ping. */
    default void fellSilent(Link link) {}

    /** The link's state, distance, lateness or leader has changed, and with it its worth. */
    void changed();

    /** An event has been handled, and there may be more to do. */
    void step();
  }

  private enum State {
    DOWN,
    CONNECTING,
    OPEN,
    SILENT
  }

  /** The address that the client was given, if any. */
  final @Nullable URI givenUrl;

  /** The address that the cluster has for this node. The two are dialled in turn. */
  @Nullable URI advertisedUrl;

  /** Other nodes are preferred until then, because this one could not answer. */
  long shunnedUntilNanos;

  /** The same for writes, because it could not take one. */
  long refusesWritesUntilNanos;

  /** How long that lasted the last time. Zero once a write has succeeded here since. */
  long writesShunnedNanos;

  /** Whether all that it holds has been queued to go elsewhere too. */
  boolean left;

  /** When to do that again, as something stayed. */
  long leaveAgainAtNanos = Alarm.NEVER;

  /** Since when, without a break, another node would have answered sooner. */
  long lostSinceNanos = Alarm.NEVER;

  /**
   * Whether writes wait to hear of a leader from this node. It then counts as owing an answer, as a
   * connection that died with its machine's power looks just like one that has no news.
   */
  boolean awaited;

  /** The last head that the node has offered as proof of its standing, until that is checked. */
  Bytes agreedHead = Bytes.EMPTY;

  private final Environment environment;
  private final Alarm alarm;
  private final Lateness lateness;
  private final Owner owner;
  private final HeadKeeper keeper;

  private State state = State.DOWN;
  private @Nullable Exchange exchange;
  private @Nullable TidemarkException error;
  private String name;
  private String region = "";
  private String lastSerial = "";
  private long incarnation;
  private Leadership leadership = Leadership.getDefaultInstance();
  private long leadershipAtNanos;
  private long leaderlessSinceNanos = Alarm.NEVER;
  private int failedDials;
  private long dialAtNanos;
  private long quietSinceNanos;
  private long heardAtNanos;
  private long leaderChangedAtNanos;

  /** Of the requests since it last owed no answer. */
  private int largestRequestBytes;

  private long pingedAtNanos = Alarm.NEVER;
  private long nextPingNanos;
  private boolean overdue;
  private boolean isUsedUp;

  /** The end of its grace, once another node has answered in time while it was overdue. */
  private long outdoneAtNanos = Alarm.NEVER;

  private int pongs;
  private long roundTripNanos;
  private long lastTripNanos;
  private long answeredPingNanos = -1;

  Link(
      String name,
      @Nullable URI givenUrl,
      Environment environment,
      Alarm alarm,
      Lateness lateness,
      HeadKeeper keeper,
      Owner owner) {
    this.name = name;
    this.givenUrl = givenUrl;
    this.environment = environment;
    this.alarm = alarm;
    this.lateness = lateness;
    this.owner = owner;
    this.keeper = keeper;
  }

  /** Empty for a seed that has never answered. */
  String name() {
    return name;
  }

  String region() {
    return region;
  }

  /** That of the node's certificate. The link must have been greeted. */
  String serial() {
    return exchange().connection.serial();
  }

  /** That of the last node whose greeting was accepted, even if it has gone. Empty before. */
  String lastSerial() {
    return lastSerial;
  }

  void forgetLastNode() {
    lastSerial = "";
  }

  long incarnation() {
    return incarnation;
  }

  boolean isUsable() {
    return state == State.OPEN;
  }

  boolean isSilent() {
    return state == State.SILENT;
  }

  boolean isConnected() {
    return state == State.OPEN || state == State.SILENT;
  }

  /** Whether its first dial has neither succeeded nor failed yet. */
  boolean isUntried() {
    return !isConnected() && error == null;
  }

  /** What the node last said of the leader, and of its own load. */
  Leadership leadership() {
    return leadership;
  }

  long leadershipAtNanos() {
    return leadershipAtNanos;
  }

  /** {@link Alarm#NEVER} while the node names a leader. */
  long leaderlessSinceNanos() {
    return leaderlessSinceNanos;
  }

  /** When a byte last came, or else when an answer was first expected since. */
  long quietSinceNanos() {
    return quietSinceNanos;
  }

  /** The shortest seen; zero until the first pong. */
  long roundTripNanos() {
    return roundTripNanos;
  }

  /** That of the last ping, with whatever queues it met. */
  long lastTripNanos() {
    return lastTripNanos;
  }

  boolean hasAnsweredPingSince(long sentAtNanos) {
    return answeredPingNanos >= sentAtNanos;
  }

  /** Whether it last said that writes stand in its own queue. */
  boolean isFull() {
    return leadership.getLoad() >= FULL_LOAD;
  }

  /** Why the last session ended, until a new one opens. */
  @Nullable TidemarkException error() {
    return error;
  }

  /** Whether its answers to writes were overdue at the last {@link #watch}. */
  boolean isOverdue() {
    return overdue;
  }

  /** For how long the node is known to have had this attempt, with no election to explain that. */
  long heldNanos(Operation<?> operation) {
    if (!equals(operation.link) || operation.tag == Outstanding.PUSHED) {
      return 0;
    }
    long sentAtNanos = exchange().outstanding.sentAtNanos(operation.tag);
    return sentAtNanos < leaderChangedAtNanos || leadership.getLeader().isEmpty()
        ? 0
        : Math.max(0, heardAtNanos - sentAtNanos);
  }

  boolean owesAnswer() {
    return exchange != null
        && (awaited || pingedAtNanos != Alarm.NEVER || !exchange.outstanding.isEmpty());
  }

  /** Another node has answered in time, so this one has no excuse for being late. */
  void startGraceIfOverdue() {
    if (outdoneAtNanos == Alarm.NEVER && overdueAtNanos() <= alarm.now()) {
      outdoneAtNanos = alarm.now() + lateness.graceNanos(roundTripNanos, alarm.now());
      owner.changed();
    }
  }

  void endGrace() {
    if (outdoneAtNanos != Alarm.NEVER) {
      outdoneAtNanos = Alarm.NEVER;
      owner.changed();
    }
  }

  /** Whether its grace has run out. */
  boolean isOutdone() {
    return alarm.isDue(outdoneAtNanos);
  }

  private long overdueAtNanos() {
    return exchange == null ? Alarm.NEVER : exchange.overdueAtNanos(lateness);
  }

  /** The session's requests. The link must be connected. */
  Exchange exchange() {
    return requireNonNull(exchange);
  }

  /** For streaming calls beside the session. The link must be connected. */
  Channel channel() {
    Channel channel = exchange().connection.channel();
    if (channel instanceof DirectChannel direct && direct.takesNoMoreCalls()) {
      isUsedUp = true;
      owner.changed();
      throw TidemarkException.unavailable("the connection to " + name + " takes no more calls");
    }
    return channel;
  }

  /** Begins an attempt, which leaves by the next {@link #flush}. */
  void send(Operation<?> operation) {
    if (operation.showsHeadsFirst()) {
      exchange().heads.show();
    }
    if (!operation.isWrite()) {
      environment.readSent();
    }
    expect(operation);
    operation.tag = exchange().add(operation, alarm.now());
    operation.openAttempts++;
  }

  /** Waits for the status that this session will push. */
  void expectFinal(Watch watch) {
    expect(watch);
    watch.tag = Outstanding.PUSHED;
    watch.openAttempts++;
    exchange().outstanding.addWatch(watch);
  }

  private void expect(Operation<?> operation) {
    if (exchange().outstanding.isEmpty()) {
      quietSinceNanos = alarm.now();
      largestRequestBytes = 0;
    }
    largestRequestBytes = Math.max(largestRequestBytes, operation.bytes);
    operation.link = this;
    if (left) {
      left = false;
      owner.changed();
    }
  }

  void forEachAttempt(Consumer<Operation<?>> action) {
    if (exchange != null) {
      exchange.outstanding.forEach(action);
    }
  }

  /** Dials, or gives up on a connection, if it is time to. */
  void keepConnected() {
    switch (state) {
      case DOWN -> {
        if (alarm.isDue(dialAtNanos)) {
          dial();
          keepConnected();
        }
      }
      case CONNECTING, SILENT -> {
        if (alarm.isDue(quietSinceNanos + REDIAL_AFTER_NANOS)) {
          drop(TidemarkException.unavailable("no answer for 10 s"));
          keepConnected();
        }
      }
      case OPEN -> {
        // The address may be a balancer's, which now leads to a node that is better off.
        if (isUsedUp || isAwaitedInVain()) {
          drop(TidemarkException.unavailable(isUsedUp ? "the connection is closing" : "no leader"));
          keepConnected();
        }
      }
    }
  }

  private boolean isAwaitedInVain() {
    return awaited
        && leaderlessSinceNanos != Alarm.NEVER
        && alarm.isDue(Math.max(leaderlessSinceNanos, dialAtNanos) + REDIAL_AFTER_NANOS);
  }

  /** Notices silence and lateness. Call it at each step while the link {@link #owesAnswer}. */
  void watch() {
    if (state == State.OPEN && owesAnswer()) {
      watchForSilence();
    }
    if (overdue != alarm.isDue(overdueAtNanos())) {
      overdue = !overdue;
      owner.changed();
    }
  }

  /** Sends what has been added, and sees to it that its answer is not waited for without end. */
  void flush() {
    if (state == State.OPEN) {
      exchange().flush();
    }
    watch();
  }

  private void dial() {
    boolean given = advertisedUrl == null || (givenUrl != null && failedDials % 2 == 0);
    state = State.CONNECTING;
    isUsedUp = false;
    quietSinceNanos = alarm.now();
    exchange =
        new Exchange(
            environment.connect(requireNonNull(given ? givenUrl : advertisedUrl), this), keeper);
  }

  private void watchForSilence() {
    if (pingedAtNanos == Alarm.NEVER) {
      long quietNanos = lateness.quietNanos(largestRequestBytes);
      if (!alarm.isDue(Math.max(nextPingNanos, quietSinceNanos + quietNanos))) {
        return;
      }
      pingedAtNanos = alarm.now();
      ping();
    }
    if (alarm.isDue(pingedAtNanos + lateness.pingGraceNanos(roundTripNanos, alarm.now()))) {
      state = State.SILENT;
      owner.changed();
      owner.lostTouch();
      owner.fellSilent(this);
      keepConnected();
    }
  }

  /** Has the node show that it lives, without waiting for an answer to be overdue. */
  void suspect() {
    if (state == State.OPEN && pingedAtNanos == Alarm.NEVER) {
      quietSinceNanos = alarm.now();
      pingedAtNanos = alarm.now();
      ping();
      watchForSilence();
    }
  }

  /** The pong brings the {@link #leadership}. Its number is the time, and is never zero. */
  void ping() {
    ping(ClientMessage.newBuilder());
  }

  /** The pong also brings the {@link #agreedHead}, if the node has one. */
  void askForAgreedHead() {
    ping(ClientMessage.newBuilder().setWantsAgreedHead(true));
  }

  private void ping(ClientMessage.Builder message) {
    exchange().connection.send(message.setPing(alarm.now() + 1).build());
  }

  @Override
  public void receiving() {
    quietSinceNanos = alarm.readClock();
    pingedAtNanos = Alarm.NEVER;
  }

  @Override
  public void received(ServerMessage message) {
    alarm.advance();
    heardAtNanos = alarm.now();
    quietSinceNanos = alarm.now();
    pingedAtNanos = Alarm.NEVER;
    if (state != State.OPEN || message.hasWelcome() || message.getPong() != 0) {
      owner.changed();
    }
    if ((!message.hasWelcome() || welcome(message.getWelcome())) && takeHeads(message)) {
      state = State.OPEN;
      exchange().grant(message.getWriteCredit());
      if (message.getPong() != 0) {
        pong(message.getPong() - 1);
        agreedHead =
            message.getAgreedHead().isEmpty() ? agreedHead : Wire.bytes(message.getAgreedHead());
      }
      deliver(message);
      if (message.hasLeadership()) {
        follow(message.getLeadership());
      }
    }
    owner.step();
  }

  @Override
  public void ready() {
    alarm.advance();
    owner.step();
  }

  @Override
  public void closed(TidemarkException why) {
    alarm.advance();
    drop(why);
    owner.step();
  }

  private boolean welcome(Welcome welcome) {
    String before = name;
    name = welcome.getNode();
    try {
      owner.welcomed(this, welcome);
    } catch (TidemarkException refusal) {
      name = before;
      drop(refusal);
      return false;
    }
    exchange().heads.show();
    region = welcome.getRegion();
    lastSerial = serial();
    incarnation = welcome.getIncarnation();
    error = null;
    if (state == State.CONNECTING) {
      failedDials %= 2; // The address that worked is the first to be tried again.
      pongs = 0;
      ping();
    }
    return true;
  }

  private boolean takeHeads(ServerMessage message) {
    try {
      exchange().heads.receive(message, () -> owner.believes(this, message.getRepliesCount() > 0));
      return true;
    } catch (TidemarkException refusal) {
      drop(refusal);
      return false;
    }
  }

  private void pong(long pingNanos) {
    long sampleNanos = Math.max(1, alarm.now() - pingNanos);
    lastTripNanos = sampleNanos;
    answeredPingNanos = pingNanos;
    roundTripNanos = pongs == 0 ? sampleNanos : Math.min(roundTripNanos, sampleNanos);
    if (pongs < FIRST_PINGS && ++pongs < FIRST_PINGS) {
      ping();
    }
    nextPingNanos = alarm.now() + PING_GAP_NANOS;
  }

  private void follow(Leadership news) {
    if (news.getTerm() != leadership.getTerm()
        || !news.getLeader().equals(leadership.getLeader())) {
      leaderChangedAtNanos = alarm.now();
      exchange().heads.show();
      owner.changed();
      if (!leadership.getLeader().isEmpty()) {
        lateness.leaderChanged(alarm.now());
      }
    }
    if (news.getLagMicros() != leadership.getLagMicros()) {
      owner.changed();
    }
    leadership = news;
    if (isFull()) {
      exchange().narrowDetour();
    }
    leadershipAtNanos = alarm.now();
    leaderlessSinceNanos =
        news.getLeader().isEmpty() ? Math.min(leaderlessSinceNanos, alarm.now()) : Alarm.NEVER;
    owner.heard(news);
  }

  private void deliver(ServerMessage message) {
    Outstanding outstanding = exchange().outstanding;
    for (int i = 0; i < message.getRepliesCount(); i++) {
      Reply reply = message.getReplies(i);
      Operation<?> operation = outstanding.remove(reply.getTag());
      if (operation != null) {
        int tag = (int) reply.getTag();
        nextPingNanos = 0;
        if (operation.isWrite()) {
          timeWrite(outstanding.sentAtNanos(tag), !reply.hasFailure());
        }
        owner.replied(this, operation, tag, keeper.vet(reply));
      }
    }
    for (TxReply status : message.getFinalsList()) {
      for (Watch watch : outstanding.removeWatches(Wire.txId(status.getTxid()))) {
        Reply reply = keeper.vet(Reply.newBuilder().setTx(status).build());
        owner.replied(this, watch, Outstanding.PUSHED, reply);
      }
    }
  }

  private void timeWrite(long sentAtNanos, boolean succeeded) {
    endGrace();
    writesShunnedNanos = succeeded ? 0 : writesShunnedNanos;
    environment.writeAnswered(alarm.now() - sentAtNanos);
    if (exchange().writeAnswered(sentAtNanos, alarm.now()) && succeeded) {
      if (alarm.now() - sentAtNanos <= lateness.timeoutNanos()) {
        owner.punctual();
      }
      lateness.answered(sentAtNanos, alarm.now());
    }
  }

  /** Ends the session, and dials again after a wait that doubles. */
  void drop(TidemarkException why) {
    long waitNanos = Math.min(MIN_RETRY_NANOS << Math.min(failedDials, 8), MAX_RETRY_NANOS);
    failedDials += state == State.CONNECTING ? 1 : 0;
    dialAtNanos = alarm.now() + environment.random().nextLong(waitNanos / 2, waitNanos);
    error = why;
    boolean wasOpen = isUsable();
    close();
    if (wasOpen) {
      owner.lostTouch();
    }
  }

  void close() {
    Exchange ended = exchange;
    state = State.DOWN;
    exchange = null;
    pingedAtNanos = Alarm.NEVER;
    outdoneAtNanos = Alarm.NEVER;
    overdue = false;
    writesShunnedNanos = 0;
    refusesWritesUntilNanos = Math.min(refusesWritesUntilNanos, alarm.now() + MAX_RETRY_NANOS);
    owner.changed();
    if (ended != null) {
      ended.connection.close();
      ended.outstanding.forEach(operation -> owner.abandoned(this, operation));
    }
  }
}
