package io.tidemark.client;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.management.ThreadMXBean;
import io.netty.pkitesting.X509Bundle;
import io.tidemark.api.Bytes;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongUnaryOperator;

/**
 * What a write costs the client's network threads, against seven stubs on loopback. The arguments
 * are the clients, their threads, the writes a second and the seconds of warm-up: {@code 285 6
 * 40000 10} is the shape of {@code bench steady}, and {@code 1 1 200000 10} is one busy client.
 * Writes of 300 bytes arrive in Poisson clumps of three on average.
 */
public final class ClientBench {
  private static final List<String> REGIONS =
      List.of("east", "east", "east", "central", "central", "west", "west");
  private static final int MEASURED_SECONDS = 3;
  private static final Bytes ARGUMENTS = Bytes.utf8('"' + "x".repeat(298) + '"');
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final List<TidemarkClient> clients = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom();
  private final LongAdder committed = new LongAdder();
  private final LongAdder waitNanos = new LongAdder();

  private ClientBench(int count, int threads) throws Exception {
    X509Bundle identity = ClientFixture.selfSigned();
    ClientBuilder builder = ClientFixture.builder(identity).transport(new Transport(threads));
    for (int i = 0; i < REGIONS.size(); i++) {
      new CommittingStub("n" + i, REGIONS.get(i), ClientFixture.nodeCertificate(identity))
          .addTo(builder);
    }
    for (int i = 0; i < count; i++) {
      clients.add(builder.region(REGIONS.get(i % REGIONS.size())).build());
    }
    while (clients.stream().anyMatch(client -> client.connections() < REGIONS.size())) {
      Thread.sleep(10);
    }
  }

  public static void main(String[] arguments) throws Exception {
    var bench = new ClientBench(Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1]));
    int rate = Integer.parseInt(arguments[2]);
    bench.drive(Math.max(rate, 100_000), Integer.parseInt(arguments[3]));
    bench.drive(rate, 1);
    bench.measure(rate);
    System.exit(0);
  }

  private void measure(int rate) {
    committed.reset();
    waitNanos.reset();
    long cpuNanos = ofLoops(THREADS::getThreadCpuTime);
    long garbage = ofLoops(THREADS::getThreadAllocatedBytes);
    long callerNanos = THREADS.getCurrentThreadCpuTime();
    drive(rate, MEASURED_SECONDS);
    double writes = committed.doubleValue();
    System.out.printf(
        "%.0f writes/s: loops %.2f us and %.0f B, caller %.2f us, mean wait %.2f ms%n",
        writes / MEASURED_SECONDS,
        (ofLoops(THREADS::getThreadCpuTime) - cpuNanos) / writes / 1e3,
        (ofLoops(THREADS::getThreadAllocatedBytes) - garbage) / writes,
        (THREADS.getCurrentThreadCpuTime() - callerNanos) / writes / 1e3,
        waitNanos.doubleValue() / writes / 1e6);
  }

  private void drive(int rate, int seconds) {
    long dueNanos = System.nanoTime();
    long endNanos = dueNanos + SECONDS.toNanos(seconds);
    while (dueNanos < endNanos) {
      dueNanos += (long) (random.nextExponential() * 3e9 / rate);
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      TidemarkClient client = clients.get(random.nextInt(clients.size()));
      do {
        write(client);
      } while (random.nextInt(3) > 0);
    }
  }

  private void write(TidemarkClient client) {
    long sentNanos = System.nanoTime();
    var _ =
        client
            .writeAsync(Write.callJson("ledger.transfer", ARGUMENTS))
            .thenRun(
                () -> {
                  committed.increment();
                  waitNanos.add(System.nanoTime() - sentNanos);
                });
  }

  private static long ofLoops(LongUnaryOperator measure) {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("tidemark-client"))
        .mapToLong(Thread::threadId)
        .map(measure)
        .sum();
  }
}
