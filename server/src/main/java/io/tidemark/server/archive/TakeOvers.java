package io.tidemark.server.archive;

import io.tidemark.consensus.history.ArchiveEvidence.State;
import io.tidemark.server.config.Address;
import io.tidemark.server.config.ArchiveConfig;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.peer.Peers;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;

/** How a running node tells its parent of its own take-over, and learns of one that replaces it. */
final class TakeOvers {
  /** For so long after its restore, a cluster reckons with its parent's still running. */
  private static final Duration PARENT_MAY_RUN = Duration.ofDays(30);

  private final NodeConfig config;
  private final Heir heir;
  private final ArchiveWatch watch;
  private final Peers peers;

  TakeOvers(
      NodeConfig config,
      ArchiveConfig settings,
      ArchiveWatch watch,
      Peers peers,
      Runnable lookNow) {
    this.config = config;
    this.heir = Heir.of(config, settings);
    this.watch = watch;
    this.peers = peers;
    peers
        .dismissals()
        .onTakeOver(
            reason -> {
              watch.dismiss(reason);
              lookNow.run();
            });
  }

  /** Tells the old nodes, which may have lost their way to the archive and not to this node. */
  void greetParent(long firstTerm) throws IOException {
    peers.dismissals().setTakenOver(watch.isDeclaredReal());
    if (mayParentRun(firstTerm)) {
      ParentCluster.beside(config.tls().ca()).peers().stream()
          .map(Address::parse)
          .filter(address -> config.members().stream().noneMatch(own -> own.peer().equals(address)))
          .forEach(peers::dismiss);
    }
  }

  private boolean mayParentRun(long firstTerm) {
    return watch.isDeclaredReal()
        && System.currentTimeMillis() - firstTerm < PARENT_MAY_RUN.toMillis();
  }

  /** Until its restart after a move, a node has the old URL. A take-over is in the new place. */
  void lookWhereItMoved() {
    State state = watch.evidence().state();
    if (state == State.REACHED || state == State.NONE) {
      return;
    }
    // To any later incarnation, this one is the parent.
    var later = new Heir(url -> heir.places().open(url).in(config.incarnation() + 1), heir.url());
    try {
      URI place = later.findParent(heir.url());
      if (!place.equals(heir.url())) {
        heir.visit(place, moved -> Succession.of(moved).successor()).ifPresent(watch::dismiss);
      }
    } catch (IOException _) {
      // The status says already that the archive is not reached.
    }
  }
}
