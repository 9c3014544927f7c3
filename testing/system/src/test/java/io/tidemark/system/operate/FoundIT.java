package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.grpc.Metadata;
import io.grpc.Status.Code;
import io.grpc.StatusRuntimeException;
import io.tidemark.admin.Await;
import io.tidemark.admin.ClusterFolder;
import io.tidemark.admin.Inventory;
import io.tidemark.admin.Nodes;
import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.client.ClientBuilder;
import io.tidemark.client.HistoryBreak;
import io.tidemark.client.KeptHeads;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.Write;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.lab.cluster.Ports;
import io.tidemark.log.Membership;
import io.tidemark.replica.founding.FoundingOrder;
import io.tidemark.server.config.ConfigFile;
import io.tidemark.server.founding.DiskLabelFile;
import io.tidemark.server.identity.CertificateAuthority;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.FoundRequest;
import io.tidemark.wire.v1.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Founds clusters as on several machines: each node runs from a copy of its folder, with a logbook
 * of its own, and {@code found} reaches it only over the network.
 */
class FoundIT {
  private static final List<String> NODES = List.of("a-1", "a-2");

  @TempDir Path folder;
  private Shell shell;
  private final Map<Path, Shell.Job> running = new HashMap<>();

  @BeforeEach
  void init() throws IOException {
    shell = new Shell(folder);
    int port = Ports.find(6);
    shell.ok(
        "tidemark init --dir prod --memory 128MiB --archive %s a=127.0.0.1:%d,127.0.0.1:%d"
            .formatted(Files.createDirectory(folder.resolve("archive")).toUri(), port, port + 3));
  }

  @AfterEach
  void powerOff() throws IOException {
    for (var node : running.entrySet()) {
      node.getValue().close();
      LocalCluster.delete(ConfigFile.read(node.getKey()).witness());
    }
    running.clear();
  }

  @Test
  void reinstalledMachinesWaitAndNeverPassForTheOldCluster() throws IOException {
    shell.ok("cp -r prod stale");
    install("prod", "first");
    shell.eventually("tidemark status --dir prod", "tidemark found");
    FoundingOrder order = orderFor("first");
    assertThat(shell.ok("tidemark found --dir prod"))
        .contains("Founded history " + order.history());
    shell.ok("tidemark put --dir prod notes k v");
    assertThat(shell.ok("tidemark found --dir prod")).contains("founded already");
    shell.ok("tidemark archive sync --dir prod");
    powerOff();

    install("prod", "second");

    assertRefused("prod", "founded already, as history " + order.history());
    assertRefused("stale", "the archive holds");
    assertThatThrownBy(() -> deliver(order, prod().authority()))
        .hasMessageContaining("another disk");
    shell.eventually("tidemark status --dir prod", "restore a backup");
    assertThat(statusOf("prod").getHistory()).isEmpty();

    // With the archive gone too, the stale folder knows no better. The real one refuses the result.
    shell.ok("find archive -mindepth 1 -delete");
    assertThat(shell.ok("tidemark found --dir stale")).doesNotContain(order.history().hex());
    assertThat(shell.run("tidemark get --dir prod notes k").output()).contains("founded again");
    Shell.Result status = shell.run("tidemark status --dir prod");
    assertThat(status.output()).contains("founded again");
    assertThat(status.exitCode()).isNotZero();
  }

  @Test
  void anInterruptedFoundingIsFinishedOnTheSameDisksOnly() throws IOException {
    shell.ok("cp -r prod first");
    start("first/a-1");
    var _ = statusOf("prod");
    assertThat(shell.run("tidemark found --dir prod --timeout 1").output())
        .contains("no answer from", "a-2");
    assertThat(prod().pin().read()).isEmpty();
    start("first/a-2");
    shell.eventually("tidemark status --dir prod", "a-1, a-2 are empty");

    // The command dies after it has reached one node.
    FoundingOrder order = orderFor("first");
    assertThatThrownBy(() -> deliver(order, CertificateAuthority.create("other")))
        .hasMessageContaining("has not signed");
    prod().pin().pinPending(order);
    deliver(order, prod().authority());
    powerOff();

    shell.ok("cp -r prod spare");
    start("first/a-1", "spare/a-2");
    assertRefused("prod", "on other disks than those of a-2");
    powerOff();

    start("first/a-1", "first/a-2");
    assertThat(shell.ok("tidemark found --dir prod --timeout 120"))
        .contains("Founded history " + order.history());
  }

