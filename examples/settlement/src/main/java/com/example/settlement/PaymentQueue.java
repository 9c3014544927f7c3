package com.example.settlement;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Role;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Attempted;
import io.tidemark.api.procedure.Decline;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.ledger.Batch;
import io.tidemark.ledger.Declines;
import io.tidemark.ledger.Keys;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.ProposedPayment;
import io.tidemark.ledger.Queries.OfAccount;
import io.tidemark.ledger.Tables;
import io.tidemark.ledger.Transfer;
import java.util.ArrayList;
import java.util.List;

/**
 * A queue for payments that lack funds. Each account's payments settle in the order in which they
 * were submitted.
 *
 * <p>A member grants {@code app:queue} the right to spend, and the operator makes {@code
 * queue.policy} the ledger's policy. The operator then calls {@code queue.resolve} now and then.
 */
public final class PaymentQueue implements Application {
  /** An account to its {@link Line}. An account with nothing waiting has no row. */
  public static final Table LINES = Table.of("queue.lines", Table.Layout.LARGE);

  private static final int LONGEST_LINE = 50;

  /** Messages are short, so that no member can make all lines too large for one transaction. */
  private static final int LONGEST_MESSAGE = 140;

  /** A resolution takes the first so many lines, by account. A real queue would take turns. */
  private static final int MOST_LINES = 100;

  /** The payments that wait, oldest first. */
  public record Line(List<Transfer> payments) {}

  /** How many of the account's payments wait now. It is zero if the new one has settled. */
  public record Submitted(int waiting) {}

  public record Everything() {}

  public record Resolved(int settled) {}

  @Override
  public String name() {
    return "queue";
  }

  @Override
  public List<Table> tables() {
    return List.of(LINES);
  }

  @Override
  public List<Procedure<?>> procedures() {
    return List.of(
        new Procedure<>("queue.submit", Transfer.class, PaymentQueue::submit),
        new Procedure<>("queue.resolve", Everything.class, (tx, _) -> resolve(tx)),
        Procedure.query("queue.try", Transfer.class, PaymentQueue::tryAlone),
        new Procedure<>("queue.cancel", OfAccount.class, PaymentQueue::cancelOldest),
        new Procedure<>("queue.policy", ProposedPayment.class, PaymentQueue::policy));
  }

  /** Keeps a member from overtaking its own line by calling the ledger itself. */
  private static Object policy(Transaction tx, ProposedPayment payment) {
    if (!Ledger.NAME.equals(tx.callingApplication())) {
      throw TidemarkException.forbidden("only the ledger may ask the policy");
    }
    if (!"queue".equals(payment.application()) && !waiting(tx, payment.from()).isEmpty()) {
      throw new Decline("payments_waiting");
    }
    return null;
  }

  private static Submitted submit(Transaction tx, Transfer payment) {
    requireOwn(tx, payment);
    if (payment.message() != null && payment.message().length() > LONGEST_MESSAGE) {
      throw TidemarkException.badRequest("a message has up to " + LONGEST_MESSAGE + " characters");
    }
    List<Transfer> line = new ArrayList<>(waiting(tx, payment.from()));
    if (line.isEmpty()) {
      Attempted paid = tx.attempt(Ledger.TRANSFER, payment);
      if (!paid.declined()) {
        return new Submitted(0);
      }
    }
    String obstacle = line.size() == LONGEST_LINE ? "line_full" : obstacleBesidesFunds(tx, payment);
    if (obstacle != null) {
      throw new Decline(obstacle);
    }
    line.add(payment);
    store(tx, payment.from(), line);
    return new Submitted(line.size());
  }

  /** Settles as many payments as can be. In a batch, an account needs funds only for its sum. */
  private static Resolved resolve(Transaction tx) {
    requireOperator(tx);
    List<Row> rows = tx.scan(LINES, KeyRange.ALL, MOST_LINES);
    List<List<Transfer>> candidates =
        rows.stream()
            .map(row -> payable(tx, row.key().asUtf8(), Batch.MAX_CALLS / rows.size()))
            .toList();
    List<Batch.Call> calls = new ArrayList<>();
    for (List<Transfer> front :
        Gridlock.resolve(candidates, key -> tx.get(Tables.AVAILABLE, key).asLong())) {
      String account = front.getFirst().from();
      List<Transfer> line = waiting(tx, account);
      store(tx, account, line.subList(front.size(), line.size()));
      front.forEach(payment -> calls.add(new Batch.Call(Ledger.TRANSFER, payment)));
    }
    if (!calls.isEmpty()) {
      tx.call(Ledger.BATCH, new Batch(calls));
    }
    return new Resolved(calls.size());
  }

  /**
   * The front of a line, as far as it lacks nothing but funds. So a bank that is frozen, or has
   * withdrawn its grant, holds up only its own line.
   */
  private static List<Transfer> payable(Transaction tx, String account, int most) {
    if (!(Boolean) tx.call(Ledger.MAY_SPEND, new OfAccount(account))) {
      return List.of();
    }
    return waiting(tx, account).stream()
        .limit(most)
        .takeWhile(payment -> obstacleBesidesFunds(tx, payment) == null)
        .toList();
  }

  /** Why the ledger would decline the payment even if it had the funds, or null. */
  private static String obstacleBesidesFunds(Transaction tx, Transfer payment) {
    String reason = (String) tx.call("queue.try", payment);
    if (!Declines.INSUFFICIENT_FUNDS.reason().equals(reason)) {
      return reason;
    }
    boolean payeeExists =
        tx.get(Tables.AVAILABLE, Keys.balance(payment.to(), payment.currency())) != null;
    return payeeExists ? null : Declines.NO_SUCH_ACCOUNT.reason();
  }

  /** Why the ledger would decline the payment now, or null. A query's attempt is always undone. */
  private static String tryAlone(Transaction tx, Transfer payment) {
    if (tx.caller().role() != Role.OPERATOR) {
      requireOwn(tx, payment);
    }
    return tx.attempt(Ledger.TRANSFER, payment).declineReason();
  }

  /** The grants would let anybody's call spend, so the queue must check the caller. */
  private static void requireOwn(Transaction tx, Transfer payment) {
    if (!tx.caller().owns(Bytes.utf8(payment.from()))) {
      throw TidemarkException.forbidden(payment.from() + " is not yours");
    }
  }

  private static Object cancelOldest(Transaction tx, OfAccount of) {
    requireOperator(tx);
    List<Transfer> line = waiting(tx, of.account());
    if (line.isEmpty()) {
      throw new Decline("nothing_waiting");
    }
    store(tx, of.account(), line.subList(1, line.size()));
    return line.getFirst();
  }

  private static List<Transfer> waiting(Transaction tx, String account) {
    Bytes stored = tx.get(LINES, Bytes.utf8(account));
    return stored == null ? List.of() : Json.readStored(stored, Line.class).payments();
  }

  private static void store(Transaction tx, String account, List<Transfer> line) {
    if (line.isEmpty()) {
      tx.delete(LINES, Bytes.utf8(account));
    } else {
      tx.put(LINES, Bytes.utf8(account), Json.write(new Line(line)));
    }
  }

  private static void requireOperator(Transaction tx) {
    if (tx.caller().role() != Role.OPERATOR) {
      throw TidemarkException.forbidden("only an operator may");
    }
  }
}
