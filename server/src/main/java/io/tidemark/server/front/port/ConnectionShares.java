package io.tidemark.server.front.port;

import io.tidemark.api.Principal;
import java.util.HashMap;
import java.util.Map;

/** The port's connections, of which an identity may hold no more than are still free. */
final class ConnectionShares {
  private final Map<Principal, Integer> held = new HashMap<>();
  private int free;

  ConnectionShares(int capacity) {
    free = capacity;
  }

  synchronized boolean tryTake(Principal identity) {
    if (held.getOrDefault(identity, 0) >= free) {
      return false;
    }
    held.merge(identity, 1, Integer::sum);
    free--;
    return true;
  }

  synchronized void release(Principal identity) {
    held.computeIfPresent(identity, (_, count) -> count == 1 ? null : count - 1);
    free++;
  }
}
