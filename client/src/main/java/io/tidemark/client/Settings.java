package io.tidemark.client;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** What a {@link ClientBuilder} collected. An empty region or cluster ID means none was given. */
record Settings(
    Map<String, URI> nodes,
    List<URI> seeds,
    List<URI> secondOpinions,
    boolean followsMembers,
    String region,
    String clusterId,
    long leastIncarnation,
    Duration timeout,
    int maxInFlight,
    boolean confirmOnceReadable,
    boolean runsTheCluster,
    boolean hasOneVoter,
    KeptHeads heads,
    Consumer<HistoryBreak> onBreak) {
  /** The least incarnation, if none was given. */
  static final long ANY_INCARNATION = -1;
}
