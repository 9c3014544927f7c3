package io.tidemark.replica.time;

import com.google.common.collect.Comparators;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import java.time.Instant;
import java.util.List;

/**
 * The procedure by which an admin lets the ledger's time take a long step forward. The step cannot
 * be undone, so it goes no further than both the admin and the majority's wall clocks say.
 */
public record AdvanceTime(LedgerClock clock) implements Application {
  public static final String PROCEDURE = "sys.advance_time";

  /** The arguments, and also the result, which has the time that the ledger has now reached. */
  public record Step(Instant to) {
    public Step {
      if (to == null) {
        throw TidemarkException.badRequest("to is missing");
      }
    }
  }

  @Override
  public String name() {
    return PROCEDURE;
  }

  @Override
  public List<Table> tables() {
    return List.of();
  }

  @Override
  public List<Procedure<?>> procedures() {
    return List.of(new Procedure<>(PROCEDURE, Step.class, this::advance));
  }

  private Step advance(Transaction tx, Step step) {
    if (tx.caller().role() != Role.ADMIN) {
      throw TidemarkException.forbidden("only an admin may advance the ledger's time");
    }
    Instant to = Comparators.max(Instant.EPOCH, Comparators.min(step.to(), tx.now()));
    // Until the first date, the ledger's time is simply that of the wall clocks.
    if (LedgerTime.start(tx) != null) {
      clock.advanceTo(to.toEpochMilli());
      // Asking makes the leader run this call, so that it is the leader's clock that has moved.
      if (!tx.reaches(Instant.ofEpochMilli(to.toEpochMilli()))) {
        throw TidemarkException.unavailable("the nodes' clocks have just changed; try again");
      }
    }
    return new Step(to);
  }
}
