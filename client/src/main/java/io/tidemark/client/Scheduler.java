package io.tidemark.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Leadership;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Welcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sees each operation through: sends it as soon as a node can take it, sends it again if that node
 * is lost or late, retries it, and ends it at its deadline. Each event changes some state, and
 * {@link #step} then does all that has become possible or due. Belongs to the loop.
 *
 * <p>An ordinary call or reply touches only the links that are in use. All links are {@linkplain
 * #review reviewed} only when one of them has {@linkplain #changed changed}, or at a time that the
 * last review asked for.
 */
final class Scheduler implements Link.Owner {
  /** A search for operations past their deadline visits all, so it is made no more often. */
  private static final long SWEEP_GAP_NANOS = MILLISECONDS.toNanos(50);

  private static final Duration RETRY_AFTER = Duration.ofSeconds(1);

  /**
   * A run that fills a heap may be beyond stopping, and its node needs a while to warn the others.
   * So a call of a procedure that has never answered stays this long with a node that seems lost,
   * and may only be short of processor time. See journal/bugs/resent-call-kills-two-nodes.md.
   */
  private static final long SUSPECT_STAYS_NANOS = SECONDS.toNanos(2);

  /** So does a call that its node has had this long, which may be such a run. */
  private static final long LONG_CALL_NANOS = MILLISECONDS.toNanos(250);

  /** Of many long calls, all but the first few only wait. */
  private static final int MOST_LONG_CALLS = 4;

  private final Allowance allowance;
  private final Alarm alarm;
  private final Lateness lateness = new Lateness();
  private final Nodes nodes;
  private final SecondOpinions secondOpinions;
  private final Standings standings;
  private final Balancer balancer;
  private final Retries retries;
  private final Backlog writes = new Backlog();
  private final Consumer<Operation<?>> enqueue = this::enqueue;
  private final Consumer<Link> suspect = this::suspect;

  /** All but writes. They need no credit, so they never wait behind the writes. */
  private final List<Operation<?>> others = new ArrayList<>();

  /** The links that {@linkplain Link#owesAnswer owe an answer}, which is usually one or none. */
  private final List<Link> inUse = new ArrayList<>();

  /** The procedures that have answered this client, and the empty name of what calls none. */
  private final Set<String> tried = new HashSet<>(Set.of(""));

  private long reviewAtNanos;
  private boolean writesWaited;
  private long submitted;
  private long firstDeadlineNanos = Alarm.NEVER;
  private long nextSweepNanos;
  private boolean closed;
  private volatile int connections;

  Scheduler(Settings settings, Environment environment, Allowance allowance, HeadKeeper keeper) {
    this.allowance = allowance;
    alarm = new Alarm(environment, this::step);
    nodes =
        new Nodes(
            settings,
            (name, url) -> new Link(name, url, environment, alarm, lateness, keeper, this));
    secondOpinions = new SecondOpinions(settings, environment, alarm, nodes, keeper, this);
    standings = new Standings(settings, nodes, secondOpinions, alarm);
    balancer =
        new Balancer(
            nodes, secondOpinions, settings.region(), alarm, lateness, environment.random());
    retries = new Retries(alarm, environment.random());
  }

  Alarm alarm() {
    return alarm;
  }

  /** Any thread may ask. */
  int connections() {
    return connections;
  }

  List<String> nodeNames() {
    return nodes.names();
  }

  FeedSeats feedSeats() {
    return balancer.feedSeats;
  }

  /** Takes a new operation, which the next step sends. */
  void add(Operation<?> operation) {
    operation.number = ++submitted;
    if (alarm.now() >= operation.deadlineNanos) {
      fail(operation, TidemarkException.unavailable("timed out before it could be sent"));
    } else {
      firstDeadlineNanos = Math.min(firstDeadlineNanos, operation.deadlineNanos);
      enqueue(operation);
    }
  }

  @Override
  public void step() {
    if (closed) {
      return;
    }
    balancer.feedSeats.forEachQuiet(suspect);
    for (int i = 0; i < inUse.size(); i++) {
      inUse.get(i).watch();
    }
    if (alarm.isDue(reviewAtNanos)) {
      reviewAtNanos = alarm.nextWantedBy(this::review);
    }
    if (balancer.rebalance()) {
      reviewAtNanos = alarm.nextWantedBy(this::review);
    }
    endHopeless();
    retries.releaseDue(enqueue);
    sendOthers();
    sendWrites();
    if (writesWaited || !writes.isEmpty()) {
      awaitLeader();
    }
    for (int i = inUse.size() - 1; i >= 0; i--) {
      Link link = inUse.get(i);
      link.flush();
      if (!link.owesAnswer()) {
        inUse.remove(i);
      }
    }
    alarm.set();
  }

  @Override
  public void changed() {
    reviewAtNanos = 0;
  }

  /** Dials the links that are down, chooses among the rest, and leaves those that are lost. */
  private void review() {
    nodes.links().forEach(Link::keepConnected);
    secondOpinions.keepConnected();
    balancer.choose();
    int connected = 0;
    for (Link link : nodes.links()) {
      connected += link.isConnected() ? 1 : 0;
      boolean lost = isLost(link);
      link.lostSinceNanos = lost ? Math.min(link.lostSinceNanos, alarm.now()) : Alarm.NEVER;
      if (lost && (!link.left || alarm.isDue(link.leaveAgainAtNanos))) {
        link.leaveAgainAtNanos = Alarm.NEVER;
        leave(link);
      }
      link.left = lost;
    }
    connections = connected;
  }

  private void awaitLeader() {
    writesWaited = !writes.isEmpty();
    for (Link link : nodes.links()) {
      boolean awaited = writesWaited && !balancer.isInTouch(link);
      if (awaited && !link.awaited) {
        changed();
      }
      link.awaited = awaited;
      if (link.awaited) {
        use(link);
      }
    }
  }

  private void use(Link link) {
    if (!inUse.contains(link)) {
      inUse.add(link);
    }
  }

  void close() {
    closed = true;
    alarm.stop();
    nodes.links().forEach(Link::close);
    secondOpinions.close();
    connections = 0;
    for (Operation<?> operation : unfinished(any -> true)) {
      fail(operation, TidemarkException.unavailable("the client is closed"));
    }
  }

  @Override
  public void welcomed(Link link, Welcome welcome) {
    nodes.welcome(link, welcome);
    standings.welcomed(link, welcome);
  }

  @Override
  public boolean believes(Link link, boolean answers) {
    return standings.believes(link, answers);
  }

  /** Without a leader every node has been refusing, so a new one ends all waits. */
  @Override
  public void heard(Leadership leadership) {
    if (nodes.learn(leadership, alarm.now())) {
      for (Link link : nodes.links()) {
        link.shunnedUntilNanos = 0;
        link.refusesWritesUntilNanos = 0;
        link.writesShunnedNanos = 0;
      }
      retries.releaseAll(enqueue);
      lateness.forgetLeast();
      changed();
    }
  }

  /**
   * Nodes that have no leader may be about to elect one, and must know what its log has to hold.
   */
  @Override
  public void lostTouch() {
    for (Link link : nodes.links()) {
      if (link.isUsable() && link.leadership().getLeader().isEmpty()) {
        link.exchange().heads.show();
      }
    }
  }

  /** A region may be lost as a whole, and trying its nodes in turn would outlast the election. */
  @Override
  public void fellSilent(Link silent) {
    for (Link link : nodes.links()) {
      if (link.isUsable() && link.region().equals(silent.region())) {
        suspect(link);
      }
    }
  }

  private void suspect(Link link) {
    link.suspect();
    use(link);
  }

  @Override
  public void punctual() {
    if (balancer.isCatchingUp()) {
      return;
    }
    for (int i = 0; i < inUse.size(); i++) {
      inUse.get(i).startGraceIfOverdue();
    }
  }

  @Override
  public void replied(Link link, Operation<?> operation, int tag, Reply reply) {
    operation.openAttempts--;
    if (link.equals(operation.link) && tag == operation.tag) {
      operation.link = null;
    }
    if (operation.ended) {
      if (reply.hasFailure()) {
        failedTooLate(link, operation, Wire.exception(reply.getFailure()));
      } else {
        operation.succeededTooLate(reply, link);
      }
    } else if (reply.hasFailure()) {
      failed(link, operation, Wire.exception(reply.getFailure()));
    } else {
      complete(link, operation, reply);
    }
  }

  @Override
  public void abandoned(Link link, Operation<?> operation) {
    operation.openAttempts--;
    operation.abandoned();
    if (link.equals(operation.link)) {
      requeue(link, operation);
      operation.link = null;
    } else if (operation.link == null && !operation.waiting && !operation.ended) {
      enqueue(operation); // Its refusal was waiting for this attempt.
    }
  }

  /** Whether what the node holds would be answered sooner by another. */
  private boolean isLost(Link link) {
    return link.isSilent() || balancer.isStranded(link) || link.isOutdone();
  }

  /** The attempts stay open, so a node that was only slow can still be the first to answer. */
  private void leave(Link link) {
    if (!balancer.isStranded(link)) {
      lateness.resent(alarm.now());
    }
    long suspectsLeaveAtNanos = link.lostSinceNanos + SUSPECT_STAYS_NANOS;
    List<Operation<?>> longCalls = longCalls(link);
    link.forEachAttempt(
        operation -> {
          boolean isSuspect =
              !tried.contains(operation.procedure()) || longCalls.contains(operation);
          if (isSuspect && !alarm.isDue(suspectsLeaveAtNanos)) {
            link.leaveAgainAtNanos = suspectsLeaveAtNanos;
          } else {
            requeue(link, operation);
          }
        });
  }

  private List<Operation<?>> longCalls(Link link) {
    long longNanos = Math.max(LONG_CALL_NANOS, lateness.timeoutNanos());
    List<Operation<?>> calls = new ArrayList<>();
    link.forEachAttempt(
        operation -> {
          if (!operation.procedure().isEmpty() && link.heldNanos(operation) >= longNanos) {
            calls.add(operation);
          }
        });
    calls.sort(Comparator.comparingLong(call -> -link.heldNanos(call)));
    return calls.subList(0, Math.min(calls.size(), MOST_LONG_CALLS));
  }

  private void requeue(Link from, Operation<?> operation) {
    if (from.equals(operation.link) && !operation.waiting && !operation.ended) {
      enqueue(operation);
    }
  }

  private void enqueue(Operation<?> operation) {
    operation.waiting = true;
    if (operation.isWrite()) {
      writes.add(operation);
    } else {
      others.add(operation);
    }
  }

  private void sendOthers() {
    if (!others.isEmpty() && connections > 0) {
      others.removeIf(
          operation -> {
            Link link = operation.ended ? null : balancer.pick(operation.route);
            if (link != null) {
              send(operation, link);
            }
            return link != null || operation.ended;
          });
    }
  }

  private void sendWrites() {
    while (!writes.isEmpty()) {
      Link link = balancer.forWrite();
      Operation<?> write = link == null ? null : writes.poll();
      if (link == null || write == null) {
        return;
      }
      // After a long wait, a write sent too late to be answered in time would end as unknown.
      long neededNanos = Math.min(lateness.expectedNanos(), alarm.now() - write.submittedAtNanos);
      if (write.link == null && write.deadlineNanos - alarm.now() < neededNanos) {
        fail(write, timedOut(write));
      } else {
        send(write, link);
      }
    }
  }

  private void send(Operation<?> operation, Link link) {
    operation.waiting = false;
    Link holder = operation.link;
    if (holder == null || (!holder.equals(link) && isLost(holder))) {
      use(link);
      standings.renewIfDue(link);
      link.send(operation);
    } else {
      // The node that has it is the best after all.
      holder.endGrace();
      if (holder.leaveAgainAtNanos == Alarm.NEVER && balancer.isStranded(holder)) {
        holder.leaveAgainAtNanos = alarm.now() + RETRY_AFTER.toNanos();
        changed();
      }
    }
  }

  private <T> void complete(Link link, Operation<T> operation, Reply reply) {
    T result;
    try {
      standings.requireGood(link, operation, reply);
      result = operation.result(reply, link);
    } catch (TidemarkException error) {
      failed(operation.isWrite() ? null : link, operation, error);
      return;
    }
    tried.add(operation.procedure());
    operation.ended = true;
    allowance.release(operation);
    operation.future.complete(result);
  }

  /** Takes the failure of one attempt, and the node that is to blame for it, if one is. */
  private void failed(@Nullable Link link, Operation<?> operation, TidemarkException failure) {
    TidemarkException error = operation.meaning(failure);
    operation.failed(error);
    if (link != null && failure.code() == ErrorCode.UNAVAILABLE) {
      balancer.shun(link, operation);
      changed();
    }
    // Only the node that holds a pin need keep its version, and that node may be back in a moment.
    boolean pinnedElsewhere =
        link != null && error.code() == ErrorCode.TOO_OLD && operation.route.isDetour(link.name());
    boolean mayMend = error.code().retryable() || pinnedElsewhere;
    if (operation.link != null && (mayMend || operation.isWrite())) {
      return; // A later attempt is open, and will decide.
    }
    if (!mayMend && !operation.awaitsEarlierAttempts(error)) {
      fail(operation, error);
    } else if (mayMend && !operation.waiting) {
      operation.waiting = true;
      retries.add(operation, error);
    }
  }

  /** A node that gives up on a write which another has committed is to blame for that. */
  private void failedTooLate(Link link, Operation<?> operation, TidemarkException failure) {
    operation.failedTooLate(failure);
    if (operation.isWrite()
        && failure.code().retryable()
        && !operation.future.isCompletedExceptionally()) {
      balancer.shun(link, operation);
      changed();
    }
  }

  private void fail(Operation<?> operation, TidemarkException error) {
    if (!operation.ended) {
      operation.ended = true;
      allowance.release(operation);
      if (operation.future.deliver(operation.verdict(error))) {
        operation.failureDelivered();
      }
    }
  }

  private void refuse(Operation<?> operation, TidemarkException error) {
    if (!operation.outlastsRefusal()) {
      fail(operation, error);
    } else if (!operation.future.isDone()) {
      operation.future.completeExceptionally(operation.verdict(error));
    }
  }

  /** Ends the operations that are past their deadline, or all if no node accepts this client. */
  private void endHopeless() {
    TidemarkException refusal = connections == 0 ? nodes.refusal() : null;
    if (refusal != null) {
      String message = "no node accepts this connection: " + refusal.getMessage();
      unfinished(any -> true).forEach(each -> refuse(each, TidemarkException.forbidden(message)));
    } else if (alarm.isDue(Math.max(firstDeadlineNanos, nextSweepNanos))) {
      firstDeadlineNanos = Alarm.NEVER;
      nextSweepNanos = alarm.now() + SWEEP_GAP_NANOS;
      unfinished(this::isPastDeadline).forEach(late -> fail(late, timedOut(late)));
      alarm.isDue(Math.max(firstDeadlineNanos, nextSweepNanos));
    } else {
      return;
    }
    writes.removeEnded();
    others.removeIf(operation -> operation.ended);
  }

  /** If it is not, the next sweep will come in time for it. */
  private boolean isPastDeadline(Operation<?> operation) {
    if (operation.deadlineNanos <= alarm.now()) {
      return true;
    }
    firstDeadlineNanos = Math.min(firstDeadlineNanos, operation.deadlineNanos);
    return false;
  }

  private TidemarkException timedOut(Operation<?> operation) {
    TidemarkException last = operation.lastError;
    if (last != null) {
      return new TidemarkException(
          last.code(),
          "timed out: " + last.getMessage(),
          last.retryAfter(),
          last.version().orElse(null));
    }
    return operation.isWrite() && operation.openAttempts == 0 && balancer.hasWriter()
        ? TidemarkException.overloaded("timed out in this client's backlog", RETRY_AFTER)
        : TidemarkException.unavailable("timed out: " + nodes.trouble(operation.route));
  }

  /** One with several open attempts may be listed more than once. */
  private List<Operation<?>> unfinished(Predicate<Operation<?>> matches) {
    List<Operation<?>> found = new ArrayList<>();
    Consumer<Operation<?>> visit =
        operation -> {
          if (!operation.ended && matches.test(operation)) {
            found.add(operation);
          }
        };
    nodes.links().forEach(link -> link.forEachAttempt(visit));
    retries.forEach(visit);
    others.forEach(visit);
    writes.forEach(visit);
    return found;
  }
}
