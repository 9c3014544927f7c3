package io.tidemark.replica.tail;

import com.google.common.primitives.Ints;
import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.OwnerRule;
import io.tidemark.api.procedure.ReadRule;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;

/**
 * Rows or events that one rule guards, in log order. Under an {@link OwnerRule} they are sorted
 * into their owners' chains once, and a reader then pays only for its own. It never changes once it
 * is made.
 */
final class Routed<T> {
  private final List<T> items;
  private final ReadRule rule;
  private final Function<T, Bytes> keyOf;
  private final OwnerNumbers numbers;
  private final BitSet owners = new BitSet();

  /** For each owner, its last link. Links count from 1, and 0 ends a chain. */
  private int[] lastLinks = {};

  /** Two numbers for each link: an item's place, and the owner's link before that. */
  private int[] links = {};

  private int linkCount;

  Routed(List<T> items, ReadRule rule, Function<T, Bytes> keyOf, OwnerNumbers numbers) {
    this.items = items;
    this.rule = rule;
    this.keyOf = keyOf;
    this.numbers = numbers;
    if (rule instanceof OwnerRule owned) {
      for (int place = 0; place < items.size(); place++) {
        route(place, keyOf.apply(items.get(place)).array(), owned.owners());
      }
    }
  }

  List<T> visibleTo(Viewer.Sight sight) {
    if (sight.caller().readsEverything()) {
      return items;
    }
    if (!(rule instanceof OwnerRule owned)) {
      return items.stream().filter(item -> sight.allows(rule, keyOf.apply(item))).toList();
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
  private void route(int place, byte[] key, int mostOwners) {
    for (int end = 0, start = 0, found = 0; end < key.length && found < mostOwners; end++) {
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
