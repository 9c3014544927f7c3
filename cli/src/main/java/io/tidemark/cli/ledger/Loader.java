package io.tidemark.cli.ledger;

import io.tidemark.api.TidemarkException;
import io.tidemark.client.Outcome;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.Write;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.Open;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongConsumer;

/** Takes a file's accounts to the ledger in batches, several at a time. */
final class Loader implements AccountSheet.Visitor {
  private static final int BATCH_ACCOUNTS = 500;
  private static final int BATCH_CHARS = 256 << 10;
  private static final int BATCHES_IN_FLIGHT = 8;

  /** What the ledger is asked to do with them. */
  enum Pass {
    CHECK(Ledger.CHECK_OPEN),
    OPEN(Ledger.OPEN);

    final String procedure;

    Pass(String procedure) {
      this.procedure = procedure;
    }
  }

  private record Line(long number, Open.NewAccount account) {}

  private record Batch(List<Line> lines, CompletableFuture<Outcome> outcome) {}

  private final TidemarkClient client;
  private final Pass pass;
  private final BadRows badRows;
  private final LongConsumer progress;
  private final Deque<Batch> inFlight = new ArrayDeque<>();
  private List<Line> filling = new ArrayList<>();
  private int fillingChars;
  private long opened;
  private long existing;

  Loader(TidemarkClient client, Pass pass, BadRows badRows, LongConsumer progress) {
    this.client = client;
    this.pass = pass;
    this.badRows = badRows;
    this.progress = progress;
  }

  @Override
  public void account(long line, Open.NewAccount account) {
    String details = pass == Pass.OPEN ? account.details() : null;
    var sent =
        new Open.NewAccount(account.account(), account.currency(), account.balance(), details);
    filling.add(new Line(line, sent));
    fillingChars += Objects.toString(details, "").length();
    if (filling.size() == BATCH_ACCOUNTS || fillingChars >= BATCH_CHARS) {
      sendFilling();
      settleDownTo(BATCHES_IN_FLIGHT - 1);
    }
  }

  @Override
  public void badRow(long line, String why) {
    badRows.add(line, why);
  }

  /** Sends what is left, and waits until all of it is Committed. */
  void finish() {
    if (!filling.isEmpty()) {
      sendFilling();
    }
    settleDownTo(0);
  }

  long opened() {
    return opened;
  }

  long existing() {
    return existing;
  }

  private void sendFilling() {
    inFlight.addLast(send(filling));
    filling = new ArrayList<>();
    fillingChars = 0;
  }

  private Batch send(List<Line> lines) {
    Open open = new Open(lines.stream().map(Line::account).toList());
    return new Batch(lines, client.writeAsync(Write.call(pass.procedure, open)));
  }

  private void settleDownTo(int batches) {
    while (inFlight.size() > batches) {
      Batch batch = inFlight.removeFirst();
      List<Line> lines = batch.lines();
      Outcome outcome = join(batch.outcome());
      if (outcome.declined()) {
        String why =
            " was sent in a batch that was declined: " + outcome.declineReason().orElseThrow();
        lines.forEach(line -> reject(line, why));
      } else if (pass == Pass.CHECK) {
        for (int conflict : outcome.result(Open.Check.class).conflicts()) {
          reject(lines.get(conflict), " is already open, with another currency or opening balance");
        }
      } else {
        Open.Result result = outcome.result(Open.Result.class);
        opened += result.opened();
        existing += result.existing();
      }
      progress.accept(lines.size());
    }
  }

  private void reject(Line line, String why) {
    badRows.add(line.number(), line.account().account() + why);
  }

  private static Outcome join(CompletableFuture<Outcome> outcome) {
    try {
      return outcome.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof TidemarkException error ? error : e;
    }
  }
}
