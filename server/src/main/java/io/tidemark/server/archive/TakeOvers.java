package io.tidemark.server.archive;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.consensus.history.ArchiveEvidence.State;
import io.tidemark.log.NodeId;
import io.tidemark.replica.answer.Revocations;
import io.tidemark.server.config.Address;
import io.tidemark.server.config.ArchiveConfig;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.peer.Peers;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/** What a running node does about take-overs: its own cluster's, and one that replaces it. */
final class TakeOvers {
  /** For so long after its restore, a cluster reckons with its parent's still running. */
  private static final Duration PARENT_MAY_RUN = Duration.ofDays(30);

  private static final Duration COMMIT_WAIT = Duration.ofSeconds(5);
  private static final Duration POLL = Duration.ofMillis(20);

  private final NodeConfig config;
  private final Heir heir;
  private final Archive archive;
  private final ArchiveWatch watch;
  private final Peers peers;
  private final Revocations revocations;

  TakeOvers(
      NodeConfig config,
      ArchiveConfig settings,
      Archive archive,
      ArchiveWatch watch,
      Peers peers,
      Revocations revocations,
      Runnable lookNow) {
    this.config = config;
    this.heir = Heir.of(config, settings);
    this.archive = archive;
    this.watch = watch;
    this.peers = peers;
    this.revocations = revocations;
    peers
        .dismissals()
        .onTakeOver(
            reason -> {
              watch.dismiss(reason);
              lookNow.run();
            });
    peers.dismissals().report(watch::hasNotedStop, this::machines);
  }

  private Set<NodeId> machines() {
    var all = new HashSet<>(peers.knownMachines());
    all.add(new NodeId(config.name(), config.self().generation()));
    return all;
  }

  /** Makes this restored cluster the real one. It waits for the archives, and says what it did. */
  synchronized String takeOver(long firstTerm, TxId restored, boolean areOldNodesStopped) {
    boolean mayHaveEffect = false;
    try {
      Succession succession = Succession.of(archive);
      if (succession.isEmpty()) {
        throw ArchiveAccess.notThere();
      }
      if (!areOldNodesStopped && !succession.isDeclaredReal(firstTerm)) {
        var old = new OldNodes(ParentCluster.beside(config.tls().ca()), config.members());
        old.replace(archive, heir, parentsPlace(), firstTerm, restored, peers::greet);
        succession = Succession.of(archive);
      }
      mayHaveEffect = true;
      succession.takeOver(firstTerm, restored, System.currentTimeMillis());
      succession.declareReal(firstTerm);
      String ofParent = tellParent(firstTerm, restored);
      takeUpRevocations(archive);
      awaitRevocations();
      return "This cluster has taken the archive over. " + ofParent;
    } catch (Succession.ConflictException e) {
      throw TidemarkException.badRequest(ArchiveHealth.reasonOf(e));
    } catch (IOException e) {
      throw new TidemarkException(
          mayHaveEffect ? ErrorCode.UNKNOWN : ErrorCode.UNAVAILABLE,
          "the take-over is not complete: " + ArchiveHealth.reasonOf(e));
    }
  }

  /** Records the take-over in the parent's archive too, if that is elsewhere. */
  private String tellParent(long firstTerm, TxId restored) throws IOException {
    if (SeenArchive.ofParent(config.tls().ca()).isEmpty()) {
      return "This node lacks the note of where the old cluster's archive is. If that is another"
          + " place, it has not been told, and its latest revocations have not been read.";
    }
    URI lastKnown = parentsOtherPlace().orElse(null);
    if (lastKnown != null) {
      try {
        URI place = heir.findParent(lastKnown);
        heir.succeed(place, firstTerm, restored, System.currentTimeMillis());
        takeUpRevocationsAt(place);
      } catch (IOException e) {
        return Heir.parentIsNotTold(lastKnown, e);
      }
    }
    return Heir.PARENT_IS_TOLD;
  }

  /** Only the parent's archive shows whether another successor has come first. */
  private URI parentsPlace() throws IOException {
    if (SeenArchive.ofParent(config.tls().ca()).isEmpty()) {
      throw OldNodes.refusal("this node lacks the note of where the old nodes have their archive");
    }
    return parentsOtherPlace().orElse(heir.url());
  }

  private Optional<URI> parentsOtherPlace() throws IOException {
    SeenArchive parent = SeenArchive.ofParent(config.tls().ca()).orElse(null);
    return Optional.ofNullable(parent == null || parent.mayBeAt(heir.url()) ? null : parent.url());
  }

  /** Tells the old nodes, which may have lost their way to the archive and not to this node. */
  void greetParent(long firstTerm) throws IOException {
    peers.dismissals().setTakenOver(watch.isDeclaredReal());
    if (mayParentRun(firstTerm)) {
      ParentCluster.beside(config.tls().ca()).peers().stream()
          .map(Address::parse)
          .filter(address -> config.members().stream().noneMatch(own -> own.peer().equals(address)))
          .forEach(
              address -> {
                var _ = peers.greet(address, true);
              });
    }
  }

  /** Puts in force what the parent has revoked since the restore read the archive. */
  void inheritRevocations(long firstTerm) throws IOException {
    if (!mayParentRun(firstTerm)) {
      return;
    }
    takeUpRevocations(archive);
    Optional<URI> other = parentsOtherPlace();
    if (other.isPresent()) {
      try {
        takeUpRevocationsAt(heir.findParent(other.get()));
      } catch (IOException _) {
        // The take-over has read it or has said that it could not, and it may be deleted since.
      }
    }
  }

  private boolean mayParentRun(long firstTerm) {
    return watch.isDeclaredReal()
        && System.currentTimeMillis() - firstTerm < PARENT_MAY_RUN.toMillis();
  }

  private void takeUpRevocationsAt(URI place) throws IOException {
    takeUp(
        heir.visit(place, parents -> ArchivedRevocations.in(parents, revocations.keys()).signed()));
  }

  private void takeUpRevocations(Archive source) throws IOException {
    takeUp(ArchivedRevocations.in(source, revocations.keys()).signed());
  }

  /** A node of the parent may have had the name of one of this cluster's. */
  private void takeUp(Set<String> keys) {
    var others = new HashSet<>(keys);
    config.memberNames().forEach(name -> others.remove(Revocations.NAME_PREFIX + name));
    if (!others.isEmpty()) {
      revocations.takeUp(others);
    }
  }

  private void awaitRevocations() throws IOException {
    for (long polls = COMMIT_WAIT.dividedBy(POLL); !revocations.missing(1).isEmpty(); polls--) {
      if (polls == 0) {
        throw new IOException(
            "the old cluster's last revocations are not Committed here yet; ask again");
      }
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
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
