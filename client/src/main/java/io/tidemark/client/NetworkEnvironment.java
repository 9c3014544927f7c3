package io.tidemark.client;

import io.netty.handler.ssl.SslContext;
import io.tidemark.client.grpc.DirectChannel;
import io.tidemark.client.loop.LoopPool;
import io.tidemark.client.loop.PooledLoop;
import java.net.URI;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** The real thing: an event loop of a {@link Transport}, and gRPC over TLS. */
record NetworkEnvironment(
    LoopPool pool, PooledLoop loop, SslContext tls, AgreedHeads agreedHeads, RandomGenerator random)
    implements Environment {

  NetworkEnvironment(LoopPool pool, SslContext tls, AgreedHeads agreedHeads) {
    this(pool, pool.newLoop(), tls, agreedHeads, new SplittableRandom());
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  @Override
  public boolean inLoop() {
    return pool.isOwnThread();
  }

  @Override
  public void readSent() {
    pool.readSent();
  }

  @Override
  public void writeAnswered(long waitNanos) {
    pool.writeAnswered(waitNanos);
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(task);
  }

  @Override
  public Runnable schedule(Runnable task, long delayNanos) {
    Future<?> timer = loop.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
    return () -> timer.cancel(false);
  }

  @Override
  public Connection connect(URI url, Listener listener) {
    return Session.open(
        DirectChannel.open(url, tls, loop, listener::receiving), listener, agreedHeads);
  }
}
