package io.tidemark.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Json;
import io.tidemark.api.Limits;
import io.tidemark.api.TxId;
import io.tidemark.ledger.Netting.Leg;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** How a bank finds its payments and nettings. */
class ListingTest extends LedgerFixture {

  @Test
  void pollingFindsAPaymentThatArrivedEarlierButCommittedLater() {
    Bytes cursor = follow(null).next();
    transfer(A, "a/1", "b/1", 1);
    Queries.Payments first = follow(cursor);
    store.now = store.now.minusSeconds(300);
    transfer(A, "a/1", "b/1", 2);
    Queries.Payments second = follow(first.next());

    assertThat(first.payments()).extracting(Payment::amount).containsExactly(1L);
    assertThat(second.payments()).extracting(Payment::amount).containsExactly(2L);
    assertThat(follow(second.next()))
        .isEqualTo(new Queries.Payments(List.of(), second.next(), false));
  }

  @Test
  void aTimeFindsItsFirstPaymentThoughAnEarlierReleasesTimesAreALittleOutOfOrder() {
    store.runEarlierRelease();
    long start = store.now.toEpochMilli();
    long[] times = LongStream.range(0, 60).map(i -> start + 1000 * (i ^ 1)).toArray();
    for (long time : times) {
      store.now = Instant.ofEpochMilli(time);
      transfer(A, "a/1", "b/1", 1);
    }
    for (long since = start - 500; since < start + 61_000; since += 500) {
      long wanted = since;
      assertThat(since(since).stream().map(payment -> payment.origin().atMs()))
          .containsExactlyElementsOf(
              LongStream.of(times).dropWhile(time -> time < wanted).boxed().toList());
    }
  }

  @Test
  void theCursorOfAnEmptyPageDoesNotOutliveTheRowsThatItSkipped() {
    transfer(A, "a/1", "b/1", 1);
    long later = store.now.toEpochMilli() + 60_000;
    var empty =
        (Queries.Payments)
            store.call(B, Ledger.PAYMENTS, new Queries.Between("a", "b", later, null, true));
    var statement =
        new Statements.Query("a/1", null, null, Instant.ofEpochMilli(later), null, null, null);
    Bytes next = ((Statements.Page) store.call(A, Ledger.STATEMENT, statement)).next();
    assertThat(follow(empty.next()).payments()).isEmpty();

    store.moveToTerm(2);
    assertRefused(
        ErrorCode.UNAVAILABLE,
        B,
        Ledger.PAYMENTS,
        new Queries.Between("a", "b", null, empty.next(), true));
    assertRefused(ErrorCode.UNAVAILABLE, A, Ledger.STATEMENT, statement.at(next));
  }

  @Test
  void rowsOfTheFirstFormatComeFirstAndAreFoundByTime() {
    long old = store.now.toEpochMilli() - 1000;
    Bytes key = Origin.firstKeyAt(Keys.payments("a", "b"), old).concat(Bytes.utf8("/old-id"));
    Bytes value = new Encoder().name("1").name("1").number(7).name("EUR").name("").finish("rent");
    transfer(A, "a/1", "b/1", 1);
    store.rows(Tables.PAYMENTS).put(key, value);

    assertThat(since(old).getFirst())
        .isEqualTo(
            new Payment(
                new Origin(old, "a", "old-id", null),
                "a/1",
                "b/1",
                7,
                "EUR",
                null,
                "rent",
                TxId.ZERO));
    assertThat(since(old)).hasSize(2);
    assertThat(since(old + 1)).extracting(Payment::amount).containsExactly(1L);
    store.rows(Tables.PAYMENTS).remove(key);
  }

  @Test
  void aListingThatIsNotFollowedHasTheSamePaymentsAndNoLastCursor() {
    store.requestIdPrefix = Bytes.wrap(new byte[] {'Z', (byte) 0xfc});
    store.call(A, Ledger.TRANSFER, new Transfer("a/1", "b/1", 1, "EUR", null, "inv-17"));
    Object page = store.call(B, Ledger.PAYMENTS, new Queries.Between("a", "b", null, null));
    assertThat(Json.write(page).asUtf8()).doesNotContain("next", "more").contains("inv-17");
    assertThat(((Queries.Payments) page).payments()).isEqualTo(follow(null).payments());
  }

