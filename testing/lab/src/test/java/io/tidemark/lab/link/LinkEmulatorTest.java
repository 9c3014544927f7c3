package io.tidemark.lab.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Time is only ever bounded from below here, so a busy machine cannot fail these. */
@Timeout(60)
class LinkEmulatorTest {
  private record Ends(Socket near, Socket far) {}

  private final Link out = new Link(Conditions.PERFECT);
  private final Link back = new Link(Conditions.PERFECT);
  private final List<Socket> sockets = new ArrayList<>();
  @AutoClose private final LinkEmulator emulator = new LinkEmulator(1, 1);

  @AutoClose
  private final ServerSocket server = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());

  private final InetSocketAddress proxy =
      emulator.proxy((InetSocketAddress) server.getLocalSocketAddress(), out, back);

  LinkEmulatorTest() throws IOException {}

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void bytesArriveWholeAndInOrderBeforeTheClose() throws Exception {
    out.set(Conditions.ofRoundTrip(Duration.ofMillis(4), Duration.ofMillis(4)).withLoss(0.01));
    byte[] sent = new byte[30 << 20];
    new Random(1).nextBytes(sent);
    Ends ends = connect();
    sendAndClose(ends.near(), sent);
    assertThat(ends.far().getInputStream().readAllBytes()).isEqualTo(sent);
  }

  @Test
  void nothingArrivesBeforeItsDelay() throws Exception {
    assertThatAByteIsDelayed();
  }

  private void assertThatAByteIsDelayed() throws Exception {
    out.set(Conditions.ofRoundTrip(Duration.ofMillis(100), Duration.ZERO));
    Ends ends = connect();
    long start = System.nanoTime();
    ends.near().getOutputStream().write(7);
    assertThat(ends.far().getInputStream().read()).isEqualTo(7);
    assertThat(Duration.ofNanos(System.nanoTime() - start))
        .isGreaterThanOrEqualTo(Duration.ofMillis(50));
  }

  @Test
  void threadsThatNeverSleepKeepTheDelayToo() throws Exception {
    var threads = new ArrayList<String>();
    emulator.keepAwake(() -> threads.add(Thread.currentThread().getName()));
    assertThat(threads).singleElement().asString().startsWith("link");
    assertThatAByteIsDelayed();
  }

  @Test
  void aCutIsSilentInOneDirectionAndHoldsEvenTheClose() throws Exception {
    Ends ends = connect();
    out.set(Conditions.PERFECT.withCut());
    ends.near().getOutputStream().write(1);
    ends.far().getOutputStream().write(2);
    assertThat(ends.near().getInputStream().read()).isEqualTo(2);
    ends.near().close();
    ends.far().setSoTimeout(200);
    assertThatThrownBy(() -> ends.far().getInputStream().read())
        .isInstanceOf(SocketTimeoutException.class);
    out.set(Conditions.PERFECT);
    ends.far().setSoTimeout(0);
    assertThat(ends.far().getInputStream().readAllBytes()).containsExactly(1);
  }

  @Test
  void aThrottledLinkTakesItsTime() throws Exception {
    out.set(Conditions.PERFECT.withBandwidth(1_000_000));
    Ends ends = connect();
    long start = System.nanoTime();
    sendAndClose(ends.near(), new byte[300_000]);
    assertThat(ends.far().getInputStream().readAllBytes()).hasSize(300_000);
    assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThan(Duration.ofMillis(290));
  }

  @Test
  void aQuietConnectionPassesHoursOfBacklogWhichHealingReleases() throws Exception {
    out.set(Conditions.PERFECT.withBandwidth(2_000));
    Ends bulk = connect();
    Ends quiet = connect();
    sendAndClose(bulk.near(), new byte[20 << 20]);
    assertThat(bulk.far().getInputStream().read()).isZero();
    quiet.near().getOutputStream().write(7);
    assertThat(quiet.far().getInputStream().read()).isEqualTo(7);
    out.set(Conditions.PERFECT);
    assertThat(bulk.far().getInputStream().readAllBytes().length).isEqualTo((20 << 20) - 1);
  }

  @Test
  void aDeadTargetClosesTheConnection() throws Exception {
    server.close();
    try (var near = new Socket(proxy.getAddress(), proxy.getPort())) {
      assertThat(near.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void eachSegmentIsLostWithTheStatedChanceAndCostsARoundTrip() {
    var lossy = Conditions.ofRoundTrip(Duration.ofMillis(20), Duration.ZERO).withLoss(0.01);
    var random = new SplittableRandom(1);
    long[] millis =
        LongStream.range(0, 200_000)
            .map(_ -> lossy.transitNanos(10 * Conditions.SEGMENT_BYTES, random) / 1_000_000)
            .toArray();
    assertThat(LongStream.of(millis).distinct()).isSubsetOf(10L, 30L, 50L, 70L, 90L);
    assertThat(LongStream.of(millis).filter(ms -> ms > 10).count() / 200_000.0)
        .isCloseTo(1 - Math.pow(0.99, 10), withinPercentage(5));
  }

  private Ends connect() throws IOException {
    var ends = new Ends(new Socket(proxy.getAddress(), proxy.getPort()), server.accept());
    sockets.addAll(List.of(ends.near(), ends.far()));
    return ends;
  }

  private static void sendAndClose(Socket socket, byte[] bytes) {
    Thread.startVirtualThread(
        () -> {
          try (socket) {
            socket.getOutputStream().write(bytes);
          } catch (IOException e) {
            throw new AssertionError(e);
          }
        });
  }
}
