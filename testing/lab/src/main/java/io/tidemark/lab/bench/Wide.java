package io.tidemark.lab.bench;

import com.fasterxml.jackson.databind.node.ArrayNode;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.lab.bench.wide.Comeback;
import io.tidemark.lab.bench.wide.Door;
import io.tidemark.lab.bench.wide.EmbeddedDoor;
import io.tidemark.lab.bench.wide.GrpcDoor;
import io.tidemark.lab.bench.wide.HttpsDoor;
import io.tidemark.lab.bench.wide.Sweep;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.lab.load.Load;
import io.tidemark.lab.load.traffic.Traffic;
import io.tidemark.server.metrics.ProcessUsage;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "wide",
    description = {
      "Reads in each view, scans, client transactions, the feed and loading, through each interface.",
      "Then, on a local cluster, a follower's restart and catch-up.",
      "--seconds is shared among them, and the options of the bank traffic have no effect."
    })
final class Wide extends Scenario {
  private static final Principal CALLER = new Principal("bench-wide", Role.ADMIN);

  /** What one sweep times, each for a period with all callers and a quarter of one alone. */
  private static final double PERIODS = 10 * 1.25;

  enum Interface {
    GRPC,
    HTTPS,
    EMBEDDED
  }

  @Option(names = "--interfaces", split = ",", description = "grpc, https, embedded (all).")
  private List<Interface> interfaces = List.of(Interface.values());

  @Option(names = "--value-bytes", split = ",", description = "Sizes of value (100,16384).")
  private List<Integer> sizes = List.of(100, 16_384);

  @Option(names = "--callers", description = "Threads that call at once (${DEFAULT-VALUE}).")
  private int callers = 16;

  Wide() {
    seconds = 90;
    traffic.banks = 2;
    traffic.accounts = 8;
    connections = 1;
  }

  @Override
  void validate() {
    sizes.forEach(size -> Traffic.within("--value-bytes", size, Long.BYTES, 65_536));
    Traffic.within("--callers", callers, 1, 1000);
    Traffic.within("the number of --drivers", venue.placement().count(), 1, 1);
  }

  @Override
  void play(Session session) throws IOException {
    long eachNanos = (long) (measured().toNanos() / (PERIODS * interfaces.size() * sizes.size()));
    var pace = new Sweep.Pace(Duration.ofNanos(eachNanos), callers);
    ArrayNode results = session.summary().put("callers", callers).putArray("operations");
    Path scratch = Files.createTempDirectory("tidemark-wide-");
    try {
      for (Interface kind : interfaces) {
        try (Door door = open(kind, session.load(), scratch)) {
          for (int size : sizes) {
            session.say("Timing %s with values of %d B".formatted(door.name(), size));
            new Sweep(
                    door,
                    size,
                    pace,
                    cpuMicros(kind, session.load()),
                    session.load().violations(),
                    results::add)
                .run();
          }
        }
      }
      if (interfaces.contains(Interface.EMBEDDED)) {
        long start = System.nanoTime();
        try (var _ = new EmbeddedDoor(scratch)) {
          session.summary().put("embedded_reopen_ms", (System.nanoTime() - start) / 1_000_000);
        }
      }
    } finally {
      LocalCluster.delete(scratch);
    }
    LocalCluster local = venue.local().orElse(null);
    if (local != null && local.file().nodes().size() > 2) {
      session.say("Timing a follower's returns");
      new Comeback(local, session.followers().getFirst(), session.load().admin())
          .run(sizes, session.summary());
    }
  }

  /** The processor time of the process that holds the store. */
  private static LongSupplier cpuMicros(Interface kind, Load load) {
    return kind == Interface.EMBEDDED
        ? () -> ProcessUsage.counters().getCpuMicros()
        : () -> load.admin().admin().status().getCounters().getCpuMicros();
  }

  /** Both network doors are beside the leader, so that no emulated link hides the interface. */
  private static Door open(Interface kind, Load load, Path scratch) throws IOException {
    String leader = load.watch().leader();
    String region = load.cluster().node(leader).region();
    URI url = load.cluster().node(leader).urlFrom(region);
    return switch (kind) {
      case GRPC -> new GrpcDoor(load.clients().pinned(region, CALLER, leader).build());
      case HTTPS ->
          new HttpsDoor(url, Path.of(load.cluster().ca()), load.clients().credential(CALLER));
      case EMBEDDED -> new EmbeddedDoor(scratch);
    };
  }
}
