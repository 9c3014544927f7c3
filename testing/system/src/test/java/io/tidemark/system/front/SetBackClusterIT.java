package io.tidemark.system.front;

import static io.tidemark.system.front.HeadsIT.SIGNED;
import static io.tidemark.system.front.HeadsIT.UNSIGNED;
import static io.tidemark.system.front.HeadsIT.header;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.admin.Await;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.api.history.CarriedHead;
import io.tidemark.api.history.Head;
import io.tidemark.client.ClientBuilder;
import io.tidemark.client.HistoryBreak;
import io.tidemark.client.KeptHeads;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.lab.cluster.ClusterFile;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.system.operate.Shell;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.TransferLeaderRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Machines return from old images, so that only clients know what was Committed since. */
@Timeout(400)
class SetBackClusterIT {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final Bytes KEY = Bytes.utf8("payment");
  private static final String READ = "/v1/kv/notes/payment?view=linearizable";

  @TempDir Path folder;
  private LocalCluster cluster;
  private Shell shell;
  private List<String> all;
  private int timesOutOfTouch;

  @BeforeEach
  void start() throws IOException {
    cluster = LocalCluster.options().voters(3).small().folder(folder.resolve("c")).start();
    shell = new Shell(folder);
    all = cluster.file().names();
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aResumedSnapshotAndALaggardWaitForTheHolderAndTheWriteComesBack() throws IOException {
    String holder = cluster.nodes().awaitLeader();
    List<String> others = cluster.network().others(List.of(holder));
    String resumed = others.getLast();
    cluster.process(others.getFirst()).kill();
    takeImage(resumed);
    cluster.nodes().awaitHealthy(List.of(holder, resumed));

    try (TidemarkClient client = client().build()) {
      String paid =
          shell.ok("tidemark put notes payment paid --dir c --node " + holder).split(" ", 2)[0];
      assertThat(client.status(TxId.parse(paid))).isEqualTo(TxStatus.COMMITTED);
      awaitSignedHeadInFile("tidemark tx --dir c --node %s %s".formatted(holder, paid));
      cluster.process(holder).kill();
      putImageBack(resumed);
      // Apart until each has been shown a head, so that the test need not race their election.
      cluster.network().partition(List.of(resumed));
      cluster.start(others);
      assertThat(shell.run("tidemark tx --dir c " + paid).output()).contains("UNAVAILABLE");
      cluster.network().heal();

      awaitStopped(others);
      Shell.Result status = shell.run("tidemark status --dir c");
      assertThat(status.exitCode()).isEqualTo(6);
      assertThat(status.output())
          .containsPattern("Missing +\\S+, held by .*" + holder)
          .doesNotContain("empty");

      cluster.start(List.of(holder));
      cluster.nodes().awaitHealthy(all);
      assertThat(client.status(TxId.parse(paid))).isEqualTo(TxStatus.COMMITTED);
      try (TidemarkClient moved = clientOf(others).heads(client.heads()).build()) {
        assertThat(moved.status(TxId.parse(paid))).isEqualTo(TxStatus.COMMITTED);
      }
      assertThat(shell.ok("tidemark get notes payment --dir c --node " + resumed))
          .startsWith("paid");
      Await.until("any hand-over of the lead to end", PATIENCE, this::isWell);
    }
  }

  private boolean isWell() {
    try {
      Shell.Result status = shell.run("tidemark status --dir c");
      assertThat(status.output()).doesNotContain("Missing");
      if (status.exitCode() != 0) {
        assertThat(status.output())
            .containsPattern(
                "waiting for (an election|a majority to (hold its first|renew)|its successor)|out of touch");
      }
      // The command does not ask all nodes at one instant, so it can catch a hand-over half done.
      timesOutOfTouch += status.output().contains("out of touch") ? 1 : 0;
      assertThat(timesOutOfTouch).as(status.output()).isLessThanOrEqualTo(2);
      return status.exitCode() == 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void oldImagesThatIssuedAnIdAgainStopAtItsSignedHeadUntilRecoverGivesItUp() throws IOException {
    for (String node : all) {
      cluster.process(node).kill();
    }
    for (String node : all) {
      takeImage(node);
    }
    restart();
    TxId paid;
    KeptHeads kept;
    try (TidemarkClient client = client().build()) {
      paid = client.write(Write.put("notes", KEY, Bytes.utf8("paid"))).id();
      client.signedHeadAsync(PATIENCE).join();
      kept = KeptHeads.parse(client.heads().toString());
    }
    HttpResponse<String> heads = get("/v1/head");
    awaitSignedHeadInFile("tidemark tx --dir c " + paid);

    for (String node : all) {
      putImageBack(node);
    }
    restart();
    try (TidemarkClient newcomer = client().build()) {
      Await.until(
          "the ID to be passed again",
          PATIENCE,
          () ->
              newcomer.write(Write.put("notes", Bytes.utf8("other"), KEY)).id().seqno()
                  > paid.seqno());
      assertThat(get(READ + "&after=" + paid, UNSIGNED, header(heads, UNSIGNED)).body())
          .contains("LOST");
      newcomer.write(Write.put("notes", Bytes.utf8("other"), KEY));
    }

    assertThat(shell.run("tidemark status --dir c").exitCode()).isEqualTo(6);
    awaitStopped(all);
    var status = new Https.Answer(200, shell.run("tidemark status --dir c --json").output()).json();
    assertThat(status.at("/stop/kind").asText()).isEqualTo("FORKED");
    assertThat(TxId.parse(status.at("/stop/missing/0/txid").asText())).isGreaterThanOrEqualTo(paid);
    assertThat(Rig.probe(cluster, all.getFirst(), "/readyz").body())
        .contains("[-]history failed", "forked");
    assertThat(Rig.probe(cluster, all.getFirst(), "/metrics").body())
        .contains("tidemark_stopped 1");

    List<HistoryBreak> breaks = new CopyOnWriteArrayList<>();
    try (TidemarkClient client = client().heads(kept).onBreak(breaks::add).build()) {
      assertThatThrownBy(() -> client.status(paid))
          .isInstanceOfSatisfying(
              TidemarkException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.LOST));
      String lost = String.join(",", status.at("/stop/missing").findValuesAsText("txid"));
      String recover = "tidemark recover --dir c --accept-risk --give-up " + lost;
      shell.runKeeping(recover + " " + String.join(" ", all)).succeeded();
      awaitLastingLeader();
      cluster.nodes().confirmRevocations();
      assertThat(client.get("notes", KEY, View.LINEARIZABLE).value()).isEmpty();
      assertThat(breaks)
          .singleElement()
          .matches(news -> news.lost().orElseThrow().compareTo(paid) >= 0);
    }
    EveryCall.assertThatNoneHidesTheLoss(cluster.file(), all.getFirst(), header(heads, UNSIGNED));
    HttpResponse<String> refused = get(READ, SIGNED, header(heads, SIGNED));
    assertThat(refused.statusCode()).isEqualTo(410);
    assertThat(get(READ, SIGNED, header(refused, SIGNED)).statusCode()).isEqualTo(404);
    assertThat(shell.ok("tidemark put notes payment again --dir c")).contains("recovered", "LOST");
    assertThat(shell.ok("tidemark status --dir c")).doesNotContain("LOST");
  }

  /** After a restart, old heads are compared with the log on disk, and not that in memory. */
  @Test
  void aClusterThatOnlyRestartedAcceptsEveryHeadThatItEverSigned() throws IOException {
    List<String> old = new ArrayList<>();
    try (TidemarkClient client = client().build()) {
      for (int burst = 1; burst <= 20; burst++) {
        Stream.generate(() -> client.writeAsync(Write.put("notes", KEY, KEY)))
            .limit(10L * burst)
            .toList()
            .forEach(CompletableFuture::join);
        old.add(header(get("/v1/head"), SIGNED));
      }
      for (String node : all) {
        cluster.process(node).stop();
        cluster.powerOff(node);
      }
      restart();

      for (String head : old) {
        assertThat(get(READ, SIGNED, head).statusCode()).isEqualTo(200);
      }
      Head first = CarriedHead.parse(old.getFirst()).head();
      var altered = CarriedHead.unsigned(new Head(first.epoch(), first.id(), ~first.logHash()));
      assertThat(get(READ, UNSIGNED, altered.token()).statusCode()).isEqualTo(410);
      client.write(Write.put("notes", KEY, KEY));
    }
  }

  /** A command waits only half a second for a signature, and otherwise leaves it to the next. */
  private void awaitSignedHeadInFile(String command) throws IOException {
    Path file = folder.resolve("c").resolve(cluster.file().cluster() + ".heads");
    do {
      shell.ok(command);
    } while (KeptHeads.parse(Files.readString(file)).awaitsSignature());
  }

  private void awaitStopped(List<String> nodes) {
    for (String node : nodes) {
      Await.until(
          node + " to stop",
          PATIENCE,
          () -> cluster.nodes().status(node).filter(NodeStatus::hasStop).isPresent());
    }
  }

  private void restart() throws IOException {
    cluster.start(all);
    awaitLastingLeader();
  }

  /** Unless it is told to stay, a leader soon hands over to a node that is better placed. */
  private void awaitLastingLeader() {
    cluster.nodes().awaitHealthy(all);
    String leader = cluster.nodes().awaitLeader();
    var stay = TransferLeaderRequest.newBuilder().setTo(leader).build();
    var _ = cluster.nodes().stub(leader, PATIENCE).transferLeader(stay);
  }

  /** All that a node's machine keeps, in memory-backed storage too. */
  private List<Path> machine(String node) {
    return List.of(
        Path.of(cluster.file().node(node).data()),
        cluster.process(node).logbooks(),
        NodeConfig.defaultWitness(cluster.file().cluster(), node));
  }

  private void takeImage(String node) throws IOException {
    boolean runs = cluster.process(node).isAlive();
    if (runs) {
      cluster.process(node).pause();
    }
    for (Path part : machine(node)) {
      shell.ok("cp -a '%s' '%s'".formatted(part, image(node, part)));
    }
    if (runs) {
      cluster.process(node).resume();
    }
  }

  private void putImageBack(String node) throws IOException {
    cluster.process(node).kill();
    for (Path part : machine(node)) {
      LocalCluster.delete(part);
      shell.ok("cp -a '%s' '%s'".formatted(image(node, part), part));
      // A birth mark tells copied files from the image that they stand for here.
      shell.ok("find '%s' -name 'born-*' -delete".formatted(part));
    }
  }

  private Path image(String node, Path part) throws IOException {
    return Files.createDirectories(folder.resolve(node)).resolve(part.getFileName());
  }

  private HttpResponse<String> get(String target, String... headers) throws IOException {
    ClusterFile file = cluster.file();
    try (var https =
        new Https(file, all.getFirst(), file.adminCredential(), HttpClient.Version.HTTP_2)) {
      return https.send("GET", target, "", BodyHandlers.ofString(), headers);
    }
  }

  private ClientBuilder client() {
    return clientOf(all);
  }

  private ClientBuilder clientOf(List<String> nodes) {
    ClusterFile file = cluster.file();
    ClientBuilder builder =
        TidemarkClient.builder()
            .identity(
                Path.of(file.ca()), Path.of(file.admin().cert()), Path.of(file.admin().key()));
    nodes.forEach(node -> builder.node(node, file.node(node).url().toString()));
    return builder;
  }
}
