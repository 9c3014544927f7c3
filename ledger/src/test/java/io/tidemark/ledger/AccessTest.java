package io.tidemark.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.procedure.Table;
import io.tidemark.ledger.Grant.Level;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AccessTest extends LedgerFixture {
  private static final Transfer FROM_A = new Transfer("a/1", "c/1", 1, "EUR", null);
  private static final Netting DEBIT_A =
      new Netting("EUR", List.of(new Netting.Leg("a/1", -1), new Netting.Leg("c/1", 1)), null);

  @Test
  void nobodyButTheOwnerSpends() {
    for (Principal other : List.of(C, ADMIN, OPERATOR, AUDITOR, new Principal("a", Role.AUDITOR))) {
      assertRefused(ErrorCode.FORBIDDEN, other, Ledger.TRANSFER, FROM_A);
    }
    for (Principal other : List.of(C, ADMIN, AUDITOR)) {
      assertRefused(ErrorCode.FORBIDDEN, other, Ledger.NET, DEBIT_A);
    }
    assertThat(store.call(A, Ledger.NET, DEBIT_A)).isEqualTo("ok");
  }

  @Test
  void aMemberOpensOnlyItsOwnAccountsAndOnlyEmpty() {
    assertRefused(ErrorCode.FORBIDDEN, A, Ledger.OPEN, open("a/new", "EUR", 1));
    assertRefused(ErrorCode.FORBIDDEN, A, Ledger.OPEN, open("b/new", "EUR", 0));
    assertRefused(ErrorCode.FORBIDDEN, AUDITOR, Ledger.OPEN, open("auditor/new", "EUR", 0));
    assertThat(store.call(A, Ledger.OPEN, open("a/new", "EUR", 0)))
        .isEqualTo(new Open.Result(1, 0));
  }

  @Test
  void aGrantCoversWhatItNamesUntilItIsWithdrawn() {
    store.call(A, Ledger.GRANT, new Grant("c", Level.SPEND, "a/1"));
    assertThat(transfer(C, "a/1", "c/1", 1)).isEqualTo("ok");
    assertThatThrownBy(() -> transfer(C, "a/2", "c/1", 1)).hasMessage("c may not act for a/2");
    var payment = store.rows(Tables.PAYMENTS).firstEntry();
    assertThat(Payment.decode(payment.getKey(), payment.getValue()).origin().sender())
        .isEqualTo("c");
    store.call(A, Ledger.GRANT, new Grant("c", Level.NONE, "a/1"));
    assertRefused(ErrorCode.FORBIDDEN, C, Ledger.TRANSFER, FROM_A);
  }

  @Test
  void withdrawingEverythingAlsoWithdrawsGrantsOnSingleAccounts() {
    store.call(A, Ledger.GRANT, new Grant("c", Level.SPEND, "a/1"));
    store.call(A, Ledger.GRANT, new Grant("cc", Level.SPEND, "a/1"));
    store.call(A, Ledger.GRANT, new Grant("c", Level.NONE, null));
    assertRefused(ErrorCode.FORBIDDEN, C, Ledger.TRANSFER, FROM_A);
    assertThat(store.rows(Tables.GRANTS)).containsOnlyKeys(Bytes.utf8("a/cc/1"));
  }

  @Test
  void aWithdrawalThatWouldLeaveTheGranteeSpendingIsDeclined() {
    store.call(A, Ledger.GRANT, new Grant("c", Level.SPEND, null));
    assertThat(store.call(A, Ledger.GRANT, new Grant("c", Level.NONE, "a/1")))
        .isEqualTo("wider_grant");
  }

  @Test
  void aWithdrawalThatWouldLeaveTheGranteeReadingIsDeclined() {
    store.call(A, Ledger.GRANT, new Grant("c", Level.READ, null));
    assertThat(store.call(A, Ledger.GRANT, new Grant("c", Level.NONE, "a/1")))
        .isEqualTo("wider_grant");
    assertThat(store.call(A, Ledger.GRANT, new Grant("c", Level.SPEND, "a/1"))).isEqualTo("ok");
    assertThat(store.call(A, Ledger.GRANT, new Grant("c", Level.READ, "a/1"))).isEqualTo("ok");
    assertRefused(ErrorCode.FORBIDDEN, C, Ledger.TRANSFER, FROM_A);
  }

  @Test
  void aGrantOnOneAccountListsItsPaymentsAndShowsNothingOfTheOthers() {
    var followed = new Queries.Between("a", "b", 1L, null, true);
    assertRefused(ErrorCode.FORBIDDEN, C, Ledger.PAYMENTS, followed);
    store.call(A, Ledger.GRANT, new Grant("c", Level.SPEND, "a/1"));
    Queries.Payments none = payments(followed);
    store.call(ADMIN, Ledger.FUND, new Fund("a/2", 1000, "EUR", null));
    for (int i = 0; i < 150; i++) {
      transfer(A, "a/2", "b/1", 1);
    }
    assertThat(payments(followed)).isEqualTo(none);

    transfer(C, "a/1", "b/1", 7);
    Queries.Payments one = payments(new Queries.Between("a", "b", null, none.next(), true));
    assertThat(one.payments()).extracting(Payment::amount).containsExactly(7L);
    transfer(A, "a/2", "b/1", 1);
    assertThat(payments(new Queries.Between("a", "b", null, one.next(), true)))
        .isEqualTo(new Queries.Payments(List.of(), one.next(), false));

    store.revoke("a");
    assertRefused(ErrorCode.FORBIDDEN, C, Ledger.PAYMENTS, followed);
  }

  @Test
  void aGrantOnOneAccountListsTheHoldsInItsFavour() {
    for (String payee : List.of("a/1", "a/2")) {
      store.call(
          B, Ledger.HOLD, new Hold("b" + payee.substring(1), "b/1", payee, 1, "EUR", null, null));
    }
    assertRefused(ErrorCode.FORBIDDEN, C, Ledger.HOLDS, new Queries.OfBank("a"));
    store.call(A, Ledger.GRANT, new Grant("c", Level.READ, "a/2"));
    var listed = (Queries.OpenHolds) store.call(C, Ledger.HOLDS, new Queries.OfBank("a"));
    assertThat(listed.holds()).extracting(Hold::to).containsExactly("a/2");
    assertThat(listed.more()).isFalse();
  }

  @Test
  void theEmptyPageOfOneAccountsGranteeIsFollowedByAllThatCommitsLater() {
    store.call(A, Ledger.GRANT, new Grant("c", Level.READ, "a/1"));
    transfer(A, "a/1", "b/1", 1);
    long ahead = store.now.toEpochMilli() + 60_000;
    Queries.Payments none = payments(new Queries.Between("a", "b", ahead, null, true));
    var rest = new Queries.Between("a", "b", null, none.next(), true);
    assertThat(payments(rest)).isEqualTo(none);

    transfer(A, "a/1", "b/1", 2);
    assertThat(payments(rest).payments()).extracting(Payment::amount).containsExactly(2L);
  }

  @Test
  void aWiderGrantDoesNotReplayWhatWasPaidBeforeAnEmptyPage() {
    store.call(ADMIN, Ledger.FUND, new Fund("a/2", 1000, "EUR", null));
    store.call(A, Ledger.GRANT, new Grant("c", Level.READ, "a/1"));
    transfer(A, "a/1", "b/1", 1);
    transfer(A, "a/2", "b/1", 2);
    store.now = store.now.plusSeconds(1);
    var none = payments(new Queries.Between("a", "b", store.now.toEpochMilli(), null, true));
    var rest = new Queries.Between("a", "b", null, none.next(), true);
    transfer(A, "a/2", "b/1", 3);

    for (Grant wider :
        List.of(new Grant("c", Level.READ, "a/2"), new Grant("c", Level.READ, null))) {
      store.call(A, Ledger.GRANT, wider);
      assertThat(payments(rest).payments()).extracting(Payment::amount).containsExactly(3L);
    }
  }

  @Test
  void aCursorOutlivesTheNarrowingOfItsGrant() {
    store.call(A, Ledger.GRANT, new Grant("c", Level.READ, null));
    transfer(A, "a/2", "b/1", 1);
    long ahead = store.now.toEpochMilli() + 60_000;
    List<Bytes> cursors =
        List.of(
            payments(new Queries.Between("a", "b", null, null, true)).next(),
            payments(new Queries.Between("a", "b", ahead, null, true)).next());
    store.call(A, Ledger.GRANT, new Grant("c", Level.NONE, null));
    store.call(A, Ledger.GRANT, new Grant("c", Level.READ, "a/1"));
    transfer(A, "a/2", "b/1", 2);
    transfer(A, "a/1", "b/1", 3);

    for (Bytes cursor : cursors) {
      var rest = new Queries.Between("a", "b", null, cursor, true);
      assertThat(payments(rest).payments()).extracting(Payment::amount).containsExactly(3L);
      store.moveToTerm(2);
      assertRefused(ErrorCode.UNAVAILABLE, C, Ledger.PAYMENTS, rest);
      store.moveToTerm(1);
    }
  }

  @Test
  void aCursorAmongOtherAccountsPaymentsDoesNotOutliveThem() {
    store.call(ADMIN, Ledger.FUND, new Fund("a/2", 11_000, "EUR", null));
    store.call(A, Ledger.GRANT, new Grant("c", Level.READ, "a/1"));
    var pay = new Batch.Call(Ledger.TRANSFER, new Transfer("a/2", "b/1", 1, "EUR", null));
    for (int i = 0; i < 11; i++) {
      store.call(A, Ledger.BATCH, new Batch(Collections.nCopies(1000, pay)));
    }
    Queries.Payments passed = payments(new Queries.Between("a", "b", null, null, true));
    assertThat(passed.more()).isTrue();
    var rest = new Queries.Between("a", "b", null, passed.next(), true);
    assertThat(payments(rest).more()).isFalse();

    store.moveToTerm(2);
    assertRefused(ErrorCode.UNAVAILABLE, C, Ledger.PAYMENTS, rest);

    store.moveToTerm(1);
    Bytes guessed = passed.next().slice(0, passed.next().length() - 2);
    assertRefused(
        ErrorCode.BAD_REQUEST, C, Ledger.PAYMENTS, new Queries.Between("a", "b", null, guessed));
  }

  private Queries.Payments payments(Queries.Between query) {
    return (Queries.Payments) store.call(C, Ledger.PAYMENTS, query);
  }

  @Test
  void aListWithAForbiddenItemIsRefusedEvenIfAnEarlierOneDeclines() {
    var accounts =
        List.of(
            new Open.NewAccount("a/1", "USD", 0, null), new Open.NewAccount("b/2", "EUR", 0, null));
    assertRefused(ErrorCode.FORBIDDEN, A, Ledger.OPEN, new Open(accounts));
    var changes =
        List.of(new Amend.Change("a/none", "x", null), new Amend.Change("b/1", "x", null));
    assertRefused(ErrorCode.FORBIDDEN, A, Ledger.AMEND, new Amend(changes));
  }

  @Test
  void oneNameInTwoCurrenciesIsAMistakeAndNotAnAccountThatExists() {
    String account = "{\"account\":\"a/new\",\"currency\":\"%s\",\"balance\":0}";
    String both = account.formatted("EUR") + "," + account.formatted("USD");
    assertRefused(ErrorCode.BAD_REQUEST, A, Ledger.OPEN, "{\"accounts\":[" + both + "]}");
  }

  @Test
  void noCreditIsSoLargeThatACoveredPaymentCouldOverflowAndSoTellABalance() {
    String limit = "{\"account\":\"a/1\",\"credit\":%s}".formatted(Long.MAX_VALUE - 100);
    assertRefused(ErrorCode.TOO_LARGE, OPERATOR, Ledger.LIMIT, limit);
  }

  @Test
  void grantsEndWithTheirOwner() {
    store.call(A, Ledger.GRANT, new Grant("c", Level.SPEND, null));
    store.revoke("a");
    assertRefused(ErrorCode.FORBIDDEN, C, Ledger.TRANSFER, FROM_A);
    assertRefused(ErrorCode.FORBIDDEN, C, Ledger.NET, DEBIT_A);
    assertThat(store.allows(C, Tables.AVAILABLE, Keys.bank("a"))).isFalse();
  }

  @Test
  void aGrantToReadDoesNotLetTheGranteeSpendOrGrant() {
    assertRefused(ErrorCode.FORBIDDEN, C, Ledger.ACCOUNT, new Queries.OfAccount("a/1"));
    assertThat(store.allows(C, Tables.AVAILABLE, Keys.bank("a"))).isFalse();
    store.call(A, Ledger.GRANT, new Grant("c", Level.READ, null));
    assertThat(store.allows(C, Tables.AVAILABLE, Keys.bank("a"))).isTrue();
    assertThat(store.call(C, Ledger.ACCOUNT, new Queries.OfAccount("a/1")))
        .isEqualTo(statement("a/1"));
    assertRefused(ErrorCode.FORBIDDEN, C, Ledger.TRANSFER, FROM_A);
    assertRefused(ErrorCode.FORBIDDEN, C, Ledger.GRANT, new Grant("b", Level.READ, "a/1"));
  }

  @Test
  void payerAndPayeeReadAPaymentAndNobodyElse() {
    transfer(A, "a/1", "b/1", 1);
    Bytes key = store.rows(Tables.PAYMENTS).firstKey();
    assertThat(Stream.of(A, B, C, OPERATOR).filter(who -> store.allows(who, Tables.PAYMENTS, key)))
        .containsExactly(A, B);
  }

  @Test
  void aPrefixThatCouldCoverAnotherBankIsRefused() {
    for (Table table : Tables.ALL) {
      for (String prefix : List.of("", "b", "a/", "a/b", "/b/")) {
        assertThat(store.allows(B, table, Bytes.utf8(prefix))).as(table.name() + prefix).isFalse();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'grantee':'c','level':2}",
        "{'grantee':'c','level':'2'}",
        "{'grantee':7,'level':'read'}",
        "{'grantee':true,'level':'read'}",
        "{'grantee':['c'],'level':'read'}",
      })
  void aGrantWithAValueOfAnotherTypeIsRefused(String json) {
    assertRefused(ErrorCode.BAD_REQUEST, A, Ledger.GRANT, json.replace('\'', '"'));
  }

  @Test
  void textIsStoredAsItWasSentOrRefused() {
    String amend = "{\"changes\":[{\"account\":\"a/1\",\"details\":\"%s\"}]}";
    for (String half : List.of("\\ud83d", "x\\ude00", "\\ude00\\ud83d")) {
      assertRefused(ErrorCode.BAD_REQUEST, A, Ledger.AMEND, amend.formatted(half));
    }
    store.call(A, Ledger.AMEND, amend.formatted("\\ud83d\\ude00"));
    assertThat(statement("a/1").details()).isEqualTo("😀");
  }
}
