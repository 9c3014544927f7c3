package io.tidemark.system.user;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.admin.Await;
import io.tidemark.admin.Inventory;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.client.ClientBuilder;
import io.tidemark.client.Outcome;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Call;
import io.tidemark.wire.v1.Mutation;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.Status;
import io.tidemark.wire.v1.WriteRequest;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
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

  /** One procedure writes 7 MiB, one takes 2 s, and one never returns. */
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
          new Procedure<>("slow", String.class, Heavy::slow),
          new Procedure<>("block", Long.class, Heavy::block));
    }

    private static Long bulk(Transaction tx, long number) {
      for (int i = 0; i < 7; i++) {
        tx.put(BLOBS, Bytes.ofLong(i), Bytes.wrap(new byte[1 << 20]));
      }
      return number;
    }

    /**
     * Makes the given file, to show that it has begun. It takes 2 s, and ends once there is a file
     * "go" beside it.
     */
    private static String slow(Transaction tx, String file) {
      try {
        Files.writeString(Path.of(file), "");
        Thread.sleep(2000);
        while (Files.notExists(Path.of(file).resolveSibling("go"))) {
          Thread.sleep(10);
        }
      } catch (IOException | InterruptedException e) {
        throw new IllegalStateException(e);
      }
      tx.put(BLOBS, Bytes.utf8("slow"), Bytes.EMPTY);
      return "done";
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
    client =
        asAdmin()
            .seed(cluster.file().nodes().getFirst().url().toString())
            .timeout(Duration.ofMinutes(3))
            .build();
  }

  private static ClientBuilder asAdmin() throws IOException {
    Inventory.KeyFiles keys = cluster.file().identity(new Principal("admin", Role.ADMIN));
    return TidemarkClient.builder()
        .identity(Path.of(cluster.file().ca()), Path.of(keys.cert()), Path.of(keys.key()));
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

  @Test
  void aStoppingLeaderAnswersTheSlowCallsThatItHasTakenAndRefusesNewWrites(@TempDir Path folder)
      throws IOException {
    String leader = cluster.nodes().awaitLeader();
    var stub = cluster.nodes().stub(leader, Duration.ofMinutes(1));
    List<Path> begun = List.of(folder.resolve("unary"), folder.resolve("session"));
    var call = Call.newBuilder().setProcedure("slow");
    call.setArguments(Wire.bytes(Json.write(begun.getFirst().toString())));
    var request = WriteRequest.newBuilder().setCall(call).build();

    try (var pinned = asAdmin().node(leader, cluster.file().node(leader).url().toString()).build();
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      // It connects first, as that must not come out of the other call's time limit.
      pinned.version(View.LINEARIZABLE);
      var unary = CompletableFuture.supplyAsync(() -> stub.write(request), threads);
      var onSession = pinned.writeAsync(Write.call("slow", begun.getLast().toString()));
      Await.until(
          "both calls to run", Duration.ofMinutes(1), () -> begun.stream().allMatch(Files::exists));

      threads.execute(cluster.process(leader)::stop);

      var delete = Mutation.newBuilder().setTable("notes").setKey(Wire.bytes(Bytes.utf8("k")));
      var quick = WriteRequest.newBuilder();
      quick.getCommitBuilder().addMutations(delete.setDelete(true));
      // A write that is taken before the stop may wait behind the slow calls, so none is awaited.
      var refusals = new ConcurrentLinkedQueue<String>();
      Await.until(
          "a refusal",
          Duration.ofMinutes(1),
          () -> {
            var _ =
                CompletableFuture.supplyAsync(() -> stub.write(quick.build()), threads)
                    .handle((_, failure) -> failure != null && refusals.add(failure.getMessage()));
            return !refusals.isEmpty();
          });
      assertThat(refusals.peek()).contains("this node is stopping; nothing was written");
      Files.createFile(folder.resolve("go"));
      assertThat(unary.join().getStatus()).isEqualTo(Status.STATUS_COMMITTED);
      assertThat(onSession.join().result(String.class)).isEqualTo("done");
    } finally {
      cluster.start(List.of(leader));
      cluster.nodes().awaitHealthy(cluster.file().names());
    }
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
