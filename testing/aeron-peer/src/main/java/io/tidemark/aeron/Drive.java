package io.tidemark.aeron;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.aeron.Aeron;
import io.aeron.cluster.client.AeronCluster;
import io.aeron.cluster.client.EgressListener;
import io.aeron.cluster.codecs.EventCode;
import io.aeron.driver.MediaDriver;
import io.aeron.logbuffer.Header;
import java.io.IOException;
import java.io.PrintStream;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.SleepingIdleStrategy;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One region's open-loop driver. One thread packs requests into packet-sized batches, sends them
 * and reads the replies.
 */
public final class Drive {
  private static final long MS = Tuning.MS, SECOND = Tuning.SECOND;
  private static final int RING = Tuning.number("IN_FLIGHT", 8192),
      SESSIONS = Tuning.number("SESSIONS", 4);
  private static final int BATCH =
      Math.clamp(Tuning.number("BATCH", Wire.MAX_COUNT), 1, Wire.MAX_COUNT);
  private static final long LINGER = Tuning.number("LINGER_US", 1000) * Tuning.US;
  private static final long BACKLOG = Tuning.number("BACKLOG_S", Tuning.FAILOVER ? 15 : 3) * SECOND,
      GIVE_UP = 30 * SECOND;

  /**
   * What fits in one packet beside the frame's and the session's headers; at a small MTU, Aeron
   * splits the message.
   */
  private static final int PACKET = Tuning.MTU - 32 - AeronCluster.SESSION_HEADER_LENGTH;

  private static final int ROOM =
      PACKET >= Wire.HEADER + Traffic.LARGEST ? PACKET : PACKET + 5 * (Tuning.MTU - 32);

  private static final class Batch {
    final UnsafeBuffer bytes = new UnsafeBuffer(ByteBuffer.allocateDirect(ROOM));
    final long[] due = new long[BATCH];

    /** Null for a deliberate duplicate, which must get the outcome in {@link #expected}. */
    final @Nullable Step[] step = new Step[BATCH];

    final byte[] expected = new byte[BATCH];
    int length = Wire.HEADER, count, sends;
    boolean answered;

    void clear() {
      length = Wire.HEADER;
      count = 0;
      sends = 0;
      answered = false;
    }
  }

  private record Duplicate(UnsafeBuffer request, int outcome) {}

  private final Batch[] ring = new Batch[RING];
  private final List<Session> sessions = new ArrayList<>();
  private final List<Step> steps = new ArrayList<>();
  private final ArrayDeque<Duplicate> duplicates = new ArrayDeque<>();
  private final IdleStrategy idle = Tuning.hot();
  private final ExecutorService printer = Executors.newSingleThreadExecutor();
  private final long origin = new SplittableRandom().nextLong();
  private final SplittableRandom random;
  private final Traffic traffic;
  private final String region;
  private final PrintStream records;

  /** Batches from oldest to sealed are in flight. Sealed and the one after it are being filled. */
  private long oldest, sealed;

  private long due, lastProgress, sent, acknowledged, duplicatesChecked, wrong, resent;
  private int generating, receiving, printed;
  private boolean checkAnswered;

  private Drive(String region, long seed, PrintStream records) {
    this.region = region;
    this.records = records;
    random = new SplittableRandom(seed);
    traffic = new Traffic(random, region.equals("east") || region.equals("all"));
    Arrays.setAll(ring, i -> new Batch());
  }

