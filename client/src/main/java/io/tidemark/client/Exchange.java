package io.tidemark.client;

import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ClientMessage;
import io.tidemark.wire.v1.Request;
import java.util.ArrayDeque;

/**
 * The requests of one session. It packs them into messages, spends the node's credit on the writes,
 * and knows how long the node has been keeping those.
 */
final class Exchange {
  /** Small enough that a node works on one message while the next is on its way. */
  private static final int MESSAGE_BYTES = 256 << 10;

  private static final int MESSAGE_REQUESTS = Math.min(1024, Wire.MESSAGE_REQUESTS);

  /** A write that is this much slower than the quickest has queued. It is about a detour's cost. */
  private static final long QUEUE_NANOS = 50_000_000;

  /** So many may be that late. Clients with a backlog then get equal rates, as in FAST TCP. */
  private static final int QUEUED_WRITES = 128;

  /** An answer that is older than this says nothing of the node any more. */
  private static final long FRESH_NANOS = 1_000_000_000;

  private static final int LEAST_DETOUR_WRITES = 8;

  /** How much each answer widens a detour. So it grows by half in each round trip. */
  private static final double DETOUR_GROWTH = 0.5;

  final Environment.Connection connection;
  final HeadExchange heads;
  final Outstanding outstanding = new Outstanding();

  /** When writes were sent, for those later than any that has been answered. */
  private final ArrayDeque<Long> writesSentAtNanos = new ArrayDeque<>();

  private ClientMessage.Builder message = ClientMessage.newBuilder();
  private int messageBytes;
  private long credit;
  private long spent;
  private double detourWrites = LEAST_DETOUR_WRITES;
  private long writeAnsweredAtNanos;
  private long lastWaitNanos;
  private long waitBeforeLastNanos;

  Exchange(Environment.Connection connection, HeadKeeper keeper) {
    this.connection = connection;
    heads = new HeadExchange(keeper, connection);
  }

  void grant(long cumulativeBytes) {
    credit = Math.max(credit, cumulativeBytes);
  }

  /** A node that has granted nothing sets no limit, and one write may always be under way. */
  boolean hasCredit() {
    return spent < credit || credit == 0 || outstanding.writes() == 0;
  }

  /**
   * Whether many of this session's writes stand in a queue. A few may be late for the sake of other
   * clients, and holding the next ones back would only add to that. Now and then it says no all the
   * same, so that one write can show that an earlier one is only slow.
   */
  boolean hasQueue(Lateness lateness, Alarm alarm) {
    if (writesSentAtNanos.isEmpty()) {
      return false;
    }
    long ageNanos = alarm.now() - writesSentAtNanos.getFirst();
    long lateNanos = ageNanos - lateness.leastNanos() - QUEUE_NANOS;
    return outstanding.writes() * lateNanos > QUEUED_WRITES * ageNanos
        && !alarm.isDue(writesSentAtNanos.getLast() + QUEUE_NANOS);
  }

  /**
   * Whether a client that is not at home here may add a write. It starts with few and backs off
   * when the node is full, or one region's backlog would crowd out the clients of the others.
   */
  boolean hasRoomForDetour() {
    return outstanding.writes() < detourWrites;
  }

  void narrowDetour() {
    detourWrites = LEAST_DETOUR_WRITES;
  }

  boolean isReady() {
    return message.getRequestsCount() > 0 || connection.isReady();
  }

  /** Adds an attempt to the next message, and returns its tag. */
  int add(Operation<?> operation, long nowNanos) {
    int tag = outstanding.add(operation, nowNanos);
    Request request = operation.request().setTag(tag).build();
    if (operation.isWrite()) {
      spent += Wire.writeCost(request);
      if (writesSentAtNanos.isEmpty() || writesSentAtNanos.getLast() != nowNanos) {
        writesSentAtNanos.addLast(nowNanos);
      }
    }
    message.addRequests(request);
    messageBytes += operation.bytes;
    if (messageBytes >= MESSAGE_BYTES || message.getRequestsCount() == MESSAGE_REQUESTS) {
      flush();
    }
    return tag;
  }

  void flush() {
    if (message.getRequestsCount() > 0) {
      connection.send(message.build());
      message = ClientMessage.newBuilder();
      messageBytes = 0;
    }
  }

  /** Takes note of a write's answer, and says whether no later write's had come before it. */
  boolean writeAnswered(long sentAtNanos, long nowNanos) {
    writeAnsweredAtNanos = nowNanos;
    detourWrites += 2 * outstanding.writes() >= detourWrites ? DETOUR_GROWTH : 0;
    int before = writesSentAtNanos.size();
    while (!writesSentAtNanos.isEmpty() && writesSentAtNanos.getFirst() <= sentAtNanos) {
      writesSentAtNanos.removeFirst();
    }
    if (writesSentAtNanos.size() == before) {
      return false;
    }
    waitBeforeLastNanos = lastWaitNanos;
    lastWaitNanos = nowNanos - sentAtNanos;
    return true;
  }

  /** What both of the last two writes took at least, as one may be slow by itself. Else zero. */
  long standingWaitNanos(long nowNanos) {
    return isFresh(nowNanos) ? Math.min(lastWaitNanos, waitBeforeLastNanos) : 0;
  }

  /** What the last write took, or the next has taken by now if that is more. Else zero. */
  long longestWaitNanos(long nowNanos) {
    long nextNanos = oldestWaitNanos(nowNanos);
    return isFresh(nowNanos) && lastWaitNanos > 0 ? Math.max(lastWaitNanos, nextNanos) : 0;
  }

  /** For how long the node has kept the write that it should answer next. Zero if there is none. */
  long oldestWaitNanos(long nowNanos) {
    return writesSentAtNanos.isEmpty() ? 0 : nowNanos - writesSentAtNanos.getFirst();
  }

  private boolean isFresh(long nowNanos) {
    return nowNanos - writeAnsweredAtNanos < FRESH_NANOS;
  }

  /**
   * When the node's answers to writes become overdue. One slow write that later ones have passed
   * says nothing about the node, and nor does a queue that is moving.
   */
  long overdueAtNanos(Lateness lateness) {
    return writesSentAtNanos.isEmpty()
        ? Alarm.NEVER
        : Math.max(
            writesSentAtNanos.getFirst() + lateness.timeoutNanos(),
            writeAnsweredAtNanos + lateness.marginNanos());
  }
}
