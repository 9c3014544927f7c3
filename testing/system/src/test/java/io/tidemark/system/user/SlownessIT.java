package io.tidemark.system.user;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.tidemark.admin.Await;
import io.tidemark.admin.Inventory;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.cli.Main;
import io.tidemark.client.Outcome;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TxHandle;
import io.tidemark.client.Write;
import io.tidemark.lab.cluster.FaultyDisk;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.lab.link.Conditions;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.Open;
import io.tidemark.ledger.Transfer;
import io.tidemark.wire.v1.ExplainRequest;
import io.tidemark.wire.v1.StatusRequest;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code status} and {@code explain} on three real nodes, with one fault after another. */
@Timeout(300)
class SlownessIT {
  /** How soon {@code status} must name a cause. */
  private static final Duration PROMPTLY = Duration.ofSeconds(10);

  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final String MESSAGE = "for your eyes only";

  @AutoClose static LocalCluster cluster;
  @AutoClose static TidemarkClient alder;
  @AutoClose static TidemarkClient birch;
  static String leader;
  static List<String> followers;

  private record Printed(int exit, String text) {
    JsonNode json() {
      try {
        return Json.MAPPER.readTree(text);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Keeps so many calls under way until it is closed. */
  private static final class Traffic implements AutoCloseable {
    private final int width;
    private final Semaphore room;
    private final Thread thread;

    Traffic(int width, Supplier<CompletableFuture<?>> call) {
      this.width = width;
      room = new Semaphore(width);
      thread = Thread.ofPlatform().daemon().start(() -> send(call));
    }

    private void send(Supplier<CompletableFuture<?>> call) {
      while (!Thread.currentThread().isInterrupted()) {
        room.acquireUninterruptibly();
        var _ = call.get().whenComplete((_, _) -> room.release());
      }
    }

    @Override
    public void close() {
      thread.interrupt();
      Uninterruptibles.joinUninterruptibly(thread);
      room.acquireUninterruptibly(width);
    }
  }

  @BeforeAll
  static void start() throws IOException {
    assumeTrue(FaultyDisk.isAvailable(), "needs a C compiler");
    cluster = LocalCluster.options().voters(3).small().faultyDisks(true).start();
    leader = cluster.nodes().awaitLeader();
    followers = cluster.network().others(List.of(leader));
    try (TidemarkClient operator = connect(new Principal("operator", Role.OPERATOR))) {
      var accounts =
          Stream.of("alder/1", "birch/1")
              .map(name -> new Open.NewAccount(name, "EUR", 1L << 40, null));
      operator.write(Write.call(Ledger.OPEN, new Open(accounts.toList())));
    }
    alder = connect(new Principal("alder", Role.MEMBER));
    birch = connect(new Principal("birch", Role.MEMBER));
  }

  @AfterEach
  void mend() throws IOException {
    cluster.network().heal();
    for (String node : cluster.file().names()) {
      disk(node).mend();
    }
  }

  @Test
  void statusNamesEachFaultInTurnAndNothingInBetween() throws IOException {
    String sick = followers.getLast();
    try (var _ = new Traffic(10, () -> alder.writeAsync(pay("alder", 1)))) {
      Await.until("the first waits", PATIENCE, () -> run("status").text.contains("at p50"));
      awaitCauses("no cause", PATIENCE, List::isEmpty);
      assertThat(run("status").text)
          .containsPattern("Waits +.* at p50")
          .containsPattern(sick + " .* \\d\\.\\d\\.\\d");

      disk(sick).slow(Duration.ofMillis(150));
      expect("disk " + sick);

      try (var _ = new Traffic(1, () -> CompletableFuture.runAsync(() -> withholdCores(sick)))) {
        awaitSoleCause("processor " + sick);
      }
      awaitCauses("no cause", PATIENCE, List::isEmpty);

      List<String> others = cluster.network().others(List.of(sick));
      Conditions far = Conditions.ofRoundTrip(Duration.ofMillis(400), Duration.ZERO);
      cluster.network().change(List.of(sick), others, _ -> far);
      cluster.network().change(others, List.of(sick), _ -> far);
      expect("link " + sick);

      try (var threads = Executors.newVirtualThreadPerTaskExecutor();
          var _ = new Traffic(20, () -> CompletableFuture.runAsync(SlownessIT::count, threads))) {
        awaitCause("hot_key counts birch/hot");
      }
      awaitCauses("no cause", PATIENCE, List::isEmpty);

      try (var _ = new Traffic(20_000, () -> birch.writeAsync(pay("birch", 1)))) {
        awaitCause("flood birch");
        assertThat(run("status", "--as=alder").text).doesNotContain("birch");
      }
      awaitCauses("no cause", PATIENCE, List::isEmpty);
    }
  }

  @Test
  void explainSaysWhereASlowPaymentWaitedAndForWhom() throws IOException {
    disk(followers.getFirst()).slow(Duration.ofMillis(600));
    disk(followers.getLast()).slow(Duration.ofSeconds(1).plusMillis(500));
    Outcome paid = alder.write(pay("alder", 7654321).withRequestId("slow"));
    mend();

    JsonNode story = run("explain", "--json", "--bank=alder", "slow").json();
    assertThat(story.path("outcome").asText()).isEqualTo("committed");
    assertThat(story.path("txid").asText()).isEqualTo(paid.id().toString());
    // The client may have sent it to a second node too, which then waited only for the rest.
    JsonNode longest =
        story
            .path("attempts")
            .valueStream()
            .max(Comparator.comparingDouble(each -> each.path("wait_ms").asDouble()))
            .orElseThrow();
    assertThat(longest.at("/stages/commit_ms").asDouble()).isGreaterThan(300);
    assertThat(story.path("waited_for").valueStream().map(JsonNode::asText))
        .isNotEmpty()
        .isSubsetOf(followers);
    assertThat(run("explain", "--as=alder", paid.id().toString()).text)
        .contains("slow of alder", "for a majority", "Waited for")
        .doesNotContain("7654321", MESSAGE);
    assertThat(run("explain", "--as=birch", paid.id().toString()).text)
        .contains("Committed", "none is noted")
        .doesNotContain("alder");
  }

  @Test
  void explainGivesEachOutcomeItsReasonAndExitCode() {
    Outcome declined = alder.write(pay("alder", 1L << 50).withRequestId("poor"));
    assertThatThrownBy(() -> alder.write(pay("birch", 1).withRequestId("theft")))
        .isInstanceOf(TidemarkException.class);
    alder.cancel("never");

    assertExplains(4, "Declined: insufficient_funds", "--bank=alder", "poor");
    assertExplains(4, "Declined: insufficient_funds", "--as=alder", declined.id().toString());
    assertExplains(3, "Refused: FORBIDDEN", "--as=alder", "--bank=alder", "theft");
    assertExplains(4, "Cancelled", "--bank=alder", "never");
    assertExplains(3, "has not run", "--bank=birch", "poor");
    assertThat(run("explain", declined.id().term() + ".999999999").exit).isEqualTo(3);
    assertThat(run("explain", "poor").exit).isEqualTo(2);
  }

  @Test
  void explainNamesThoseForWhomAPendingWriteWaits() throws IOException {
    assertThatThrownBy(() -> alder.write(pay("birch", 1).withRequestId("resent")))
        .isInstanceOf(TidemarkException.class);
    for (String follower : followers) {
      disk(follower).slow(PATIENCE); // Until it is mended, so the write stays Pending.
    }
    TxHandle write = alder.submit(pay("alder", 1).withRequestId("resent"));

    Await.until(
        "a Pending write's story",
        PROMPTLY,
        () -> {
          Printed story = run("explain", write.id().toString());
          return story.exit == 5
              && story.text.contains(String.join(", ", new TreeSet<>(followers)));
        });
    Await.until(
        "the same by its request ID, whatever became of an earlier attempt",
        PROMPTLY,
        () -> {
          JsonNode story = run("explain", "--json", "--bank=alder", "resent").json();
          assertThat(story.get("outcome").asText()).isIn("pending", "unknown");
          return story.get("outcome").asText().equals("pending");
        });
    mend();
    cluster.nodes().awaitHealthy(cluster.file().names());
  }

  @Test
  void theNodesTellABankNothingOfAnothersRequests() {
    var question =
        ExplainRequest.newBuilder().setIdentity("alder").setRequestId(ByteString.copyFromUtf8("x"));
    for (StatusRequest.Builder request :
        List.of(
            StatusRequest.newBuilder().setExplain(question),
            StatusRequest.newBuilder().setSupport(true))) {
      assertThatThrownBy(birch.admin().statusAsync(leader, request.build(), PATIENCE)::join)
          .hasMessageContaining("only an administrator or an auditor");
    }
    assertThatThrownBy(() -> birch.admin().lookUp(leader, "alder", "x"))
        .hasMessageContaining("only an administrator or an auditor");
    assertThat(run("explain", "--as=birch", "--bank=alder", "x").exit).isEqualTo(1);
  }

  @Test
  void aBundleHasEveryNodeAndNothingOfAPayment(@TempDir Path folder) throws IOException {
    alder.write(pay("alder", 1L << 50).withRequestId("a-private-name"));
    Path file = folder.resolve("support.zip");

    assertThat(run("status", "--bundle=" + file).exit).isZero();
    assertThat(run("status", "--bundle=" + file).exit).isEqualTo(2);
    Map<String, String> parts = new TreeMap<>();
    try (var zip = new ZipFile(file.toFile())) {
      for (ZipEntry entry : Collections.list(zip.entries())) {
        parts.put(entry.getName(), new String(zip.getInputStream(entry).readAllBytes(), UTF_8));
      }
    }
    for (String node : cluster.file().names()) {
      assertThat(parts.get(node + "/metrics.txt")).contains("tidemark_committed_seqno");
      assertThat(parts.get(node + "/threads.txt")).contains("log-writer");
      assertThat(parts.get(node + "/status.json")).contains("\"release\"");
      assertThat(parts).containsKeys(node + "/vitals.jsonl", node + "/machine.json");
    }
    assertThat(parts.values())
        .allSatisfy(
            text ->
                assertThat(text)
                    .doesNotContain("a-private-name", "alder/1", MESSAGE, "PRIVATE KEY"));
  }

  private static void assertExplains(int exit, String words, String... arguments) {
    Printed story = run(Lists.asList("explain", arguments).toArray(String[]::new));
    assertThat(story.text).contains(words);
    assertThat(story.exit).isEqualTo(exit);
  }

  /** The cause must also go once the fault is mended. */
  private void expect(String cause) throws IOException {
    awaitSoleCause(cause);
    mend();
    awaitCauses("no cause", PATIENCE, List::isEmpty);
  }

  /** The cause must show in time, and come to stand alone. */
  private static void awaitSoleCause(String cause) {
    awaitCause(cause);
    awaitCauses("only " + cause, PATIENCE, List.of(cause)::equals);
  }

  /**
   * One turn of a host that runs a node for a third of the time. A third of what a nearly idle node
   * uses, as {@code fault starve} leaves it, can be too little to answer {@code status} at all.
   */
  private static void withholdCores(String node) {
    cluster.process(node).pause();
    Await.sleep(Duration.ofMillis(100));
    cluster.process(node).resume();
    Await.sleep(Duration.ofMillis(50));
  }

  private static void awaitCause(String cause) {
    awaitCauses(cause, PROMPTLY, causes -> causes.contains(cause));
  }

  private static void awaitCauses(String what, Duration limit, Predicate<List<String>> wanted) {
    long startNanos = System.nanoTime();
    try {
      Await.until(what, limit, () -> wanted.test(causes()));
    } catch (Await.Timeout e) {
      Stream<String> vitals =
          cluster.nodes().statuses(cluster.file().names()).values().stream()
              .map(node -> node.getNode() + " " + node.getVitals().toString().replace('\n', ' '));
      throw new AssertionError(run("status").text + vitals.toList(), e);
    }
    System.out.printf("%s after %.1f s%n", what, (System.nanoTime() - startNanos) / 1e9);
  }

  private static List<String> causes() {
    Await.sleep(Duration.ofMillis(300));
    return run("status", "--json")
        .json()
        .path("causes")
        .valueStream()
        .map(
            cause ->
                Stream.concat(Stream.of(cause.path("kind")), cause.path("subjects").valueStream())
                    .map(JsonNode::asText)
                    .collect(Collectors.joining(" ")))
        .toList();
  }

  private static void count() {
    Bytes key = Bytes.utf8("birch/hot");
    birch.transact(
        tx -> {
          long count = tx.get("counts", key).map(old -> Long.parseLong(old.asUtf8())).orElse(0L);
          tx.put("counts", key, Bytes.utf8(Long.toString(count + 1)));
        });
  }

  private static Write pay(String payer, long amount) {
    String payee = payer.equals("alder") ? "birch/1" : "alder/1";
    return Write.call(Ledger.TRANSFER, new Transfer(payer + "/1", payee, amount, "EUR", MESSAGE));
  }

  private static FaultyDisk disk(String node) {
    return cluster.process(node).disk().orElseThrow();
  }

  private static Printed run(String... arguments) {
    var out = new StringWriter();
    var all =
        Stream.concat(
            Stream.of(arguments), Stream.of("--dir=" + cluster.folder().root(), "--timeout=60"));
    int exit = Main.commandLine().setOut(new PrintWriter(out)).execute(all.toArray(String[]::new));
    return new Printed(exit, out.toString());
  }

  private static TidemarkClient connect(Principal who) throws IOException {
    Inventory.KeyFiles keys = cluster.file().identity(who);
    return TidemarkClient.builder()
        .identity(Path.of(cluster.file().ca()), Path.of(keys.cert()), Path.of(keys.key()))
        .seed(cluster.file().node(leader).url().toString())
        .timeout(PATIENCE)
        .build();
  }
}