  /** Arguments: SHM FILE HOSTS PORT SELF REGION START STEPS... */
  public static void main(String[] args) throws Exception {
    Tuning.dieOnUncaughtErrors();
    String[] hosts = args[2].split(",");
    String self = args[4], region = args[5];
    int port = Integer.parseInt(args[3]),
        index = List.of("east", "central", "west", "all").indexOf(region);
    if (index < 0) throw new IllegalArgumentException("REGION is east, central, west or all");
    int ownPort = port + 700 + 100 * (index % 3);
    Instant now = Instant.now();
    long start =
        System.nanoTime()
            + (args[6].startsWith("+")
                ? Long.parseLong(args[6]) * SECOND
                : (Long.parseLong(args[6]) - now.getEpochSecond()) * SECOND - now.getNano());
    // The start time is mixed in, so that a repeated seed does not repeat the IDs.
    long seed =
        Tuning.number("SEED", new Random().nextInt(1 << 30)) * 4L
            + index
            + (now.getEpochSecond() << 32);
    var drive = new Drive(region, seed, new PrintStream(args[1]));
    for (int i = 7; i < args.length; i++)
      for (String spec : args[i].trim().split("\\s+", -1))
        drive.steps.add(
            new Step(
                spec,
                new double[] {0.5, 0.25, 0.25, 1}[index],
                drive.steps.isEmpty() ? start : drive.steps.getLast().end));
    var endpoints = new StringJoiner(",");
    for (int m = 0; m < hosts.length; m++)
      endpoints.add(m + "=" + hosts[m] + ":" + (port + 100 * m + Tuning.INGRESS));
    InetAddress bind = Tuning.bindAddress(self, hosts);

    var media = Tuning.mediaDriver(args[0], bind, ownPort);
    if (Tuning.PACE_MBS > 0)
      media.unicastFlowControlSupplier(
          (channel, stream, id) -> new Flow.Majority(2, 1.0 * Tuning.PACE_MBS / SESSIONS));

    boolean ok;
    try (var checkSocket = new DatagramSocket(ownPort + Tuning.CHECK, bind);
        var driver = MediaDriver.launch(media);
        var aeron =
            Aeron.connect(
                new Aeron.Context()
                    .aeronDirectoryName(driver.aeronDirectoryName())
                    .errorHandler(Tuning::error)
                    .idleStrategy(new SleepingIdleStrategy(MS)))) {
      drive.say(Tuning.USED.toString());
      var template =
          new AeronCluster.Context()
              .aeron(aeron)
              .ownsAeronClient(false)
              .errorHandler(Tuning::error)
              .ingressChannel(Tuning.INGRESS_CHANNEL)
              .ingressEndpoints(endpoints.toString())
              .isIngressExclusive(true)
              .egressChannel(
                  "aeron:udp?term-length=2m|endpoint=" + self + ":" + (ownPort + Tuning.EGRESS))
              .messageTimeoutNs(5 * SECOND)
              .newLeaderTimeoutNs(10 * SECOND);
      for (int s = 0; s < SESSIONS; s++) drive.sessions.add(drive.new Session(s, template));
      boolean connected = drive.connect(start);
      boolean answered = connected && drive.run(start);
      ok = connected && drive.check(checkSocket, hosts, port) && answered;
      drive.say("network" + Tuning.network(aeron.countersReader()));
      for (Session s : drive.sessions) CloseHelper.quietClose(s.cluster);
      Thread.sleep(200);
    }
    drive.say(ok ? "PASSED" : "FAILED");
    drive.printer.close();
    System.exit(ok ? 0 : 1);
  }

  private void say(String line) {
    printer.execute(() -> Tuning.say(region + " " + line));
  }

  private boolean connect(long start) {
    while (!sessions.stream().allMatch(s -> s.cluster != null)) {
      if (System.nanoTime() > start + GIVE_UP / 2) {
        say("ERROR could not connect: is there a leader?");
        return false;
      }
      idle.idle(poll(System.nanoTime()));
    }
    long ahead = (start - System.nanoTime()) / MS;
    say(
        ahead >= 0
            ? "connected to member "
                + requireNonNull(sessions.getFirst().cluster).leaderMemberId()
                + ", "
                + ahead
                + " ms before the start"
            : "WARNING connected "
                + -ahead
                + " ms after the start, which counts in the first waits");
    while (System.nanoTime() < start) idle.idle(poll(System.nanoTime()));
    return true;
  }

