package io.tidemark.consensus.state;

import io.tidemark.consensus.history.HeadVerdict;
import io.tidemark.log.Floor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * A bounded set of floors. A later floor never stands in for one of another term, since a cluster
 * that has gone back commits 4.6 without the 3.24 that it lost.
 */
final class FloorSet {
  /** A floor, with what this node has found out about it. */
  static final class Kept {
    Floor floor;
    final long heardAt;

    /** How it stands to the whole log, committed or not. */
    HeadVerdict inLog = HeadVerdict.AHEAD;

    /** Whether the committed log has something else in its place. */
    boolean contradicted;

    /** Whether it belongs in the vote file. */
    boolean saved;

    Kept(Floor floor, long heardAt) {
      this.floor = floor;
      this.heardAt = heardAt;
    }
  }

  /** In the order of their IDs. */
  private final List<Kept> all = new ArrayList<>();

  /** The floors, oldest first. The caller may remove some. */
  List<Kept> all() {
    return all;
  }

  /**
   * Adds a floor, and returns false if it is no news. Of one holder's floors in one term, two are
   * kept: the last, and the first, whose age says for how long this node has been behind.
   */
  boolean add(Floor floor, long now) {
    List<Kept> alike = all.stream().filter(kept -> isAlike(kept.floor, floor)).toList();
    if (!alike.isEmpty() && alike.getLast().floor.id().compareTo(floor.id()) >= 0) {
      return false;
    }
    if (alike.size() > 1) {
      all.remove(alike.getLast());
    }
    var added = new Kept(floor, now);
    added.saved = alike.size() > 1 && alike.getLast().saved;
    all.add(added);
    all.sort(Comparator.comparing(kept -> kept.floor.id()));
    if (all.size() > Floor.MAX_KEPT) {
      all.remove(leastNeeded());
    }
    return true;
  }

  private static boolean isAlike(Floor a, Floor b) {
    return a.sharesTermWith(b)
        && a.holder().equals(b.holder())
        && a.serial().equals(b.serial())
        && a.forked() == b.forked();
  }

  /** One that the next implies, if there is one. The first, the last and a fork always remain. */
  private Kept leastNeeded() {
    Kept spare = null;
    for (int i = all.size() - 2; i > 0; i--) {
      Floor floor = all.get(i).floor;
      if (!floor.forked()) {
        spare = all.get(i);
        if (floor.sharesTermWith(all.get(i + 1).floor)) {
          break;
        }
      }
    }
    return spare == null ? all.get(1) : spare;
  }
}
