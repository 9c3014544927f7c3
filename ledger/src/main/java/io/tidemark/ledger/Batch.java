package io.tidemark.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.util.RawValue;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Transaction;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;

/**
 * Calls that take effect together or not at all. They run in order, each with the caller's own
 * rights. As in a netting, an account needs funds only for the sum of what they do to it. The reply
 * to a decline names the call.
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
  public record Call(String procedure, @JsonDeserialize(using = AsText.class) Object arguments) {
    public Call {
      Require.present("procedure", procedure);
      Require.present("arguments", arguments);
    }
  }

  /** Keeps a value as its text. As a tree it could take fifty times the space. */
  static final class AsText extends JsonDeserializer<RawValue> {
    @Override
    public RawValue deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      var text = new ByteArrayOutputStream();
      try (JsonGenerator out = Json.MAPPER.createGenerator(text)) {
        out.copyCurrentStructureExact(parser);
      }
      return new RawValue(text.toString(UTF_8));
    }
  }

  void run(Transaction tx, List<Procedure<?>> allowed) {
    var debits = new NetDebits();
    // A limit records how far beyond it the account is, and no later debit may take it further.
    boolean setsCredit = calls.stream().anyMatch(call -> call.procedure().equals(Ledger.LIMIT));
    Settlement.Funds funds = setsCredit ? Settlement::addAvailable : debits;
    for (int i = 0; i < calls.size(); i++) {
      tx.beginCall(i);
      debits.beginCall(i);
      try {
        Procedure<?> procedure = find(allowed, calls.get(i).procedure());
        Bytes arguments = Json.write(calls.get(i).arguments());
        switch (procedure.name()) {
          case Ledger.TRANSFER ->
              Settlement.transfer(tx, Json.read(arguments, Transfer.class), funds);
          case Ledger.NET -> Settlement.net(tx, Json.read(arguments, Netting.class), funds);
          default -> run(tx, procedure, arguments);
        }
      } catch (TidemarkException refusal) {
        throw new TidemarkException(refusal.code(), "calls." + i + ": " + refusal.getMessage());
      }
    }
    debits.requireCovered(tx);
  }

  private static <A> void run(Transaction tx, Procedure<A> procedure, Bytes arguments) {
    procedure.body().run(tx, Json.read(arguments, procedure.arguments()));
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
