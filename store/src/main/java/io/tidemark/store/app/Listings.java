package io.tidemark.store.app;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.Transaction;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * Which version of one application each voter listed when they last agreed, or when it became a
 * voter after that. The voters also come to agree on another version when some of them leave, as in
 * a failover. That is nobody's wish for that version, which may well be older.
 *
 * @param agreed the {@link Deployment#agreed} to which this belongs. Release 0.5.0 changes only
 *     that
 */
record Listings(String agreed, SortedMap<String, String> byVoter) {
  /** Whether one of these voters lists another version than it did. True if nothing is noted. */
  static boolean hasAnyChanged(String application, Deployment now, Census census, Reader state) {
    Listings noted = find(application, now, state);
    return noted == null
        || census.listings(application).entrySet().stream()
            .anyMatch(
                voter ->
                    !noted
                        .byVoter
                        .getOrDefault(voter.getKey(), voter.getValue())
                        .equals(voter.getValue()));
  }

  /** What is to be noted, or null if that is noted already. */
  static @Nullable Listings due(String application, Deployment now, Census census, Reader state) {
    Listings noted = find(application, now, state);
    SortedMap<String, String> byVoter = census.listings(application);
    if (noted == null && !census.isComplete()) {
      return null; // The missing voter may be the last to change its listing, and that must count.
    }
    if (noted != null
        && !(census.isComplete() && now.agreed().equals(census.unanimous(application)))) {
      byVoter.putAll(noted.byVoter);
    }
    var due = new Listings(now.agreed(), byVoter);
    return due.equals(noted) ? null : due;
  }

  void store(String application, Transaction tx) {
    tx.put(Tenures.TABLE, keyOf(application), Json.write(this));
  }

  private static @Nullable Listings find(String application, Deployment now, Reader state) {
    Bytes row = state.get(Tenures.TABLE, keyOf(application));
    Listings noted = row == null ? null : Json.readKnown(row, Listings.class);
    return noted != null && noted.agreed.equals(now.agreed()) ? noted : null;
  }

  private static Bytes keyOf(String application) {
    return Bytes.utf8("listed/" + application);
  }
}
