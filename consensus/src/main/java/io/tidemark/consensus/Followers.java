package io.tidemark.consensus;

import static io.tidemark.consensus.Consensus.NEVER;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** A leader's view of the other members, and the one place where a majority is counted. */
final class Followers {
  private final List<Progress> all;
  private final int quorum;
  private final long[] scratch;

  Followers(Member member, long now) {
    all = member.roster().others().stream().map(c -> new Progress(c, member, now)).toList();
    quorum = member.settings().quorum();
    scratch = new long[all.size() + 1];
  }

  List<Progress> all() {
    return all;
  }

  Progress get(String name) {
    for (Progress follower : all) {
      if (follower.name().equals(name)) {
        return follower;
      }
    }
    throw new IllegalArgumentException(name + " is not a follower");
  }

  /** The round trip to the nearest majority that can be made of these followers. */
  long majorityTrip(Predicate<Progress> among, long now) {
    return -majority(0, f -> among.test(f) ? -f.contact().roundTrip(now) : NEVER);
  }

  /**
   * The highest value that a majority of all members has reached, counting only confirmed ones; or
   * {@link Consensus#NEVER} if there are too few of those.
   */
  long majority(long own, ToLongFunction<Progress> value) {
    for (int i = 0; i < all.size(); i++) {
      Progress follower = all.get(i);
      scratch[i] = follower.confirmed() ? value.applyAsLong(follower) : NEVER;
    }
    scratch[all.size()] = own;
    Arrays.sort(scratch);
    return scratch[scratch.length - quorum];
  }
}
