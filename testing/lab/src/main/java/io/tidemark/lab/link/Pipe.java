package io.tidemark.lab.link;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.util.concurrent.Future;
import java.util.ArrayDeque;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One direction of one connection: the bytes on their way, and when each may arrive. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, which we hear.
final class Pipe {
  /** The most that is on its way before the sender is held back: Linux's default send buffer. */
  private static final int MAX_BYTES = 4 << 20;

  /** A throttled pipe delivers about this often. */
  private static final int SLICES_PER_SECOND = 1000;

  /** An empty buffer stands for the end of the stream. */
  private record Chunk(ByteBuf bytes, long dueNanos) {}

  private final Link link;
  private final Channel from;
  private final Channel to;
  private final RandomGenerator random;
  private final ArrayDeque<Chunk> chunks = new ArrayDeque<>();
  private int queuedBytes;
  private long busyUntilNanos = System.nanoTime();
  private boolean throttled;
  private boolean discarding;
  private @Nullable Future<?> timer;

  Pipe(Link link, Channel from, Channel to, RandomGenerator random) {
    this.link = link;
    this.from = from;
    this.to = to;
    this.random = random;
    link.attach(this);
  }

  void accept(ByteBuf bytes) {
    if (discarding) {
      bytes.release();
      return;
    }
    long transitNanos = link.conditions().transitNanos(bytes.readableBytes(), random);
    chunks.add(new Chunk(bytes, link.tunnel().passesAt(System.nanoTime() + transitNanos)));
    queuedBytes += bytes.readableBytes();
    if (queuedBytes >= MAX_BYTES) {
      from.config().setAutoRead(false);
    }
  }

  /** The sender has closed. The receiver hears of it after everything sent before. */
  void end() {
    accept(Unpooled.EMPTY_BUFFER);
    deliver();
  }

  /** The receiver has closed, so nothing can arrive any more. */
  void discard() {
    discarding = true;
    chunks.forEach(chunk -> chunk.bytes().release());
    chunks.clear();
    setThrottled(false);
    link.detach(this);
    from.config().setAutoRead(true);
  }

  /** Applies changed conditions. The one method for other threads. */
  Future<?> reconsider() {
    return from.eventLoop()
        .submit(
            () -> {
              if (timer != null) {
                timer.cancel(false);
              }
              busyUntilNanos = System.nanoTime();
              setThrottled(false);
              wake();
            });
  }

  /** Passes on what is due, and sets a timer for the rest. */
  void deliver() {
    Conditions conditions = link.conditions();
    if (timer != null || conditions.cut() || !to.isActive()) {
      return;
    }
    long now = System.nanoTime();
    while (!chunks.isEmpty() && to.isWritable()) {
      Chunk head = chunks.getFirst();
      long waitNanos = Math.max(head.dueNanos() - now, busyUntilNanos - now);
      if (waitNanos > 0) {
        setThrottled(head.dueNanos() - now <= 0);
        timer = from.eventLoop().schedule(this::wake, waitNanos, NANOSECONDS);
        break;
      }
      send(head, conditions.bytesPerSecond());
    }
    if (chunks.isEmpty()) {
      setThrottled(false);
    }
    if (queuedBytes < MAX_BYTES && !from.config().isAutoRead()) {
      from.config().setAutoRead(true);
    }
    to.flush();
  }

  private void wake() {
    timer = null;
    deliver();
  }

  private void send(Chunk head, long bytesPerSecond) {
    ByteBuf bytes = head.bytes();
    if (!bytes.isReadable()) {
      chunks.removeFirst();
      to.write(bytes).addListener(ChannelFutureListener.CLOSE);
      return;
    }
    int length = bytes.readableBytes();
    if (bytesPerSecond != Conditions.UNLIMITED) {
      long share = Math.max(1, bytesPerSecond / Math.max(1, link.throttledPipes().get()));
      length =
          (int) Math.min(length, Math.max(Conditions.SEGMENT_BYTES, share / SLICES_PER_SECOND));
      // Counting from the slot's start, not from now, keeps late timers from costing bandwidth.
      long start = busyUntilNanos - head.dueNanos() > 0 ? busyUntilNanos : head.dueNanos();
      busyUntilNanos = start + length * 1_000_000_000L / share;
    }
    queuedBytes -= length;
    boolean whole = length == bytes.readableBytes();
    to.write(
        whole ? chunks.removeFirst().bytes() : bytes.readRetainedSlice(length), to.voidPromise());
  }

  private void setThrottled(boolean waiting) {
    if (waiting != throttled) {
      throttled = waiting;
      link.throttledPipes().addAndGet(waiting ? 1 : -1);
    }
  }
}
