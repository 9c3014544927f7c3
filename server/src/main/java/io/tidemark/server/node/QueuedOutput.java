package io.tidemark.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Output that never makes its writer wait. A log collector that hangs would otherwise stop
 * whichever thread logs next, and the core logs at every election. What does not fit is dropped,
 * and counted.
 */
final class QueuedOutput extends OutputStream {
  private static final Duration DRAIN_LIMIT = Duration.ofSeconds(1);

  private final PrintStream target;
  private final long maxBytes;
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicLong dropped = new AtomicLong();
  private final Executor printer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("stderr").daemon().factory());

  QueuedOutput(PrintStream target, long maxBytes) {
    this.target = target;
    this.maxBytes = maxBytes;
  }

  /** This as a {@link PrintStream}, whose {@code close} only {@link #close drains} it. */
  PrintStream printStream() {
    return new PrintStream(this, false, UTF_8) {
      @Override
      public void close() {
        QueuedOutput.this.close();
      }
    };
  }

  @Override
  public void write(int b) {
    write(new byte[] {(byte) b}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    if (queuedBytes.get() + length > maxBytes) {
      dropped.incrementAndGet();
      return;
    }
    queuedBytes.addAndGet(length);
    byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
    printer.execute(() -> print(copy));
  }

  private void print(byte[] bytes) {
    target.writeBytes(bytes);
    if (queuedBytes.addAndGet(-bytes.length) == 0 && dropped.get() > 0) {
      target.println(dropped.getAndSet(0) + " log lines were dropped while nothing read them");
    }
    target.flush();
  }

  /** Gives what is queued a second to get out, before the process ends. Writing may go on. */
  @Override
  public void close() {
    var printed = new CountDownLatch(1);
    printer.execute(printed::countDown);
    var _ = Uninterruptibles.awaitUninterruptibly(printed, DRAIN_LIMIT);
  }
}
