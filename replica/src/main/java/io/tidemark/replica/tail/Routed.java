package io.tidemark.replica.tail;

import com.google.common.primitives.Ints;
import io.tidemark.api.procedure.OwnerRule;
import io.tidemark.api.procedure.ReadRule;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Rows or events that one rule guards, in log order. Under an {@link OwnerRule} they are sorted
 * into their owners' chains once, and a reader then pays only for its own. It never changes once it
 * is made.
 */
final class Routed<T> {
  private final List<T> items;
  private final ReadRule rule;
  private final KeyColumn keys;
  private final OwnerNumbers numbers;
  private final BitSet owners = new BitSet();

  /** For each owner, its last link. Links count from 1, and 0 ends a chain. */
  private int[] lastLinks = {};

  /** Two numbers for each link: an item's place, and the owner's link before that. */
  private int[] links = {};

  private int linkCount;

  /** The rule is asked about the key at each item's place. */
  Routed(List<T> items, ReadRule rule, KeyColumn keys, OwnerNumbers numbers) {
    this.items = items;
    this.rule = rule;
    this.keys = keys;
    this.numbers = numbers;
    if (rule instanceof OwnerRule owned) {
      for (int place = 0; place < items.size(); place++) {
        route(place, owned.owners());
      }
    }
  }

  List<T> visibleTo(Viewer.Sight sight) {
    if (sight.caller().readsEverything()) {
      return items;
    }
    if (!(rule instanceof OwnerRule owned)) {
      return IntStream.range(0, items.size())
          .filter(place -> sight.allows(rule, keys.get(place)))
          .mapToObj(items::get)
          .toList();
    }
    if (owned.allowsAll(sight.caller())) {
      return items;
    }
    BitSet readable = sight.readableAmong(owned, owners, numbers);
    if (readable.isEmpty()) {
      return List.of();
    }
    // A reader may see an item through several of its owners, and gets it once.
    var places = new BitSet(items.size());
    for (int owner = readable.nextSetBit(0); owner >= 0; owner = readable.nextSetBit(owner + 1)) {
      for (int link = lastLinks[owner]; link != 0; link = links[2 * link + 1]) {
        places.set(links[2 * link]);
      }
    }
    List<T> visible = new ArrayList<>(places.cardinality());
    for (int place = places.nextSetBit(0); place >= 0; place = places.nextSetBit(place + 1)) {
      visible.add(items.get(place));
    }
    return visible;
  }

  /** Finds the owners that {@link OwnerRule#ownersOf} would, without making their names. */
  private void route(int place, int mostOwners) {
    byte[] key = keys.array();
    int start = keys.start(place);
    int limit = keys.end(place);
    for (int end = start, found = 0; end < limit && found < mostOwners; end++) {
      if (key[end] == '/') {
        int owner = numbers.numberOf(key, start, end);
        if (owner == OwnerNumbers.NONE) {
          return;
        }
        link(owner, place);
        start = end + 1;
        found++;
      }
    }
  }

  private void link(int owner, int place) {
    int link = ++linkCount;
    links = Ints.ensureCapacity(links, 2 * link + 2, 4 * items.size());
    lastLinks = Ints.ensureCapacity(lastLinks, owner + 1, owner);
    links[2 * link] = place;
    links[2 * link + 1] = lastLinks[owner];
    lastLinks[owner] = link;
    owners.set(owner);
  }
}
