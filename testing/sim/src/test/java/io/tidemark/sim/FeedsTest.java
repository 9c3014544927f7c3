package io.tidemark.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.tidemark.api.Principal;
import io.tidemark.store.txn.Request;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What seeds seldom or never deal to a feed. {@link FeedReader} judges every page meanwhile. */
class FeedsTest {
  private final World world = new World(1, null);
  private final Cluster cluster = new Cluster(world, Profile.reference(3));
  private final Readers readers = new Readers(cluster);

  @Test
  void transactionsThatFillSeveralPagesArriveWholeAndOnce() {
    Principal ann = Readers.MEMBERS.getFirst();
    List<FeedReader<?>> feeds =
        List.of(
            new FeedReader<>(readers, ann, new EventFormat()),
            new FeedReader<>(readers, ann, new ChangeFormat(List.of())));
    feeds.forEach(FeedReader::changeNode);
    List<Post.Edit> letters =
        IntStream.range(0, 6)
            .mapToObj(slot -> new Post.Edit(false, "ann/bob/" + slot, "999999999;", 25_000))
            .toList();

    for (int transactions = 0; transactions < 2; transactions++) {
      var _ =
          UnjudgedWrite.commit(cluster.leaders().getLast(), Request.of(ann, Post.call(letters)));
    }
    world.run(ofSeconds(2));
    readers.requireCaughtUp(feeds);

    long shown =
        Maps.filterKeys(world.tally().counts(), what -> what.startsWith("feed item from"))
            .values()
            .stream()
            .reduce(0L, Long::sum);
    assertThat(shown).as("12 events, 12 changes and 2 outcomes").isEqualTo(26);
  }
}
