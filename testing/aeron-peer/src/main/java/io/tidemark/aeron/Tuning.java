package io.tidemark.aeron;

import io.aeron.driver.MediaDriver;
import io.aeron.driver.StaticDelayGenerator;
import io.aeron.driver.ThreadingMode;
import io.aeron.driver.media.PortManager;
import io.aeron.driver.media.UdpChannel;
import io.aeron.driver.status.SystemCounterDescriptor;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.agrona.SystemUtil;
import org.agrona.concurrent.BusySpinIdleStrategy;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.SleepingIdleStrategy;
import org.agrona.concurrent.status.CountersReader;

/**
 * What members and drivers share: settings from the environment, the ports, and the media driver.
 */
final class Tuning {
  static final long US = 1_000, MS = 1_000_000, SECOND = 1_000_000_000;

  /** Offsets in each process's block of 100 ports. */
  static final int INGRESS = 0,
      CONSENSUS = 1,
      LOG = 2,
      CATCHUP = 3,
      ARCHIVE = 4,
      CHECK = 5,
      EGRESS = 6,
      FIRST_FREE = 10;

  static final Map<String, String> USED = new TreeMap<>();
  private static final Map<String, Integer> ERRORS = new ConcurrentHashMap<>();

  static final boolean FAILOVER = number("FAILOVER", 0) != 0;
  static final int ACCOUNTS = number("ACCOUNTS", 4_000_000), IDLE_US = number("IDLE_US", 50);

  /** The link's MTU less the IP and UDP headers, in whole frames. */
  static final int MTU = (number("MTU", 8500) - 28) & -32;

  static final int WINDOW = size("WINDOW", "32m"), PACE_MBS = number("PACE_MBS", 0);
  static final String INGRESS_CHANNEL = "aeron:udp?term-length=32m|sparse=true";

  static String text(String name, String otherwise) {
    String value = System.getenv().getOrDefault(name, otherwise);
    USED.put(name, value);
    return value;
  }

  static int number(String name, int otherwise) {
    return Integer.parseInt(text(name, "" + otherwise));
  }

  /** From a list with a value for each member; the last also stands for the rest. */
  static long byMember(String name, String otherwise, int id) {
    String[] values = text(name, otherwise).split(",", -1);
    return Long.parseLong(values[Math.min(id, values.length - 1)]);
  }

  static int size(String name, String otherwise) {
    return (int) SystemUtil.parseSize(name, text(name, otherwise));
  }

  static void say(String line) {
    System.out.printf("%.3f %s%n", System.currentTimeMillis() / 1000.0, line);
  }

  /** Prints the first ten errors of each class and place, and then every thousandth. */
  static void error(Throwable e) {
    StackTraceElement[] stack = e.getStackTrace();
    int n =
        ERRORS.merge(e.getClass() + (stack.length > 0 ? stack[0].toString() : ""), 1, Integer::sum);
    if (n > 10 && n % 1000 != 0) return;
    boolean warning = String.valueOf(e.getMessage()).startsWith("WARN");
    say(
        warning
            ? "WARNING %.200s (%d)".formatted(e.getMessage(), n)
            : "ERROR " + e + " (" + n + ")");
    if (n == 1 && !warning) e.printStackTrace(System.out);
  }

