package io.tidemark.server.node;

import com.google.common.reflect.ClassPath;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.grpc.GrpcService;
import com.sun.management.HotSpotDiagnosticMXBean;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.handler.ssl.OpenSsl;
import io.tidemark.store.engine.rocks.RocksEngine;
import io.tidemark.store.os.HugePages;
import io.tidemark.store.os.Scheduler;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The slow parts of a process's start, taken off the thread that opens the node's storage. */
final class Startup {
  private static final int BALLAST_BYTES = 16 << 20;

  /** The rest is left for the node, which is at work meanwhile. */
  private static final double CLAIMED_SHARE = 0.85;

  private static final int NICENESS = 7;

  private static final Pattern NEEDED_TO_LEAD =
      Pattern.compile("io\\.tidemark\\.(api|consensus|replica|store\\.txn)\\.");

  private static @Nullable CompletableFuture<?> armeria;

  private Startup() {}

  /** Begins to load the libraries that take longest. A failure shows again at their first use. */
  static synchronized void loadLibraries() {
    if (armeria != null) {
      return;
    }
    // First and alone: SLF4J can fail if other threads log while it sets itself up.
    var _ = LoggerFactory.getILoggerFactory();
    var _ =
        inBackground("load-meters", () -> new PrometheusMeterRegistry(PrometheusConfig.DEFAULT));
    var _ = inBackground("load-engine", RocksEngine::loadLibrary);
    var _ = inBackground("load-tls", OpenSsl::ensureAvailability);
    armeria =
        inBackground(
            "load-front",
            () -> {
              var _ = GrpcService.builder();
              var _ = Server.builder();
            });
  }

  /** Armeria's classes set each other up in circles, so two threads at it could deadlock. */
  static synchronized void awaitArmeria() {
    if (armeria != null) {
      var _ = armeria.exceptionally(_ -> null).join();
    }
  }

  /**
   * Grows the heap and touches it, because a first touch under load can take milliseconds on a
   * virtual machine. The JVM would do so only before the node starts, and take seconds over it.
   */
  static void claimHeap() {
    var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    if (Boolean.parseBoolean(jvm.getVMOption("AlwaysPreTouch").getValue())) {
      var _ =
          inBackground(
              "claim-heap",
              () -> {
                Scheduler.yieldBy(NICENESS);
                // After a change of leader it wants several cores, just when the backlog does.
                Scheduler.setNiceness("C2 Compiler", NICENESS);
                initializeClasses();
                fillHeap();
                System.gc();
                settleHeap(jvm);
              });
    }
  }

  /**
   * An election then waits for no class to load. And compiled code that meets a class which was not
   * initialized when it was compiled is discarded, as the core's would be in a new leader.
   */
  private static void initializeClasses() {
    ClassLoader loader = Startup.class.getClassLoader();
    try {
      for (ClassPath.ClassInfo each : ClassPath.from(loader).getAllClasses()) {
        if (NEEDED_TO_LEAD.matcher(each.getName()).lookingAt()) {
          Class.forName(each.getName(), true, loader);
        }
      }
    } catch (IOException | ClassNotFoundException e) {
      LoggerFactory.getLogger(Startup.class).warn("Classes will load at their first use", e);
    }
  }

  /** The collector keeps to the claimed part from now on, and the rest is for surges. */
  private static void settleHeap(HotSpotDiagnosticMXBean jvm) {
    long claimedBytes = Math.max(wantedBytes(), Runtime.getRuntime().totalMemory());
    jvm.setVMOption("SoftMaxHeapSize", Long.toString(claimedBytes));
    long hugeBytes = HugePages.moveHeap();
    LoggerFactory.getLogger(Startup.class)
        .info(
            "Claimed {} MiB of heap, and moved {} onto huge pages",
            claimedBytes >> 20,
            hugeBytes >> 20);
  }

  private static long wantedBytes() {
    return (long) (Runtime.getRuntime().maxMemory() * CLAIMED_SHARE);
  }

  /** The references are soft, so that the ballast can never cost the node an allocation. */
  private static void fillHeap() {
    Runtime runtime = Runtime.getRuntime();
    long wantedBytes = wantedBytes();
    List<SoftReference<byte[]>> ballast = new ArrayList<>();
    while (runtime.totalMemory() < wantedBytes && ballast.size() < wantedBytes / BALLAST_BYTES) {
      ballast.add(new SoftReference<>(new byte[BALLAST_BYTES]));
    }
  }

  private static CompletableFuture<?> inBackground(String name, Runnable work) {
    return CompletableFuture.runAsync(work, Thread.ofPlatform().daemon().name(name)::start);
  }
}
