package io.tidemark.lab.load;

import io.tidemark.client.Write;
import io.tidemark.lab.load.traffic.Order;
import io.tidemark.lab.load.traffic.Population;
import io.tidemark.ledger.Amend;
import io.tidemark.ledger.Capture;
import io.tidemark.ledger.Hold;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.Netting;
import io.tidemark.ledger.Release;
import io.tidemark.ledger.Transfer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A procedure and its arguments. */
public record Call(String procedure, Object arguments) {
  public static final String CURRENCY = "EUR";

  /** In the example jar, whichever application keeps the accounts. */
  public static final String REVISE = "documents.revise";

  /** The call under a new request ID. */
  public Write toWrite() {
    return Write.call(procedure, arguments);
  }

  /** An order in the ledger's words. */
  public static Call of(Order order) {
    return switch (order) {
      case Order.Transfer(var from, var to, long amount, String message) ->
          new Call(
              Ledger.TRANSFER,
              new Transfer(from.name(), to.name(), amount, CURRENCY, text(message)));
      case Order.Hold hold ->
          new Call(
              Ledger.HOLD,
              new Hold(
                  name(hold),
                  hold.from().name(),
                  hold.to().name(),
                  hold.amount(),
                  CURRENCY,
                  null,
                  null));
      case Order.Capture(var hold, long amount, String message) ->
          new Call(Ledger.CAPTURE, new Capture(name(hold), amount, true, text(message)));
      case Order.Release(var hold) -> new Call(Ledger.RELEASE, new Release(name(hold)));
      case Order.Netting(var legs, String message) ->
          new Call(
              Ledger.NET,
              new Netting(
                  CURRENCY,
                  legs.stream()
                      .map(leg -> new Netting.Leg(leg.account().name(), leg.amount()))
                      .toList(),
                  text(message)));
      case Order.Revision revision -> new Call(REVISE, revision);
      case Order.Rewrite(var accounts, var details) ->
          new Call(
              Ledger.AMEND,
              new Amend(
                  IntStream.range(0, accounts.size())
                      .mapToObj(i -> new Amend.Change(accounts.get(i).name(), details.get(i), null))
                      .toList()));
    };
  }

  static @Nullable String text(String text) {
    return text.isEmpty() ? null : text;
  }

  static String name(Order.Hold hold) {
    return Population.name(hold.from().bank()) + '/' + hold.name();
  }
}
