package io.tidemark.system.front;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.admin.Inventory;
import io.tidemark.api.Bytes;
import io.tidemark.api.Limits;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.client.Change;
import io.tidemark.client.ClientBuilder;
import io.tidemark.client.Feed;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.lab.cluster.ClusterFile;
import io.tidemark.lab.cluster.Ports;
import io.tidemark.lab.link.Conditions;
import io.tidemark.lab.link.Link;
import io.tidemark.lab.link.LinkEmulator;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** The Java client in the surroundings that a member may give it: a slow line, an older Java. */
@ExtendWith(Rig.Shared.class)
@Timeout(180)
class JavaClientIT {
  private static final String PROGRAM =
      """
      import io.tidemark.api.*;
      import io.tidemark.client.*;
      import io.tidemark.ledger.*;
      import java.nio.file.Path;

      public class Program {
        public static void main(String[] args) {
          try (TidemarkClient client =
              TidemarkClient.builder()
                  .identity(Path.of(args[0]), Path.of(args[1]), Path.of(args[2]))
                  .seed(args[3])
                  .build()) {
            Bytes key = Bytes.utf8("old/k");
            client.transact(tx -> tx.put("java", key, Bytes.utf8("" + Runtime.version().feature())));
            var transfer = new Transfer("old/a", "old/b", 1, "EUR", null);
            System.out.println(
                "Java " + client.get("java", key, View.CURRENT).value().get().value().asUtf8()
                    + ", declined " + client.write(Write.call(Ledger.TRANSFER, transfer)).declined());
          }
        }
      }
      """;

  @Test
  void aClientThatReachesOneOfItsThreeNodesBelievesItByTheOthersSignatures(Rig rig)
      throws IOException {
    ClusterFile file = rig.cluster.file();
    String node = rig.follower();
    int closed = Ports.find(2);
    try (TidemarkClient client =
        TidemarkClient.builder()
            .identity(Path.of(file.ca()), Path.of(file.admin().cert()), Path.of(file.admin().key()))
            .node(node, file.node(node).url().toString())
            .node("second", "127.0.0.1:" + closed)
            .node("third", "127.0.0.1:" + (closed + 1))
            .build()) {
      TxId id = client.write(Write.put("lone", Bytes.utf8("k"), Bytes.EMPTY)).id();

      assertThat(client.status(id)).isEqualTo(TxStatus.COMMITTED);
    }
  }

  @Test
  void aLargeValueCrossesASlowLineInAWriteAReadAndAFeed(Rig rig) throws Exception {
    byte[] noise = new byte[Limits.VALUE_BYTES];
    new Random(1).nextBytes(noise);
    Bytes key = Bytes.utf8("k");
    Bytes value = Bytes.wrap(noise);
    // Each crossing takes 2 s, which is many times what the client waits for a pong.
    var line = Conditions.ofRoundTrip(Duration.ofMillis(10), Duration.ZERO).withBandwidth(500_000);

    try (var emulator = new LinkEmulator(1, 1);
        TidemarkClient client = behind(emulator, line, rig.cluster.file())) {
      TxId before = client.write(Write.put("slow", key, Bytes.EMPTY)).id();
      client.write(Write.put("slow", key, value));

      assertThat(client.get("slow", key, View.COMMITTED).value().map(Row::value)).contains(value);
      try (Feed feed = client.feed(before, List.of("slow"))) {
        assertThat(feed.poll(Duration.ofMinutes(1))).map(Change::value).containsExactly(value);
      }
    }
  }

  @Test
  void aProgramRunsOnJava17(Rig rig, @TempDir Path folder) throws Exception {
    Optional<Path> java = java17();
    assumeTrue(java.isPresent() || System.getenv("CI") != null, "Java 17 is not installed");
    // What Maven would give a program that depends on the client and the ledger, and more.
    String libraries =
        Arrays.stream(System.getProperty("surefire.test.class.path").split(File.pathSeparator, -1))
            .filter(
                path ->
                    !path.contains("/target/")
                        || path.matches(".*/(api|wire|client|ledger)/target/.*"))
            .collect(Collectors.joining(File.pathSeparator));
    Path source = Files.writeString(folder.resolve("Program.java"), PROGRAM);
    ToolProvider.getSystemJavaCompiler()
        .run(null, null, null, "--release", "17", "-cp", libraries, source.toString());
    Inventory cluster = rig.cluster.file();

    Inventory.KeyFiles member = rig.cluster.file().identity(new Principal("old", Role.MEMBER));

    Process program =
        new ProcessBuilder(
                java.orElseThrow().toString(),
                "-cp",
                folder + File.pathSeparator + libraries,
                "Program",
                cluster.ca(),
                member.cert(),
                member.key(),
                cluster.nodes().getFirst().url().toString())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(program.getInputStream().readAllBytes(), UTF_8))
        .contains("Java 17, declined true");
  }

  private static Optional<Path> java17() throws IOException {
    Path installed = Path.of("/usr/lib/jvm");
    try (Stream<Path> homes = Files.exists(installed) ? Files.list(installed) : Stream.empty()) {
      return homes
          .filter(home -> home.getFileName().toString().contains("-17"))
          .map(home -> home.resolve("bin/java"))
          .filter(Files::isExecutable)
          .findAny();
    }
  }

  /** A client whose connections to all nodes share one line. */
  private static TidemarkClient behind(LinkEmulator emulator, Conditions line, Inventory cluster)
      throws IOException {
    ClientBuilder builder =
        TidemarkClient.builder()
            .identity(
                Path.of(cluster.ca()),
                Path.of(cluster.admin().cert()),
                Path.of(cluster.admin().key()));
    var out = new Link(line);
    var back = new Link(line);
    for (Inventory.Node node : cluster.nodes()) {
      var address = new InetSocketAddress(node.url().getHost(), node.url().getPort());
      int port = emulator.proxy(address, out, back).getPort();
      builder.node(node.name(), "https://" + node.url().getHost() + ":" + port);
    }
    return builder.build();
  }
}
