package io.tidemark.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.reflect.Reflection;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TxId;
import io.tidemark.replica.answer.CertifiedCaller;
import io.tidemark.replica.feed.Feed;
import io.tidemark.replica.feed.FeedHost;
import io.tidemark.store.txn.Request;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.FeedPage;
import io.tidemark.wire.v1.FeedRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @Test
  void aFeedThatIsFarBehindPassesManyMegabytesOfOthersRowsWithEachPage() {
    Node leader = cluster.leaders().getLast();
    List<Post.Edit> megabyte =
        IntStream.range(0, 4)
            .mapToObj(slot -> new Post.Edit(false, "ann/ann/" + slot, "999999999;", 25_000))
            .toList();
    for (int written = 0; written < 23; written++) {
      var committed =
          UnjudgedWrite.commit(leader, Request.of(Readers.MEMBERS.getFirst(), Post.call(megabyte)));
      assertThat(world.runUntil(committed::isDone, ofSeconds(5))).isTrue();
    }
    TxId end = leader.replicaStatus().committed();
    world.run(ofSeconds(1));
    var line = new FeedLine(cluster, leader, readers.certificateOf(Readers.MEMBERS.getLast()));
    var request = FeedRequest.newBuilder().setAfter(Wire.version(TxId.ZERO)).build();
    Feed<FeedPage> feed = readers.choresOf(leader).feeds().changes(request, line);

    int pages = 1;
    while (nextPlaceOf(feed).compareTo(end) < 0) {
      pages++;
    }

    assertThat(pages).isBetween(3, 7);
  }

  @Test
  void aSurvivorThatIsRestartedGivesItsAdministratorTheCommittedLogAndNoMore() {
    TxId id = commitAndRestartAlone();

    var feed = feedOnTheSurvivor(Role.ADMIN, true);

    assertThat(readUntilRefused(feed)).isGreaterThanOrEqualTo(id);
  }

  @ParameterizedTest
  @CsvSource({"ADMIN, false", "OPERATOR, true", "AUDITOR, true", "MEMBER, true"})
  void aSurvivorThatIsRestartedGivesOthersNoneOfTheLog(Role role, boolean ownsTheMachine) {
    var _ = commitAndRestartAlone();

    var feed = feedOnTheSurvivor(role, ownsTheMachine);

    assertThat(readUntilRefused(feed)).isEqualTo(TxId.ZERO);
  }

  @Test
  void aFeedThatWaitsForTheArchiveRepeatsItsPlaceAndThenGoesOn() {
    List<Runnable> queued = new ArrayList<>();
    Feed<FeedPage> feed = feedOfTheArchive(queued, new AtomicInteger());

    for (int beats = 0; beats < 10; beats++) {
      assertThat(nextPlaceOf(feed)).isEqualTo(TxId.ZERO);
    }
    assertThat(queued).hasSize(1);
    cluster.leaders().getLast().now(queued.getFirst());

    assertThat(nextPlaceOf(feed)).isGreaterThan(TxId.ZERO);
  }

  @Test
  void aQueuedReadOfTheArchiveIsDroppedOnceItsReaderHasGone() {
    List<Runnable> queued = new ArrayList<>();
    var archiveReads = new AtomicInteger();
    Feed<FeedPage> feed = feedOfTheArchive(queued, archiveReads);
    var page = feed.next();
    assertThat(world.runUntil(() -> !queued.isEmpty(), ofSeconds(3))).isTrue();

    feed.close();
    queued.getFirst().run();

    assertThat(page).isCompleted();
    assertThat(archiveReads).hasValue(0);
  }

  private TxId nextPlaceOf(Feed<FeedPage> feed) {
    var page = feed.next();
    assertThat(world.runUntil(page::isDone, ofSeconds(3))).as("a page within 3 s").isTrue();
    return Wire.txId(page.join().orElseThrow().getThrough());
  }

  /** Its reads of the archive go to a list, from which the test runs them. */
  private Feed<FeedPage> feedOfTheArchive(List<Runnable> queued, AtomicInteger archiveReads) {
    Node leader = cluster.leaders().getLast();
    world.run(ofSeconds(1));
    var line = new FeedLine(cluster, leader, readers.certificateOf(Readers.MEMBERS.getFirst()));
    FeedHost host =
        Reflection.newProxy(
            FeedHost.class,
            (_, method, arguments) -> {
              if (method.getName().equals("run") && arguments[0] == FeedHost.Lane.ARCHIVE) {
                return CompletableFuture.supplyAsync((Supplier<?>) arguments[1], queued::add);
              }
              archiveReads.addAndGet(method.getName().equals("logWithArchive") ? 1 : 0);
              return method.getName().equals("hasRoom") ? true : method.invoke(line, arguments);
            });
    var request = FeedRequest.newBuilder().setAfter(Wire.version(TxId.ZERO)).setFromArchive(true);
    return readers.choresOf(leader).feeds().changes(request.build(), host);
  }

  private TxId commitAndRestartAlone() {
    Node leader = cluster.leaders().getLast();
    var letter = new Post.Edit(false, "ann/bob/0", "999999999;", 1);
    var _ =
        UnjudgedWrite.commit(
            leader, Request.of(Readers.MEMBERS.getFirst(), Post.call(List.of(letter))));
    TxId id = leader.replicaStatus().committed();
    world.run(ofSeconds(1));
    cluster.machines().forEach(Machine::kill);
    leader.machine().start();
    world.run(ofSeconds(3));
    return id;
  }

  private Feed<FeedPage> feedOnTheSurvivor(Role role, boolean ownsTheMachine) {
    record Reader(Principal principal, String serial, boolean ownsTheMachine)
        implements CertifiedCaller {}
    var reader = new Reader(new Principal("reader", role), "1", ownsTheMachine);
    Node survivor = cluster.nodes().getFirst();
    return readers
        .choresOf(survivor)
        .feeds()
        .changes(
            FeedRequest.newBuilder().setAfter(Wire.version(TxId.ZERO)).build(),
            new FeedLine(cluster, survivor, reader));
  }

  /** Returns how far the pages led. */
  private TxId readUntilRefused(Feed<FeedPage> feed) {
    TxId through = TxId.ZERO;
    for (int pages = 0; pages < 100; pages++) {
      var page = feed.next();
      assertThat(world.runUntil(page::isDone, ofSeconds(10))).isTrue();
      if (page.isCompletedExceptionally()) {
        assertThat(page.exceptionNow()).hasMessageContaining("has not caught up");
        return through;
      }
      through = Wire.txId(page.join().orElseThrow().getThrough());
    }
    throw new AssertionError("the feed stays open");
  }
}
