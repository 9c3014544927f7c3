package io.tidemark.consensus.replication;

import static io.tidemark.consensus.host.Timing.NEVER;

import io.tidemark.consensus.contact.Contact;
import io.tidemark.consensus.contact.Roster;
import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.consensus.state.ReplicatedLog;
import io.tidemark.log.Membership;
import io.tidemark.log.NodeId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A leader's view of the other members, and the one place where a majority is counted. */
public final class Followers {
  private final ConsensusSettings settings;
  private final long term;
  private final ReplicatedLog log;
  private final Roster roster;

  private List<Progress> all = List.of();
  private int quorum;
  private long commitTrip;
  private long[] scratch = new long[0];

  public Followers(
      ConsensusSettings settings, long term, ReplicatedLog log, Roster roster, long now) {
    this.settings = settings;
    this.term = term;
    this.log = log;
    this.roster = roster;
    takeUpMembership(now);
  }

  /** Follows the log's latest list. A removed member hears nothing more, not even of that. */
  public void takeUpMembership(long now) {
    Membership membership = log.membership();
    boolean elected = quorum == 0;
    var listed = new ArrayList<Progress>();
    for (Contact contact : roster.others()) {
      Progress follower = get(contact.node());
      if (follower == null) {
        follower = new Progress(contact, settings, term, log, now);
        if (!elected) {
          follower.inflights().forget(); // Its name may still lead to the machine that it replaces.
        }
      }
      follower.setSuffrage(membership.suffrageOf(contact.node()));
      listed.add(follower);
    }
    all = List.copyOf(listed);
    quorum = membership.quorum();
    scratch = new long[all.size() + 1];
  }

  int quorum() {
    return quorum;
  }

  public List<Progress> all() {
    return all;
  }

  /** Null unless exactly this generation is a member. */
  public @Nullable Progress get(NodeId node) {
    Progress follower = named(node.name());
    return follower != null && follower.node().equals(node) ? follower : null;
  }

  public @Nullable Progress named(String name) {
    for (Progress follower : all) {
      if (follower.name().equals(name)) {
        return follower;
      }
    }
    return null;
  }

  /**
   * Works out again how long a commit takes on idle links, and whose answers may come last in it.
   * That includes a near voter which lately has answered no sooner than the far ones.
   */
  void findDecisive(long now) {
    commitTrip = majorityTrip(_ -> true, now);
    long slack = settings.timing().ackSlack();
    for (Progress follower : all) {
      long soonest = follower.contact().roundTrip(now);
      long latest = Math.max(soonest, follower.contact().recent().timeout(0));
      follower.setDecisive(
          follower.isVoter() && soonest - commitTrip < slack && commitTrip - latest < slack);
    }
  }

  /** Whether a majority without the leader has waited this long for its entries, and only so. */
  public boolean areAwaitingEntries(long nanos, long now) {
    return all.stream().filter(f -> f.isVoter() && f.hasAwaitedEntriesFor(nanos, now)).count()
        >= quorum;
  }

  /** The round trip to the nearest majority, as of the last round of heartbeats. */
  public long commitTrip() {
    return commitTrip;
  }

  /** The round trip to the nearest majority that can be made of these followers. */
  long majorityTrip(Predicate<Progress> among, long now) {
    return -majority(0, f -> among.test(f) ? -f.contact().roundTrip(now) : NEVER);
  }

  /**
   * The highest value that a majority of all voters has reached, counting only confirmed ones; or
   * {@link io.tidemark.consensus.host.Timing#NEVER} if there are too few of those.
   */
  public long majority(long own, ToLongFunction<Progress> value) {
    for (int i = 0; i < all.size(); i++) {
      Progress follower = all.get(i);
      scratch[i] = follower.isVoter() && follower.confirmed() ? value.applyAsLong(follower) : NEVER;
    }
    scratch[all.size()] = own;
    Arrays.sort(scratch);
    return scratch[scratch.length - quorum];
  }
}