  static void dieOnUncaughtErrors() {
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, e) -> {
          say("ERROR in " + thread.getName());
          e.printStackTrace(System.out);
          Runtime.getRuntime().halt(1);
        });
  }

  /** For the threads that a request passes through. */
  static IdleStrategy hot() {
    return IDLE_US == 0 ? new BusySpinIdleStrategy() : new SleepingIdleStrategy(IDLE_US * US);
  }

  /**
   * Starts a duty cycle that follows work no sooner than a period after the last, which batches the
   * syncs.
   */
  static IdleStrategy paced(long periodNs) {
    return new IdleStrategy() {
      private final IdleStrategy quiet = new SleepingIdleStrategy(Math.max(20, IDLE_US) * US);
      private long began;

      @Override
      public void idle(int work) {
        if (work == 0) quiet.idle();
        else LockSupport.parkNanos(began + periodNs - System.nanoTime());
        began = System.nanoTime();
      }

      @Override
      public void idle() {
        idle(0);
      }

      @Override
      public void reset() {}
    };
  }

  /** Our own address; or every address, where our name means loopback only to ourselves. */
  static InetAddress bindAddress(String self, String[] hosts) throws UnknownHostException {
    InetAddress own = InetAddress.getByName(self);
    for (String host : hosts)
      if (!InetAddress.getByName(host).isLoopbackAddress() && own.isLoopbackAddress())
        return InetAddress.getByName("0.0.0.0");
    return own;
  }

  static MediaDriver.Context mediaDriver(String dir, InetAddress bind, int firstPort) {
    // Links keep packets in order, so a gap is a loss: ask at once. The log counts as multicast,
    // which waits up to 10 ms.
    var nak =
        new StaticDelayGenerator(number("NAK_US", 10) * US, number("NAK_RETRY_US", 30_000) * US);
    var ports = new Ports(bind, firstPort);
    return new MediaDriver.Context()
        .aeronDirectoryName(dir)
        .dirDeleteOnStart(true)
        .dirDeleteOnShutdown(true)
        .errorHandler(Tuning::error)
        .threadingMode(ThreadingMode.DEDICATED)
        .senderIdleStrategy(hot())
        .receiverIdleStrategy(hot())
        .conductorIdleStrategy(new SleepingIdleStrategy(Math.max(200, IDLE_US) * US))
        .mtuLength(MTU)
        .ipcMtuLength(MTU)
        .ipcTermBufferLength(16 << 20)
        .termBufferSparseFile(true)
        .initialWindowLength(WINDOW)
        .socketRcvbufLength(WINDOW)
        .socketSndbufLength(WINDOW)
        .unicastFeedbackDelayGenerator(nak)
        .multicastFeedbackDelayGenerator(nak)
        .maxResend(64)
        .statusMessageTimeoutNs(100 * MS)
        .senderPortManager(ports)
        .receiverPortManager(ports);
  }

  static String network(CountersReader counters) {
    var line = new StringBuilder();
    for (var c :
        List.of(
            SystemCounterDescriptor.BYTES_SENT,
            SystemCounterDescriptor.NAK_MESSAGES_SENT,
            SystemCounterDescriptor.NAK_MESSAGES_RECEIVED,
            SystemCounterDescriptor.RETRANSMITTED_BYTES,
            SystemCounterDescriptor.SHORT_SENDS,
            SystemCounterDescriptor.FLOW_CONTROL_OVER_RUNS))
      line.append(' ')
          .append(c.name().toLowerCase(Locale.ROOT))
          .append('=')
          .append(counters.getCounterValue(c.id()));
    return line.toString();
  }

  /** Keeps every socket, the senders' too, inside the process's block of ports. */
  private static final class Ports implements PortManager {
    private final InetAddress bind;
    private final ArrayDeque<Integer> free = new ArrayDeque<>();
    private final Set<Integer> lent = new HashSet<>();

    Ports(InetAddress bind, int first) {
      this.bind = bind;
      for (int i = FIRST_FREE; i < 100; i++) free.add(first + i);
    }

    @Override
    public synchronized InetSocketAddress getManagedPort(
        UdpChannel channel, InetSocketAddress wanted) throws BindException {
      if (wanted.getPort() != 0) return new InetSocketAddress(bind, wanted.getPort());
      if (free.isEmpty()) throw new BindException("no port left");
      lent.add(free.peek());
      return new InetSocketAddress(bind, free.poll());
    }

    @Override
    public synchronized void freeManagedPort(InetSocketAddress address) {
      if (lent.remove(address.getPort())) free.add(address.getPort());
    }
  }
}
