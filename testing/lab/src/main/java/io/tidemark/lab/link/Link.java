package io.tidemark.lab.link;

import io.netty.util.concurrent.Future;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** One direction between two places, shared by every connection that crosses it. */
public final class Link {
  private final Set<Pipe> pipes = ConcurrentHashMap.newKeySet();
  private final AtomicInteger throttledPipes = new AtomicInteger();
  private final Tunnel tunnel;
  private volatile Conditions conditions;

  public Link(Conditions conditions) {
    this(conditions, Tunnel.OPEN);
  }

  public Link(Conditions conditions, Tunnel tunnel) {
    this.conditions = conditions;
    this.tunnel = tunnel;
  }

  public Conditions conditions() {
    return conditions;
  }

  /** Changes the link, and returns once every connection on it obeys. */
  public void set(Conditions next) {
    if (!next.equals(conditions)) {
      conditions = next;
      pipes.stream().map(Pipe::reconsider).toList().forEach(Future::awaitUninterruptibly);
    }
  }

  Tunnel tunnel() {
    return tunnel;
  }

  void attach(Pipe pipe) {
    pipes.add(pipe);
  }

  void detach(Pipe pipe) {
    pipes.remove(pipe);
  }

  /** Counts the pipes that are waiting for bandwidth. */
  AtomicInteger throttledPipes() {
    return throttledPipes;
  }
}
