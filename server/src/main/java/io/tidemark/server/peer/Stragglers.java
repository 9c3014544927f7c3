package io.tidemark.server.peer;

import io.tidemark.consensus.message.Message.Ack;
import io.tidemark.consensus.message.Message.Append;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Notices that the relay in the leader's own region is slow. Commits need a follower there, and a
 * slow relay holds back all of them. The sign is that another region has an entry sooner, so load
 * that delays everyone alike causes no extra copies.
 */
final class Stragglers {
  /** Beyond this, the consensus core's repairs take over. */
  private static final int MAX_MESSAGES = 128;

  private final Set<String> neighbours;
  private final Map<String, Ack> latest = new ConcurrentHashMap<>();

  /** The sending thread's. */
  private final Map<String, ArrayDeque<Append>> relayed = new HashMap<>();

  /** {@code neighbours} are the other members of this node's region. */
  Stragglers(Set<String> neighbours) {
    this.neighbours = neighbours;
  }

  /** Any one thread. Acknowledgements overtake each other. */
  void heard(Ack ack) {
    Ack before = latest.get(ack.from().member());
    if (ack.aligned() && (before == null || ack.last().compareTo(before.last()) > 0)) {
      latest.put(ack.from().member(), ack);
    }
  }

  void noteRelayed(String target, Append append) {
    if (neighbours.contains(target)) {
      ArrayDeque<Append> waiting = relayed.computeIfAbsent(target, _ -> new ArrayDeque<>());
      if (waiting.size() == MAX_MESSAGES) {
        waiting.removeFirst();
      }
      waiting.addLast(append);
    }
  }

  /** If the member has been overtaken, returns and forgets all that is being relayed to it. */
  List<Append> takeOverdue(String member) {
    ArrayDeque<Append> waiting = relayed.get(member);
    if (waiting == null) {
      return List.of();
    }
    while (!waiting.isEmpty() && holds(member, waiting.getFirst())) {
      waiting.removeFirst();
    }
    for (String other : latest.keySet()) {
      if (!waiting.isEmpty() && !neighbours.contains(other) && holds(other, waiting.getFirst())) {
        List<Append> overdue = List.copyOf(waiting);
        waiting.clear();
        return overdue;
      }
    }
    return List.of();
  }

  private boolean holds(String member, Append append) {
    Ack ack = latest.get(member);
    return ack != null && ack.last().compareTo(append.entries().getLast().lastId()) >= 0;
  }
}