  @Test
  void aRestoreIsFoundedAsAChildOfItsHistoryAndNeverOnEmptyNodes() throws IOException {
    start("prod/a-1", "prod/a-2"); // In place, where init has written the order.
    shell.eventually("tidemark put --dir prod notes k kept", "Committed");
    shell.eventually("tidemark get --dir prod --node a-1 notes k --view linearizable", "kept");
    String parent = statusOf("prod").getHistory();
    assertThat(shell.ok("tidemark found --dir prod")).contains("founded already", parent);
    shell.ok("tidemark backup --dir prod saved");
    TxId pastTheCut;
    KeptHeads heads;
    try (TidemarkClient bank = client("prod").build()) {
      pastTheCut = bank.write(Write.put("notes", Bytes.utf8("k"), Bytes.utf8("lost"))).id();
      bank.signedHeadAsync(Duration.ofMinutes(1)).join();
      heads = bank.heads();
    }
    shell.ok("tidemark archive sync --dir prod");
    powerOff();
    shell.ok("tidemark init --dir next --from prod");
    install("next", "machines");
    assertRefused("next", "no node has been restored");
    // On the administrator's machine.
    TakeOver.acceptingLosses(shell, "tidemark restore saved next/a-1/node.toml");
    assertRefused("next", "none runs on the data in");
    powerOff();

    shell.ok("rm -r machines/a-2/data");
    assertThat(TakeOver.acceptingLosses(shell, "tidemark restore saved machines/a-2/node.toml"))
        .contains("taken the archive over");
    start("machines/a-1", "machines/a-2");
    shell.eventually("tidemark status --dir next", "a-2 holds a restore");

    assertThat(shell.ok("tidemark found --dir next")).contains("as restored on a-2");
    shell.ok("tidemark archive sync --dir next");
    List<HistoryBreak> breaks = new CopyOnWriteArrayList<>();
    try (TidemarkClient bank = client("next").heads(heads).onBreak(breaks::add).build()) {
      // The bank's head is past the cut. It is told so, and the cluster does not stop.
      bank.write(Write.put("notes", Bytes.utf8("other"), Bytes.utf8("v")));
      assertThat(breaks)
          .singleElement()
          .matches(news -> news.lost().orElseThrow().compareTo(pastTheCut) >= 0);
    }
    assertThat(shell.run("tidemark tx --dir next " + pastTheCut).output()).contains("LOST");
    assertThat(shell.ok("tidemark get --dir next --node a-1 notes k")).contains("kept");
    NodeStatus restored = statusOf("next");
    assertThat(restored.getHistory()).isNotEmpty().isNotEqualTo(parent);
    assertThat(restored.getAncestors(0).getHistory()).isEqualTo(parent);
  }

  private void assertRefused(String cluster, String why) throws IOException {
    Shell.Result result = shell.run("tidemark found --timeout 120 --dir " + cluster);
    assertThat(result.output()).contains(why);
    assertThat(result.exitCode()).isOne();
  }

  private void install(String cluster, String machines) throws IOException {
    Files.createDirectory(folder.resolve(machines));
    for (String node : NODES) {
      shell.ok("cp -a %s/%s %s/".formatted(cluster, node, machines));
      start(machines + "/" + node);
    }
  }

  private void start(String... machines) throws IOException {
    for (String machine : machines) {
      String command =
          "TIDEMARK_LOGBOOKS=%s/logbooks tidemark start %<s/node.toml".formatted(machine);
      running.put(folder.resolve(machine + "/node.toml"), shell.start(Shell.PATIENTLY + command));
    }
  }

  private ClusterFolder prod() throws IOException {
    return ClusterFolder.open(folder.resolve("prod"));
  }

  private FoundingOrder orderFor(String machines) throws IOException {
    var disks = new TreeMap<String, String>();
    for (String node : NODES) {
      Path data = folder.resolve(machines).resolve(node).resolve("data");
      disks.put(
          node, Await.value("a label", Duration.ofMinutes(2), () -> DiskLabelFile.peek(data)).id());
    }
    return new FoundingOrder(prod().authority().cluster(), Membership.NEWEST_PROTOCOL, disks, null);
  }

  private void deliver(FoundingOrder order, CertificateAuthority signer) throws IOException {
    var signature = ByteString.copyFrom(signer.signStatement(order.text()));
    var request = FoundRequest.newBuilder().setOrder(order.text()).setSignature(signature).build();
    try (Nodes nodes = connect("prod")) {
      Await.until("an answer to the order", Duration.ofMinutes(2), () -> takes(request, nodes));
    }
  }

  /** Throws a refusal. A node that takes an order opens its port again, and may lose the reply. */
  private static boolean takes(FoundRequest request, Nodes nodes) {
    try {
      var _ = nodes.stub("a-1", Duration.ofMinutes(1)).found(request);
      return true;
    } catch (StatusRuntimeException e) {
      Metadata trailers = e.getTrailers();
      boolean isAnswer = trailers != null && trailers.containsKey(Wire.FAILURE_TRAILER);
      if (isAnswer || e.getStatus().getCode() != Code.UNAVAILABLE) {
        throw e;
      }
      return false;
    }
  }

  private NodeStatus statusOf(String cluster) throws IOException {
    try (Nodes nodes = connect(cluster)) {
      return nodes.awaitStatus("a-1");
    }
  }

  private ClientBuilder client(String cluster) throws IOException {
    Path certs = folder.resolve(cluster).resolve("certs");
    ClientBuilder builder =
        TidemarkClient.builder()
            .identity(
                certs.resolve("ca.pem"), certs.resolve("admin.pem"), certs.resolve("admin.key"));
    Inventory.read(folder.resolve(cluster))
        .nodes()
        .forEach(node -> builder.node(node.name(), node.url().toString()));
    return builder;
  }

  private Nodes connect(String cluster) throws IOException {
    Inventory inventory = Inventory.read(folder.resolve(cluster));
    return new Nodes(() -> inventory);
  }
}
