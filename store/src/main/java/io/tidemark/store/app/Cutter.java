package io.tidemark.store.app;

import io.tidemark.api.Bytes;
import io.tidemark.store.Snapshot;
import io.tidemark.store.data.Space;
import io.tidemark.store.engine.StateSection;
import io.tidemark.store.engine.split.SplitKeys;
import java.util.ArrayList;
import java.util.List;

/** Says where to cut a table or an index into parts for a build. A poor cut only costs speed. */
@FunctionalInterface
public interface Cutter {
  Cutter NOWHERE = _ -> List.of();

  /**
   * Several times as many as run at once, so that a large one is not left to run alone for long.
   */
  int PARTS = 36;

  /** A smaller part is over in a few pages. */
  long LEAST_PART_BYTES = 128 << 10;

  /** The user keys at which the second and later parts begin, in ascending order. */
  List<Bytes> cut(Space space);

  /** Cuts into parts of like size, by the engine's estimates. */
  static Cutter bySize(Snapshot state) {
    return space -> {
      var rest = new StateSection(space.start(), space.end(), 0, 0);
      long each = Math.max(LEAST_PART_BYTES, state.storedBytes(rest) / PARTS);
      List<Bytes> cuts = new ArrayList<>();
      for (byte[] key = SplitKeys.find(rest, each, state::storedBytes);
          space.contains(key) && cuts.size() < 2 * PARTS;
          key = SplitKeys.find(rest.startingAt(key), each, state::storedBytes)) {
        cuts.add(Space.userKey(key));
      }
      return cuts;
    };
  }
}
