package io.tidemark.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.Json;
import io.tidemark.api.Principal;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Retired;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A cursor outlives the periods in which it had no row, and no others. */
class QuietPollersTest extends LedgerFixture {
  private final Map<String, Object> place = new HashMap<>();
  private int holds;

  enum Poller {
    PAYMENTS,
    GRANTEE,
    WAITING_GRANTEE,
    ENDED_HOLDS,
    NETTINGS,
    STATEMENT
  }

  @BeforeEach
  void begin() {
    store.call(B, Ledger.GRANT, new Grant("c", Grant.Level.READ, "b/1"));
    act();
  }

  @ParameterizedTest
  @EnumSource
  void aPollerThatIsCaughtUpGoesOnThoughPeriodsRetire(Poller poller) {
    var _ = poll(poller);
    for (int round = 0; round < 2; round++) {
      for (int period = 0; period < 2; period++) {
        transfer(C, "c/1", "a/2", 1);
        Retired sealed = store.seal();
        assertThat(poll(poller)).isZero();
        store.retire(sealed);
        assertThat(poll(poller)).isZero();
      }
      act();
      assertThat(poll(poller)).isEqualTo(poller == Poller.STATEMENT ? 2 : 1);
    }
  }

  @ParameterizedTest
  @EnumSource
  void oneThatMissedARetiredRowIsRefused(Poller poller) {
    var _ = store.seal();
    var _ = poll(poller);
    act();
    store.retire(store.seal());
    assertPollRefused(poller, ErrorCode.TOO_OLD);
  }

  @ParameterizedTest
  @EnumSource
  void aPollerWhoseSealWasRolledBackIsRefused(Poller poller) {
    Retired sealed = store.seal();
    var _ = poll(poller);
    store.moveToTerm(2);
    store.retire(sealed);
    assertPollRefused(poller, ErrorCode.UNAVAILABLE);
  }

  private void assertPollRefused(Poller poller, ErrorCode code) {
    assertThatThrownBy(() -> poll(poller))
        .isInstanceOfSatisfying(
            TidemarkException.class, error -> assertThat(error.code()).isEqualTo(code));
  }

  private void act() {
    transfer(A, "a/1", "b/1", 1);
    var legs = List.of(new Netting.Leg("a/1", -1), new Netting.Leg("b/1", 1));
    store.call(A, Ledger.NET, new Netting("EUR", legs, null));
    String hold = "a/h" + holds++;
    hold(hold, 1, null);
    store.call(A, Ledger.RELEASE, Map.of("hold", hold));
  }

  /** How many records are new. */
  private int poll(Poller poller) {
    Map<String, Object> pair = Map.of("payer", "a", "payee", "b");
    if (poller == Poller.WAITING_GRANTEE) {
      place.put("since_ms", store.now.toEpochMilli() + 1);
    }
    return switch (poller) {
      case PAYMENTS, GRANTEE, WAITING_GRANTEE -> {
        place.put("follow", true);
        yield ask(poller == Poller.PAYMENTS ? B : C, Ledger.PAYMENTS, pair, "payments");
      }
      case ENDED_HOLDS -> ask(B, Ledger.ENDED_HOLDS, pair, "holds");
      case NETTINGS -> ask(B, Ledger.NETTINGS, Map.of("bank", "b"), "nettings");
      case STATEMENT -> ask(B, Ledger.STATEMENT, Map.of("bank", "b"), "entries");
    };
  }

  private int ask(Principal caller, String query, Map<String, Object> arguments, String list) {
    place.putAll(arguments);
    var page = Json.MAPPER.valueToTree(store.call(caller, query, place));
    place.put("cursor", page.get("next").asText());
    return page.get(list).size();
  }
}
