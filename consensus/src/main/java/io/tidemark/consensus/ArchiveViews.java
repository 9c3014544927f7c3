package io.tidemark.consensus;

import io.tidemark.consensus.message.ArchiveView;
import io.tidemark.consensus.message.ArchiveView.State;
import org.jspecify.annotations.Nullable;

/**
 * Decides from what a leader and its followers know of the archive whether it may take writes. If
 * the archive is ahead, the restore that must follow would lose them.
 *
 * <p>A leader's log has every commit, so no member of a sound cluster has seen an ID in the archive
 * that it lacks, however far behind that member is. And its lease rests on acknowledgements, so it
 * has a majority's views before it takes the first write.
 */
final class ArchiveViews {
  private final Settings settings;
  private final ReplicatedLog log;
  private final Host host;
  private final Followers followers;
  private final long electedAt;

  private @Nullable String obstacle;
  private boolean ahead;
  private boolean aloneInWaiting;
  private long awaitsSince;

  ArchiveViews(Settings settings, ReplicatedLog log, Host host, Followers followers, long now) {
    this.settings = settings;
    this.log = log;
    this.host = host;
    this.followers = followers;
    electedAt = now;
    awaitsSince = now;
  }

  /** Takes in the acknowledgements received. */
  void update(long now) {
    ArchiveView own = host.archive();
    String witness = showsALoss(own) ? settings.self().name() : null;
    boolean checked = own.state() == State.CHECKED;
    boolean allHeard = true;
    int willing = own.state() == State.AWAITED ? 0 : 1;
    for (Progress follower : followers.all()) {
      ArchiveView view = follower.archive();
      if (view == null) {
        allHeard &= !follower.contact().reachable(now);
      } else if (showsALoss(view)) {
        witness = follower.name();
      } else if (!follower.awaitsArchive()) {
        checked |= view.state() == State.CHECKED;
        willing += follower.isVoter() ? 1 : 0;
      }
    }
    // Going on unchecked is a risk that takes a majority's restarts, and that none in reach
    // refutes.
    boolean cleared =
        checked
            || (willing >= followers.quorum()
                && (allHeard || now - electedAt >= settings.timing().lease()));
    if (own.state() != State.AWAITED) {
      awaitsSince = now;
    }
    ahead = witness != null;
    aloneInWaiting = !ahead && cleared && now - awaitsSince >= settings.timing().archiveWait();
    if (ahead) {
      obstacle =
          "an operator: the archive is ahead of this cluster, says %s; restore from it"
              .formatted(witness);
    } else if (cleared && own.state() != State.AWAITED) {
      obstacle = null;
    } else {
      obstacle = "the archive, which may hold commits that the cluster has lost";
    }
  }

  private boolean showsALoss(ArchiveView view) {
    return view.state() == State.FORKED || !log.contains(view.end());
  }

  /** Whether some member has found commits there that this log lacks. */
  boolean isAhead() {
    return ahead;
  }

  /** What must happen before it takes writes or confirms reads; null if nothing. */
  @Nullable String obstacle() {
    return obstacle;
  }

  /**
   * Whether only its own wait holds up writes, so that a follower that does not wait should lead.
   */
  boolean aloneInWaiting() {
    return aloneInWaiting;
  }
}
