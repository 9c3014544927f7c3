package io.tidemark.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.replica.propose.Write;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A client that gets UNKNOWN with an ID asks for its status, and takes Committed for success. So a
 * cut-off leader may name an ID only where that would be right.
 */
class UnknownOutcomeTest {
  private final Scenario s = new Scenario(3);
  private final Machine leader = s.leader();

  @BeforeEach
  void cutTheLeaderOff() {
    s.run(ofSeconds(2));
    s.allowForks(); // The contract has no model of cancellations.
    s.isolate(leader);
  }

  @Test
  void aPaymentThatRanIsToldItsId() {
    assertThat(send(payment(1)).namedIds()).hasSize(2);
  }

  @Test
  void aDeclinedPaymentIsToldNone() {
    assertThat(send(payment(1_000_000_000)).namedIds()).isEmpty();
  }

  @Test
  void aPaymentIsNotToldTheIdOfItsCancellation() {
    Request payment = payment(1);
    send(cancel(payment));

    assertThat(send(payment).namedIds()).isEmpty();
  }

  @Test
  void aLateCancelIsNotToldTheIdOfThePayment() {
    Request payment = payment(1);
    send(payment);

    assertThat(send(cancel(payment)).namedIds()).isEmpty();
  }

  private Request payment(long amount) {
    return s.clients.newMove().as(false, amount, Bank.Kind.PLAIN).request();
  }

  private static Request cancel(Request payment) {
    return new Request(payment.caller(), payment.requestId(), 0, new Operation.Cancel());
  }

  private Unanswered send(Request request) {
    var write = new Unanswered(request);
    Node node = leader.running();
    node.now(() -> node.service().submit(List.of(write)));
    s.run(ofMillis(30));
    return write;
  }

  private final class Unanswered implements Write {
    private final Request request;
    private final List<TxId> named = new ArrayList<>();
    private final List<ErrorCode> errors = new ArrayList<>();

    Unanswered(Request request) {
      this.request = request;
    }

    /** The ID for the error at a request's deadline, and the one in the proposer's own error. */
    List<TxId> namedIds() {
      s.await("the node gives up", () -> !errors.isEmpty());
      assertThat(errors).containsExactly(ErrorCode.UNKNOWN);
      return named;
    }

    @Override
    public Request request() {
      return request;
    }

    @Override
    public void issued(TxId id) {
      named.add(id);
    }

    @Override
    public void settled(Outcome.Applied outcome, TxStatus status) {
      throw new AssertionError("a cut-off node settled " + outcome);
    }

    @Override
    public void refused(TidemarkException reason) {
      errors.add(reason.code());
      reason.version().ifPresent(named::add);
    }
  }
}