  /** Returns whether everything that was sent has been answered. */
  private boolean run(long start) {
    due = start;
    lastProgress = System.nanoTime();
    while (printed < steps.size() || oldest < sealed || batch(sealed).count > 0) {
      long now = System.nanoTime();
      int work = generate(now) + poll(now);
      if (printed < generating && steps.get(printed).pending == 0 && now > steps.get(printed).end)
        print();
      if (oldest == sealed) lastProgress = now;
      if (now - lastProgress > GIVE_UP || now > steps.getLast().end + 2 * GIVE_UP) {
        say("ERROR gave up: no reply for " + (now - lastProgress) / MS + " ms");
        for (long n = oldest; n <= sealed + 1; n++) {
          Batch b = batch(n);
          for (int i = 0; i < b.count && !b.answered; i++) {
            if (b.step[i] == null) continue;
            b.step[i].unanswered++;
            b.step[i].waited(b.due[i], now);
          }
        }
        while (printed < steps.size() && steps.get(printed).from < now) print();
        return false;
      }
      idle.idle(work);
    }
    return true;
  }

  private void print() {
    Step step = steps.get(printed++);
    printer.execute(
        () -> {
          Tuning.say(region + " STEP " + step.line());
          records.println(step.record());
        });
  }

  private Batch batch(long sequence) {
    return ring[(int) (sequence % RING)];
  }

  private boolean ringHasRoom() {
    return sealed + 4 - oldest < RING;
  }

  /**
   * Makes the requests that are due. A backlog is only a schedule that has fallen behind, and takes
   * no memory.
   */
  private int generate(long now) {
    int made = 0;
    while (generating < steps.size() && due <= now && made < 512) {
      Step step = steps.get(generating);
      if (due >= step.end) {
        due = step.end;
        generating++;
        continue;
      }
      if (now - due > BACKLOG || now > step.end + SECOND) {
        step.unsent++;
        step.waited(due, now);
      } else if (!ringHasRoom()
          || sent - acknowledged > step.rate) { // at most a second's worth is in flight
        break;
      } else if (!duplicates.isEmpty()) {
        Duplicate d = duplicates.poll();
        add(d.request, d.request.capacity(), null, d.outcome);
        continue;
      } else {
        add(traffic.request, traffic.next((due - steps.getFirst().start) / SECOND), step, 0);
        step.pending++;
        sent++;
      }
      if (due >= step.from) step.offered++;
      due += Math.round(random.nextExponential() * 1e9 / step.rate);
      made++;
    }
    Batch open = batch(sealed);
    boolean caughtUp = due > now || generating == steps.size();
    if (open.count > 0 && caughtUp && now - open.due[0] >= LINGER && ringHasRoom()) seal();
    return made;
  }

  /**
   * A large request that does not fit starts the next batch, while small ones still fill this one.
   */
  private void add(DirectBuffer request, int length, @Nullable Step step, int expected) {
    if (!fits(batch(sealed), length) && !fits(batch(sealed + 1), length)) seal();
    Batch b = fits(batch(sealed), length) ? batch(sealed) : batch(sealed + 1);
    b.bytes.putBytes(b.length, request, 0, length);
    b.length += length;
    b.due[b.count] = due;
    b.step[b.count] = step;
    b.expected[b.count++] = (byte) expected;
    if (!fits(batch(sealed), Traffic.SMALLEST)) seal();
  }

  private static boolean fits(Batch b, int length) {
    return b.count < BATCH && b.length + length <= ROOM;
  }

  private void seal() {
    Batch b = batch(sealed);
    b.bytes.putByte(Wire.TYPE, Wire.BATCH);
    b.bytes.putByte(Wire.COUNT, (byte) b.count);
    b.bytes.putLong(Wire.ORIGIN, origin);
    b.bytes.putLong(Wire.SEQUENCE, sealed++);
  }

