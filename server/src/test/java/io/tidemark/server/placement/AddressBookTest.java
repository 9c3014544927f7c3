package io.tidemark.server.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.known.KnownIssue;
import io.tidemark.log.NodeId;
import io.tidemark.log.disk.FileDisk;
import io.tidemark.server.config.Address;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.placement.AddressBook.Listing;
import io.tidemark.server.placement.KnownAddresses.Edition;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AddressBookTest {
  private static final NodeConfig FILE_OF_A = file(at("a", 0, "a1"), at("b", 2, "b1"));

  @Test
  void aNodeLearnsOfMachinesThatJoinedOrReplacedOthers() {
    assertThat(hosts(book(at("b", 3, "b2"), at("c", 4, "c1")))).containsExactly("a1", "b2", "c1");
  }

  @Test
  void theFileWinsForTheSameMachineAndForTheNodeItself() {
    assertThat(hosts(book(at("b", 2, "b2"), at("a", 5, "a2")))).containsExactly("a1", "b1");
    assertThat(hosts(book(Listing.removed("a", 0)))).containsExactly("a1", "b1");
  }

  @Test
  void aRemovalDropsThatMachineButNotALaterOneOfItsName() {
    assertThat(hosts(book(Listing.removed("b", 2)))).containsExactly("a1");
    assertThat(hosts(book(Listing.removed("b", 1)))).containsExactly("a1", "b1");
  }

  @Test
  void aRepeatedListingChangesNothingAndNeitherDoesThatOfAnEarlierMachine() {
    AddressBook book = book(at("c", 4, "c1"), at("d", 5, "d1"));

    assertThat(book.with(at("c", 4, "c1"), 0)).isEqualTo(book);
    assertThat(book.with(at("c", 3, "c0"), 0)).isEqualTo(book);
    assertThat(book.with(Listing.removed("c", 3), 0)).isEqualTo(book);
  }

  @Test
  void aRestoredClusterIgnoresItsParentsMachines() {
    AddressBook parents = AddressBook.EMPTY.with(at("c", 4, "c1"), 17);

    assertThat(hosts(parents)).containsExactly("a1", "b1");
    assertThat(hosts(parents.with(at("d", 1, "d1"), 0))).containsExactly("a1", "b1", "d1");
  }

  @Test
  void aBadAddressNeverEntersTheBook() {
    for (Listing bad :
        List.of(
            new Listing("c", 1, "east", "no port", "https://c:1"),
            new Listing("c", 1, "east", "c:2", "http://c:1"),
            new Listing("c", -1, "east", "c:2", "https://c:1"))) {
      assertThatThrownBy(() -> book(bad)).isInstanceOf(TidemarkException.class);
    }
  }

  @Test
  void theNewestEditionOutlastsARestartAndAnOlderOffer(@TempDir Path data) {
    var newer = new Edition(new TxId(2, 5), book(at("c", 4, "c1")));
    var before = new KnownAddresses(new FileDisk(data), () -> {});
    before.offer(newer);
    before.save();

    var after = new KnownAddresses(new FileDisk(data), () -> {});
    after.offer(new Edition(new TxId(1, 3), AddressBook.EMPTY));

    assertThat(after.newest()).isEqualTo(newer);
  }

  @Test
  void aMachineIsTakenAtItsWordOnlyAboutItselfAndOnlyUntilAnEditionIsAsNew(@TempDir Path data) {
    var newcomer = new NodeId("c", 4);
    var said =
        new Edition(
            new TxId(2, 5), book(at("c", 4, "c1"), at("d", 5, "d1"), Listing.removed("b", 2)));
    var known = new KnownAddresses(new FileDisk(data), () -> {});

    known.hearIntroduction(new NodeId("c", 3), said);
    assertThat(known.applyTo(FILE_OF_A).memberNames()).containsExactly("a", "b");
    known.hearIntroduction(newcomer, said);
    assertThat(known.applyTo(FILE_OF_A).memberNames()).containsExactly("a", "b", "c");

    known.offer(new Edition(new TxId(2, 9), book(Listing.removed("c", 4))));
    known.hearIntroduction(newcomer, said);
    assertThat(known.applyTo(FILE_OF_A).memberNames()).containsExactly("a", "b");

    var lost = new Edition(new TxId(3, 12), said.book());
    known.hearIntroduction(newcomer, lost);
    known.forgetLostIntroductions(lost.written()::equals);
    assertThat(known.applyTo(FILE_OF_A).memberNames()).containsExactly("a", "b");
  }

  @Test
  @KnownIssue(
      value = "A node that was down during a forced failover keeps the lost address",
      failsWith = "the members")
  void aNodeThatMissedAFailoverFindsTheStandIn(@TempDir Path data) {
    Listing standIn = at("b", 2, "b2");
    var known = new KnownAddresses(new FileDisk(data), () -> {});

    known.hearIntroduction(new NodeId("b", 2), new Edition(new TxId(9, 5), book(standIn)));

    assertThat(known.applyTo(FILE_OF_A).members()).as("the members").contains(standIn.toMember());
  }

  @Test
  void anEditionThatARecoveryGaveUpIsDroppedForGood(@TempDir Path data) {
    var lost = new Edition(new TxId(2, 5), book(at("c", 4, "c1")));
    var kept = new Edition(TxId.ZERO, AddressBook.EMPTY);
    var known = new KnownAddresses(new FileDisk(data), () -> {});
    known.offer(lost);
    known.save();
    known.replaceIfLost(_ -> false, kept);
    assertThat(known.newest()).isEqualTo(lost);

    known.replaceIfLost(lost.written()::equals, kept);
    known.save();

    assertThat(new KnownAddresses(new FileDisk(data), () -> {}).newest()).isEqualTo(kept);
  }

  private static Stream<String> hosts(AddressBook book) {
    return book.applyTo(FILE_OF_A).members().stream().map(member -> member.peer().host());
  }

  private static AddressBook book(Listing... changes) {
    AddressBook book = AddressBook.EMPTY;
    for (Listing change : changes) {
      book = book.with(change, 0);
    }
    return book;
  }

  private static Listing at(String name, int generation, String host) {
    return new Listing(name, generation, "east", host + ":7401", "https://" + host + ":7400");
  }

  private static NodeConfig file(Listing... members) {
    return new NodeConfig(
        "cluster",
        "a",
        Path.of("data"),
        Path.of("witness"),
        new NodeConfig.Listen(new Address("a1", 1), new Address("a1", 2), new Address("a1", 3)),
        new NodeConfig.Tls(Path.of("ca"), Path.of("cert"), Path.of("key")),
        Stream.of(members).map(Listing::toMember).toList(),
        List.of(),
        NodeConfig.Budget.DEFAULT,
        0,
        null);
  }
}
