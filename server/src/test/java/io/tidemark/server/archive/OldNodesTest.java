package io.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.TxId;
import io.tidemark.log.LogPosition;
import io.tidemark.server.config.Address;
import io.tidemark.server.peer.Peers.Greeted;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.wire.v1.Peer.Greeting;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whom a take-over asks if nobody vouches, and in which order it records and stops. */
class OldNodesTest {
  private static final URI OLD = URI.create("s3://old");
  private static final URI OWN = URI.create("s3://own");
  private static final URI OTHER = URI.create("s3://other");
  private static final TxId CUT = new TxId(1, 1);
  private static final List<String> PEERS = List.of("n0:1", "n1:1", "n2:1");

  private final Random random = new Random(1);
  private final ArchiveKey key = ArchiveKey.generate();
  private final Map<URI, FaultyStore> stores = new HashMap<>();
  private final Set<Address> stopped = new HashSet<>();
  private long parent;
  private Runnable whileAsked = () -> {};

  @TempDir Path scratch;

  @BeforeEach
  void beginTheParentsArchive() throws IOException {
    var cluster =
        new ArchivedCluster(
            open(OLD, 0), new MemoryEngine(), LogPosition.ORIGIN, null, random, scratch);
    cluster.commit();
    cluster.settle();
  }

  @Test
  void aSuccessorWithItsOwnArchiveStopsTheParentAndCanAskAgain() throws IOException {
    var successor = new Successor(4000, OWN).withNewArchive();

    successor.takeOver();
    successor.takeOver();

    assertThat(stopped).hasSize(PEERS.size());
    assertThat(Succession.of(open(OLD, 0)).successor()).isPresent();
  }

  @ParameterizedTest
  @ValueSource(strings = {"s3://old", "s3://other"})
  void aSecondSuccessorIsRefusedWhereverTheFirstArchives(URI place) throws IOException {
    var earlier = new Successor(3000, URI.create("s3://earlier")).withNewArchive();
    new Successor(4000, place).withNewArchive().takeOver();
    var later = new Successor(6000, OWN).withNewArchive();
    stopped.clear();

    assertThatThrownBy(earlier::takeOver).isInstanceOf(Succession.ConflictException.class);
    assertThatThrownBy(later::takeOver).hasMessageContaining("does not list");
    assertThat(stopped).isEmpty();
  }

  @Test
  void andAlsoIfOnlyTheOldNodesKnowOfTheFirst() throws IOException {
    PEERS.forEach(peer -> stopped.add(Address.parse(peer)));

    assertThatThrownBy(new Successor(6000, OWN).withNewArchive()::takeOver)
        .hasMessageContaining("another successor");
  }

  @Test
  void andAlsoIfTheArchiveThatKnowsOfItIsOutOfReach() throws IOException {
    new Successor(4000, OLD).takeOver();
    stopped.clear();
    storeAt(OLD).faults = 1;

    assertThatThrownBy(new Successor(6000, OWN).withNewArchive()::takeOver)
        .hasMessageContainingAll("is refused", "it is down");
    assertThat(stopped).isEmpty();
  }

  @Test
  void andAlsoIfTheFirstComesWhileItAsks() throws IOException {
    var first = new Successor(4000, OLD);
    whileAsked =
        () -> {
          whileAsked = () -> {};
          assertThatCode(first::takeOver).doesNotThrowAnyException();
          stopped.clear();
        };

    assertThatThrownBy(new Successor(6000, OWN).withNewArchive()::takeOver)
        .hasMessageContainingAll("not complete", "does not list");
  }

  @Test
  void theChildOfARehearsalWithItsOwnArchiveIsRefused() throws IOException {
    parent = new Successor(4000, OTHER).withNewArchive().incarnation;

    assertThatThrownBy(() -> new Successor(6000, OTHER).takeOverFrom(OTHER))
        .hasMessageContaining("rehearsal");
    assertThat(stopped).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"s3://old", "s3://own"})
  void aRehearsalThatMayOnlyReadTheOldArchiveStopsNobody(URI place) throws IOException {
    var rehearsal = new Successor(4000, place).withNewArchive();
    storeAt(OLD).isReadOnly = true;

    assertThatThrownBy(rehearsal::takeOver).hasMessageContaining("Access denied");

    assertThat(stopped).isEmpty();
  }

  private final class Successor {
    final long incarnation;
    final URI url;

    Successor(long incarnation, URI url) {
      this.incarnation = incarnation;
      this.url = url;
    }

    /** Does what a restore does in a place other than the parent's. */
    Successor withNewArchive() throws IOException {
      if (!url.equals(OLD)) {
        Succession.of(open(url, incarnation)).takeOver(incarnation + 1, CUT, incarnation + 1);
      }
      return this;
    }

    void takeOver() throws IOException {
      takeOverFrom(OLD);
    }

    void takeOverFrom(URI parents) throws IOException {
      new OldNodes(new ParentCluster(parent, PEERS, TxId.ZERO, 0), List.of())
          .replace(
              open(url, incarnation),
              new Heir(place -> open(place, incarnation), url),
              parents,
              incarnation + 1,
              CUT,
              OldNodesTest.this::greet);
    }
  }

  private CompletableFuture<Greeted> greet(Address address, boolean dismisses) {
    whileAsked.run();
    if (dismisses) {
      stopped.add(address);
    }
    return ArchiveAccessTest.answerOf(
        address.host(),
        Greeting.newBuilder()
            .setIncarnation(parent)
            .setStopped(stopped.contains(address))
            .setMembers(PEERS.size())
            .build());
  }

  private Archive open(URI place, long incarnation) {
    return new Archive(storeAt(place), key, "c", incarnation);
  }

  private FaultyStore storeAt(URI place) {
    return stores.computeIfAbsent(place, _ -> new FaultyStore(random));
  }
}
