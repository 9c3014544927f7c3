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
 *
 * <p>What it finds becomes an {@link ArchiveWarning}. That holds until its author, or a majority,
 * has looked and found nothing ahead, as after a change of the archive's address. No majority
 * overrules what this leader has heard first hand, even from a node that is gone, since an empty
 * mount point looks like a new archive.
 */
final class ArchiveViews {
  private final Settings settings;
  private final ReplicatedLog log;
  private final Host host;
  private final Followers followers;
  private final ArchiveWarning warning;
  private final long electedAt;

  private @Nullable String obstacle;
  private boolean ahead;
  private boolean aloneInWaiting;
  private long awaitsSince;

  ArchiveViews(
      Settings settings,
      ReplicatedLog log,
      Host host,
      Followers followers,
      ArchiveWarning warning,
      long now) {
    this.settings = settings;
    this.log = log;
    this.host = host;
    this.followers = followers;
    this.warning = warning;
    electedAt = now;
    awaitsSince = now;
  }

  /**
   * Takes in the acknowledgements received.
   *
   * @param leased without a lease, what it lacks may be a successor's, and is no news for others
   */
  void update(boolean leased, long now) {
    ArchiveView own = host.archive();
    String witness = showsALoss(own) ? settings.self().name() : null;
    boolean checked = own.state() == State.CHECKED;
    int checkedVoters = checked ? 1 : 0;
    boolean retracted = checked && settings.self().name().equals(warning.author());
    boolean allHeard = true;
    int willing = own.state() == State.AWAITED ? 0 : 1;
    for (Progress follower : followers.all()) {
      ArchiveView view = follower.archive();
      if (view == null) {
        allHeard &= !follower.contact().reachable(now);
      } else if (showsALoss(view)) {
        witness = follower.name();
      } else if (!follower.awaitsArchive()) {
        willing += follower.isVoter() ? 1 : 0;
        if (view.state() == State.CHECKED) {
          checked = true;
          checkedVoters += follower.isVoter() ? 1 : 0;
          retracted |= follower.name().equals(warning.author());
        }
      }
    }
    if (witness == null) {
      if (retracted || checkedVoters >= followers.quorum()) {
        warning.drop();
      }
      witness = warning.author();
    } else if (leased) {
      warning.hear(witness);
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
    if (witness != null) {
      obstacle = ArchiveWarning.obstacleOf(witness);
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
