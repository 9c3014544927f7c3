package io.tidemark.replica.tail;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.google.common.primitives.ImmutableIntArray;
import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.OwnerRule;
import io.tidemark.api.procedure.ReadRule;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Rows or events that one rule guards, in log order. Under an {@link OwnerRule} they are sorted
 * into their owners' lists once, and a reader then pays only for its own. Thread-safe.
 */
final class Routed<T> {
  private final List<T> items;
  private final ReadRule rule;
  private final Function<T, Bytes> keyOf;
  private final Supplier<Map<String, ImmutableIntArray>> placesByOwner =
      Suppliers.memoize(this::route);

  Routed(List<T> items, ReadRule rule, Function<T, Bytes> keyOf) {
    this.items = items;
    this.rule = rule;
    this.keyOf = keyOf;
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
    Map<String, ImmutableIntArray> routes = placesByOwner.get();
    // A reader may see an item through several of its owners, and gets it once.
    var places = new BitSet(items.size());
    for (String owner : sight.readableAmong(owned, routes.keySet())) {
      routes.getOrDefault(owner, ImmutableIntArray.of()).forEach(places::set);
    }
    List<T> visible = new ArrayList<>(places.cardinality());
    for (int place = places.nextSetBit(0); place >= 0; place = places.nextSetBit(place + 1)) {
      visible.add(items.get(place));
    }
    return visible;
  }

  private Map<String, ImmutableIntArray> route() {
    Map<String, ImmutableIntArray.Builder> routes = new HashMap<>();
    for (int place = 0; place < items.size(); place++) {
      for (String owner : ((OwnerRule) rule).ownersOf(keyOf.apply(items.get(place)))) {
        routes.computeIfAbsent(owner, _ -> ImmutableIntArray.builder()).add(place);
      }
    }
    return new HashMap<>(Maps.transformValues(routes, ImmutableIntArray.Builder::build));
  }
}