  private int poll(long now) {
    int work = 0;
    for (int i = 0; i < SESSIONS; i++) work += sessions.get(i).poll(now);
    return work;
  }

  private void onReply(DirectBuffer in, int offset) {
    if (in.getLong(offset + Wire.ORIGIN) != origin) return;
    if (in.getByte(offset + Wire.TYPE) == Wire.CHECK) {
      checkAnswered = true;
      return;
    }
    long sequence = in.getLong(offset + Wire.SEQUENCE), now = System.nanoTime();
    Batch b = batch(sequence);
    if (sequence < oldest || b.answered) return;
    b.answered = true;
    lastProgress = now;
    int fresh = 0;
    for (int i = 0, at = Wire.HEADER; i < b.count; i++, at += b.bytes.getShort(at)) {
      int result = in.getByte(offset + Wire.HEADER + i), outcome = result & Wire.OUTCOME;
      if (b.step[i] == null) {
        duplicatesChecked++;
        if (result != (b.expected[i] | Wire.DUPLICATE)) wrong++;
        continue;
      }
      if ((outcome == Wire.TABLE_FULL || (result != outcome && b.sends == 1)) && wrong++ == 0)
        say(
            outcome == Wire.TABLE_FULL
                ? "ERROR the table of IDs is full"
                : "ERROR a new request was taken for a duplicate");
      fresh++;
      b.step[i].pending--;
      b.step[i].waited(b.due[i], now);
      if (outcome == Wire.DONE && b.bytes.getByte(at + Wire.KIND) == Wire.HOLD)
        traffic.opened(b.bytes.getLong(at + Wire.ID), b.bytes.getLong(at + Wire.ID + 8));
      if (++acknowledged % 200 == 0) {
        byte[] copy = new byte[b.bytes.getShort(at)];
        b.bytes.getBytes(at, copy);
        duplicates.add(new Duplicate(new UnsafeBuffer(copy), outcome));
      }
    }
    while (receiving < steps.size() - 1 && now > steps.get(receiving).end) receiving++;
    steps.get(receiving).replies(fresh, now);
    for (; oldest < sealed && batch(oldest).answered; oldest++) {
      batch(oldest).clear();
    }
  }

  /** Puts a check in the log, and then asks every member for its result. */
  private boolean check(DatagramSocket socket, String[] hosts, int port) throws IOException {
    var message = new UnsafeBuffer(new byte[Wire.HEADER]);
    message.putByte(Wire.TYPE, Wire.CHECK);
    message.putLong(Wire.ORIGIN, origin);
    // Its scan stalls the service, so the other drivers get 2 s to finish.
    long sendAt = System.nanoTime() + 2 * SECOND, deadline = sendAt + 15 * SECOND;
    for (long now; !checkAnswered && (now = System.nanoTime()) < deadline; idle.idle(poll(now))) {
      AeronCluster cluster = sessions.getFirst().cluster;
      if (now > sendAt && cluster != null && cluster.offer(message, 0, Wire.HEADER) > 0)
        sendAt = now + 3 * SECOND;
    }
    String[] results = new String[hosts.length];
    Arrays.fill(results, "silent");
    socket.setSoTimeout(200);
    long asked = System.nanoTime();
    for (boolean waiting = true; waiting; poll(System.nanoTime())) {
      for (int m = 0; m < hosts.length; m++)
        socket.send(
            new DatagramPacket(
                ByteBuffer.allocate(8).putLong(origin).array(),
                8,
                InetAddress.getByName(hosts[m]),
                port + 100 * m + Tuning.CHECK));
      try {
        for (var answer = new DatagramPacket(new byte[512], 512); ; answer.setLength(512)) {
          socket.receive(answer);
          int m = Math.floorDiv(answer.getPort() - port, 100);
          if (m >= 0 && m < hosts.length)
            results[m] = new String(answer.getData(), 0, answer.getLength(), UTF_8);
        }
      } catch (SocketTimeoutException e) {
        long waited = System.nanoTime() - asked;
        waiting =
            (List.of(results).contains("behind") && waited < 2 * GIVE_UP && checkAnswered)
                || (List.of(results).contains("silent") && waited < 3 * SECOND);
      }
    }
    String first =
        Arrays.stream(results)
            .filter(r -> r.startsWith("applied="))
            .findFirst()
            .orElse("no result");
    int agree = Collections.frequency(List.of(results), first),
        silent = Collections.frequency(List.of(results), "silent");
    for (int m = 0; m < hosts.length; m++)
      if (!results[m].equals(first)) say("member " + m + ": " + results[m]);
    say(
        "CHECK replicas_agree=%d/%d acknowledged=%d %s duplicates_checked=%d wrong=%d batches=%d resent=%d"
            .formatted(
                agree,
                hosts.length,
                acknowledged,
                first,
                duplicatesChecked,
                wrong,
                sealed,
                resent));
    return first.startsWith("applied=" + acknowledged + " conserved=true overdrawn=0 ")
        && wrong == 0
        && agree + (Tuning.FAILOVER ? Math.min(silent, hosts.length / 2) : 0) == hosts.length;
  }

