package io.tidemark.sim;

import static java.util.Objects.requireNonNull;

import io.tidemark.server.archive.Archive;
import io.tidemark.server.archive.ArchiveKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;

/** Gives each machine of a cluster a {@link Mount}, and each process a {@link NodeArchive}. */
final class ClusterArchive {
  /** Nothing that a run does depends on it. */
  private static final ArchiveKey KEY = ArchiveKey.generate();

  private final Cluster cluster;
  private final NavigableMap<String, byte[]> place;
  private final long incarnation;
  private final Map<Machine, Mount> mounts = new HashMap<>();
  private final Map<Node, NodeArchive> nodes = new HashMap<>();

  /** Call it before any machine starts. */
  ClusterArchive(Cluster cluster, NavigableMap<String, byte[]> place, long incarnation) {
    this.cluster = cluster;
    this.place = place;
    this.incarnation = incarnation;
    cluster.onStart(
        node ->
            nodes.put(node, new NodeArchive(cluster, node, archiveAt(mountOf(node.machine())))));
  }

  Mount mountOf(Machine machine) {
    return mounts.computeIfAbsent(machine, _ -> new Mount(cluster.world(), place));
  }

  List<Mount> mounts() {
    return cluster.machines().stream().map(this::mountOf).toList();
  }

  NodeArchive of(Node node) {
    return requireNonNull(nodes.get(node));
  }

  /** The archive as an administrator reaches it, without faults. */
  Archive archive() {
    return archiveAt(new Mount(cluster.world(), place));
  }

  /** Has every mount work, and lead to the real archive. */
  void heal() {
    for (Mount mount : mounts()) {
      mount.setFaults(0);
      mount.leadTo(place);
    }
  }

  private Archive archiveAt(Mount mount) {
    return new Archive(mount, KEY, Cluster.ID, incarnation);
  }
}
