package io.tidemark.lab.load;

import io.tidemark.admin.Await;
import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.receipt.ReceiptPolicy;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import io.tidemark.lab.load.traffic.Order;
import io.tidemark.lab.load.traffic.Population;
import io.tidemark.ledger.Entry;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.Payment;
import io.tidemark.ledger.Statements;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Asks one node, as the payer, for the statement and the receipt of a payment of the load. */
public final class PaymentProof {
  private static final Duration RETRY_PAUSE = Duration.ofMillis(500);

  private final Load load;
  private final TxId id;
  private final Order.Transfer transfer;
  private final ReceiptPolicy pinned;

  /** A transfer that was Committed under this ID, and not declined. */
  public record Paid(TxId id, Order.Transfer transfer) {}

  /** Pins the voters' present keys, from which those of any later receipt must follow. */
  public PaymentProof(Load load, Paid paid) {
    this.load = load;
    id = paid.id();
    transfer = paid.transfer();
    pinned = load.admin().receipts().policy();
  }

  /** What is wrong with the node's statement. It waits while the node says to ask again. */
  public Optional<String> statementError(String node, Duration patience) {
    return errorOf("statement", node, patience, this::isInStatement);
  }

  /** The same for its receipt. */
  public Optional<String> receiptError(String node, Duration patience) {
    return errorOf("receipt", node, patience, this::isInReceipt);
  }

  private Optional<String> errorOf(
      String kind, String node, Duration patience, Predicate<TidemarkClient> showsPayment) {
    var payer = new Principal(Population.name(transfer.from().bank()), Role.MEMBER);
    String region = load.cluster().node(node).region();
    try (TidemarkClient client = load.clients().pinned(region, payer, node).build()) {
      return insist("a " + kind + " from " + node, patience, () -> showsPayment.test(client))
          ? Optional.empty()
          : Optional.of("the %s from %s lacks %s, or has it wrong".formatted(kind, node, id));
    } catch (TidemarkException e) {
      return Optional.of("%s gave no %s of %s: %s".formatted(node, kind, id, e.getMessage()));
    }
  }

  private boolean isInStatement(TidemarkClient client) {
    Bytes cursor = null;
    while (true) {
      var query =
          new Statements.Query(
              transfer.from().name(), null, null, null, null, cursor, Statements.MAX_LIMIT);
      Statements.Page page =
          client.query(Ledger.STATEMENT, query, View.LINEARIZABLE).result(Statements.Page.class);
      for (Entry entry : page.entries()) {
        if (entry.txid().compareTo(id) >= 0) {
          return entry.txid().equals(id)
              && entry.amount() == -transfer.amount()
              && transfer.to().name().equals(entry.counterparty());
        }
      }
      if (!page.more()) {
        return false;
      }
      cursor = page.next();
    }
  }

  private boolean isInReceipt(TidemarkClient client) {
    ReceiptPolicy policy = client.receipts().follow(pinned);
    return client.receipts().get(id, policy).verify(policy).rows().stream()
        .map(row -> Payment.decode(row.key(), row.value()))
        .anyMatch(
            paid ->
                paid.amount() == transfer.amount()
                    && paid.from().equals(transfer.from().name())
                    && paid.to().equals(transfer.to().name()));
  }

  private static boolean insist(String what, Duration patience, Supplier<Boolean> question) {
    return Await.value(
        what,
        patience,
        () -> {
          try {
            return Optional.of(question.get());
          } catch (TidemarkException e) {
            if (!e.code().retryable()) {
              throw e;
            }
            Await.sleep(RETRY_PAUSE);
            return Optional.empty();
          }
        });
  }
}