  @Test
  void aRequestIdThatIsNotTextIsListedExactly() {
    store.requestIdPrefix = Bytes.wrap(new byte[] {(byte) 0xff, 0, (byte) 0xc3});
    transfer(A, "a/1", "b/1", 1);
    Origin origin = follow(null).payments().getFirst().origin();
    assertThat(origin.requestId()).isNull();
    assertThat(origin.requestIdBase64().array()).startsWith(store.requestIdPrefix.array());
  }

  @Test
  void thePayeeOfAMembersNettingSeesItsLegAndTheMessage() {
    var legs = List.of(new Leg("a/1", -3), new Leg("b/1", 2), new Leg("c/1", 1));
    store.call(A, Ledger.NET, new Netting("EUR", legs, "wages"));

    var query = new Queries.OfParty("b", null, null);
    var share = ((Queries.Nettings) store.call(B, Ledger.NETTINGS, query)).nettings().getFirst();
    assertThat(share.legs()).containsExactly(new Leg("b/1", 2));
    assertThat(share.message()).isEqualTo("wages");
    assertThat(share.origin().sender()).isEqualTo("a");
    assertRefused(ErrorCode.FORBIDDEN, C, Ledger.NETTINGS, query);
  }

  @Test
  void aNettingWithThousandsOfLegsDoesNotBlockThePayeesListing() {
    List<Leg> legs = new ArrayList<>(Collections.nCopies(4000, new Leg("b/1", 1)));
    legs.add(new Leg("b/1", -4000));
    store.call(B, Ledger.NET, new Netting("EUR", legs, "\1".repeat(Require.TEXT_BYTES)));

    List<Leg> listed = new ArrayList<>();
    var page = new Queries.Nettings(List.of(), Bytes.EMPTY, true);
    while (page.more()) {
      var query = new Queries.OfParty("b", null, page.next());
      page = (Queries.Nettings) store.call(B, Ledger.NETTINGS, query);
      page.nettings().forEach(share -> listed.addAll(share.legs()));
    }
    assertThat(listed).isEqualTo(legs);
  }

  @Test
  void aNettingThatTheFirstReleaseKeptInOneRowDoesNotBlockThePayeesListing() {
    List<Leg> legs = new ArrayList<>();
    List<Bytes> keys = new ArrayList<>();
    for (int count : List.of(1, 9000, 3000, 100)) {
      Encoder row = new Encoder().name("EUR").number(count);
      for (int i = 0; i < count; i++) {
        legs.add(new Leg("b/1", legs.size() + 1));
        row = row.name("1").number(legs.size());
      }
      keys.add(Origin.firstKeyAt(Keys.bank("b"), keys.size()).concat(Bytes.utf8("/id")));
      store.rows(Tables.NETTINGS).put(keys.getLast(), row.finish("wages"));
    }
    var later = List.of(new Leg("b/1", 1), new Leg("b/1", -1));
    store.call(B, Ledger.NET, new Netting("EUR", later, null));
    legs.addAll(later);

    List<NettingShare> listed = new ArrayList<>();
    var page = new Queries.Nettings(List.of(), Bytes.EMPTY, true);
    while (page.more()) {
      var query = new Queries.OfParty("b", null, page.next());
      page = (Queries.Nettings) store.call(B, Ledger.NETTINGS, query);
      assertThat(Json.write(page).length()).isLessThan(Limits.RESULT_BYTES);
      listed.addAll(page.nettings());
    }
    assertThat(listed.stream().flatMap(share -> share.legs().stream()).toList()).isEqualTo(legs);
    assertThat(listed).filteredOn(share -> share.message() != null).hasSize(keys.size());
    keys.forEach(store.rows(Tables.NETTINGS)::remove);
  }

  private Queries.Payments follow(Bytes cursor) {
    return (Queries.Payments)
        store.call(B, Ledger.PAYMENTS, new Queries.Between("a", "b", null, cursor, true));
  }

  private List<Payment> since(long atMs) {
    var query = new Queries.Between("a", "b", atMs, null);
    return ((Queries.Payments) store.call(B, Ledger.PAYMENTS, query)).payments();
  }
}
