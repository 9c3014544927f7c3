package io.tidemark.lab.drill;

import io.tidemark.lab.cluster.ClusterOptions;
import io.tidemark.lab.cluster.Cores;
import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/**
 * Gives each node of a drill cores of its own, as a machine would, and keeps this process to the
 * rest. On shared cores, what one node lacks goes to the others.
 */
final class CoreShares {
  private final Cores all;
  private final int each;
  private final Map<String, Cores> byNode = new HashMap<>();

  private CoreShares(Cores all, int each) {
    this.all = all;
    this.each = each;
  }

  /** Does nothing unless the settings ask for it. Closing gives this process its cores back. */
  static Closeable deal(Settings settings, ClusterOptions options) throws IOException {
    if (settings.coresEach() == 0) {
      return () -> {};
    }
    Cores all = Cores.allowed();
    long dealt = (long) settings.voters() * settings.coresEach();
    if (all.count() <= dealt) {
      throw new IllegalArgumentException(
          "%d nodes with --cores %d need at least %d, and this process has %d"
              .formatted(settings.voters(), settings.coresEach(), dealt + 1, all.count()));
    }
    options.cores(new CoreShares(all, settings.coresEach())::of);
    // A node that believed in more cores would tell its clients that it has room.
    options.jvmOption("-XX:ActiveProcessorCount=" + settings.coresEach());
    all.part((int) dealt, all.count()).confineThisProcess();
    return all::confineThisProcess;
  }

  private synchronized Cores of(String node) {
    int first = byNode.size() * each;
    return byNode.computeIfAbsent(node, _ -> all.part(first, first + each));
  }
}
