package io.tidemark.system.user;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.admin.Inventory;
import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.client.Outcome;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.Write;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.wire.v1.NodeStatus;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Calls that are small to send and dear to run, on nodes with 1 GiB of heap. */
@Timeout(240)
class HeavyCallsIT {
  private static LocalCluster cluster;
  private static TidemarkClient client;

  /** One procedure writes 7 MiB, and one never returns. */
  public static class Heavy implements Application {
    static final Table BLOBS = Table.of("blobs", Table.Layout.LARGE);

    @Override
    public String name() {
      return "heavy";
    }

    @Override
    public List<Table> tables() {
      return List.of(BLOBS);
    }

    @Override
    public List<Procedure<?>> procedures() {
      return List.of(
          new Procedure<>("bulk", Long.class, Heavy::bulk),
          new Procedure<>("block", Long.class, Heavy::block));
    }

    private static Long bulk(Transaction tx, long number) {
      for (int i = 0; i < 7; i++) {
        tx.put(BLOBS, Bytes.ofLong(i), Bytes.wrap(new byte[1 << 20]));
      }
      return number;
    }

    private static Long block(Transaction tx, long number) {
      new Semaphore(0).acquireUninterruptibly();
      return number;
    }
  }

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    Path jar = folder.resolve("heavy.jar");
    try (var out = new JarOutputStream(Files.newOutputStream(jar))) {
      out.putNextEntry(new JarEntry("META-INF/services/" + Application.class.getName()));
      out.write(Heavy.class.getName().getBytes(UTF_8));
      for (Class<?> type : List.of(HeavyCallsIT.class, Heavy.class)) {
        String name = type.getName().replace('.', '/') + ".class";
        out.putNextEntry(new JarEntry(name));
        try (InputStream in = requireNonNull(type.getResourceAsStream("/" + name))) {
          in.transferTo(out);
        }
      }
    }
    cluster = LocalCluster.options().voters(3).small().application(jar).start();
    Inventory.KeyFiles keys = cluster.file().identity(new Principal("admin", Role.ADMIN));
    client =
        TidemarkClient.builder()
            .identity(Path.of(cluster.file().ca()), Path.of(keys.cert()), Path.of(keys.key()))
            .seed(cluster.file().nodes().getFirst().url().toString())
            .timeout(Duration.ofMinutes(3))
            .build();
  }

  @AfterAll
  static void stop() {
    client.close();
    cluster.close();
  }

  @Test
  void callsThatTogetherWriteMoreThanTheHeapAllCommit() {
    List<CompletableFuture<Outcome>> calls = call("bulk", 250);

    assertThat(calls).extracting(call -> call.join().id()).doesNotHaveDuplicates();
    assertThat(statuses()).hasSize(3);
  }

  @Test
  void callsThatBlockStallNoOthersAndAreNamed() {
    List<CompletableFuture<Outcome>> blocked = call("block", 64);

    client.write(Write.put("notes", Bytes.utf8("k"), Bytes.utf8("meanwhile")));

    for (CompletableFuture<Outcome> call : blocked) {
      assertThatThrownBy(call::join).hasMessageContaining("procedure block");
    }
    assertThat(statuses())
        .extracting(NodeStatus::getLimitedBy)
        .contains("execution: blocked in procedure block");
    client.write(Write.put("notes", Bytes.utf8("k"), Bytes.utf8("afterwards")));
  }

  private static List<CompletableFuture<Outcome>> call(String procedure, int times) {
    return IntStream.range(0, times)
        .mapToObj(i -> client.writeAsync(Write.call(procedure, i)))
        .toList();
  }

  private static Collection<NodeStatus> statuses() {
    return cluster.file().names().stream().map(cluster.nodes()::awaitStatus).toList();
  }
}
