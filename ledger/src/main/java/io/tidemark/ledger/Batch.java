package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Transaction;
import java.util.List;

/**
 * Calls that take effect together or not at all. They run in order, each with the caller's own
 * rights. As in a netting, an account needs funds only for the sum of what they do to it.
 */
public record Batch(List<Call> calls) {
  public static final int MAX_CALLS = 1_000;

  public Batch {
    calls = Require.items("calls", calls, MAX_CALLS);
  }

  /**
   * One call.
   *
   * @param arguments the procedure's own record, or anything that is the same in JSON
   */
  public record Call(String procedure, Object arguments) {
    public Call {
      Require.present("procedure", procedure);
      Require.present("arguments", arguments);
    }
  }

  void run(Transaction tx, List<Procedure<?>> allowed) {
    for (int i = 0; i < calls.size(); i++) {
      try {
        run(tx, find(allowed, calls.get(i).procedure()), calls.get(i).arguments());
      } catch (TidemarkException refusal) {
        throw new TidemarkException(refusal.code(), "calls." + i + ": " + refusal.getMessage());
      }
    }
  }

  private static <A> void run(Transaction tx, Procedure<A> procedure, Object arguments) {
    procedure.body().run(tx, Json.read(Json.write(arguments), procedure.arguments()));
  }

  private static Procedure<?> find(List<Procedure<?>> allowed, String name) {
    for (Procedure<?> procedure : allowed) {
      if (procedure.name().equals(name)) {
        return procedure;
      }
    }
    throw TidemarkException.badRequest(
        "a batch takes %s, not %s"
            .formatted(allowed.stream().map(Procedure::name).toList(), Bytes.utf8(name)));
  }
}