  /**
   * Carries every SESSIONS-th batch, so that a lost packet holds up only that share. Reconnects and
   * resends by itself.
   */
  private final class Session implements EgressListener {
    private final int index;
    private final AeronCluster.Context template;
    private AeronCluster.@Nullable AsyncConnect connecting;
    private long next, lastSent;
    @Nullable AeronCluster cluster;

    Session(int index, AeronCluster.Context template) {
      this.index = index;
      this.template = template;
    }

    int poll(long now) {
      if (cluster == null) return connect();
      int work = cluster.pollEgress();
      if (cluster.isClosed()) {
        say("WARNING session " + index + " was closed; reconnecting");
        cluster = null;
        return 1;
      }
      for (int offers = 0; next < sealed && offers < 8; next += SESSIONS) {
        Batch b = batch(next);
        if (next < oldest || b.answered) continue;
        if (cluster.offer(b.bytes, 0, b.length) < 0) break;
        if (b.sends++ > 0) resent++;
        else
          for (int i = 0; i < b.count; i++)
            if (b.step[i] != null && b.due[i] >= b.step[i].from)
              b.step[i].lateness.recordValue(Math.max(0, now - b.due[i]) / 1000);
        lastSent = now;
        offers++;
        work++;
      }
      if (now - lastSent > SECOND) {
        lastSent = now;
        cluster.sendKeepAlive();
      }
      return work;
    }

    private int connect() {
      try {
        if (connecting == null)
          connecting =
              AeronCluster.asyncConnect(
                  template.clone().egressStreamId(1000 + index).egressListener(this));
        cluster = connecting.poll();
        if (cluster == null) return 0;
        rewind();
      } catch (RuntimeException e) {
        if (index == 0)
          say(
              "WARNING still connecting: "
                  + String.valueOf(e)
                      .lines()
                      .findFirst()
                      .orElse("")
                      .replaceAll("(.{200}).*", "$1"));
        CloseHelper.quietClose(connecting);
      }
      connecting = null;
      return 1;
    }

    private void rewind() {
      next = oldest + Math.floorMod(index - oldest, SESSIONS);
    }

    @Override
    public void onMessage(
        long session, long time, DirectBuffer in, int offset, int length, Header header) {
      onReply(in, offset);
    }

    @Override
    public void onNewLeader(long session, long term, int leader, String endpoints) {
      if (index == 0) say("new leader: member " + leader + " in term " + term);
      rewind();
    }

    @Override
    public void onSessionEvent(
        long correlation, long session, long term, int leader, EventCode code, String detail) {
      if (code != EventCode.OK) say("WARNING session " + index + ": " + code + " " + detail);
    }
  }
}
