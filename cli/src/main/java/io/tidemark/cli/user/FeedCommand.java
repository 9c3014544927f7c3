package io.tidemark.cli.user;

import com.fasterxml.jackson.annotation.JsonRawValue;
import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.client.CommittedTransaction;
import io.tidemark.client.Feed;
import io.tidemark.client.Outcome;
import io.tidemark.client.View;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Follows committed changes. */
@Command(name = "feed", description = "Follow committed changes, in order, until interrupted.")
public final class FeedCommand extends ClientCommand {
  @Parameters(paramLabel = "TABLE", description = "Only these tables. Default: all.")
  List<String> tables = new ArrayList<>();

  @Option(names = "--after", paramLabel = "TXID", description = "Start after this. Default: now.")
  @Nullable TxId after;

  @Option(names = "--count", description = "Stop after this many transactions.")
  long count = Long.MAX_VALUE;

  @Option(
      names = "--transactions",
      description = "A line for each transaction, declines too, with its time, caller and outcome.")
  boolean whole;

  private record Whole(
      TxId txid,
      @Nullable String time,
      @Nullable String caller,
      @Nullable String requestId,
      @Nullable Bytes requestIdBase64,
      @Nullable String procedure,
      @JsonRawValue @Nullable String result,
      List<Stored> changes) {}

  @Override
  protected Exit run() throws IOException, InterruptedException {
    TxId last = after == null ? client().version(View.COMMITTED) : after;
    long left = count;
    try (Feed feed = client().feed(last, tables)) {
      while (left > 0 && !out().checkError()) {
        for (CommittedTransaction transaction : feed.pollTransactions(Duration.ofSeconds(1))) {
          if (whole && left-- > 0) {
            printWhole(transaction);
          } else if (!whole && !transaction.changes().isEmpty() && left-- > 0) {
            transaction.changes().stream().map(Stored::of).forEach(this::printChange);
          }
        }
      }
    }
    return Exit.OK;
  }

  private void printChange(Stored change) {
    print(
        change,
        () ->
            String.join(
                "\t",
                change.version().toString(),
                change.table(),
                change.key(),
                change.valueText()));
  }

  private void printWhole(CommittedTransaction transaction) {
    Outcome outcome = transaction.outcome();
    Bytes json = outcome == null ? Bytes.EMPTY : outcome.json();
    Bytes requestId = transaction.requestId();
    boolean isText = requestId != null && Bytes.utf8(requestId.asUtf8()).equals(requestId);
    var line =
        new Whole(
            transaction.id(),
            Objects.toString(transaction.time(), null),
            transaction.caller(),
            requestId == null ? null : isText ? requestId.asUtf8() : Text.show(requestId),
            isText ? null : requestId,
            transaction.procedure(),
            Text.json(json),
            transaction.changes().stream().map(Stored::of).toList());
    print(
        line,
        () ->
            Stream.of(
                    line.txid, line.time, line.caller, line.requestId, line.procedure, line.result)
                .map(field -> Text.printable(Objects.toString(field, "-")))
                .collect(Collectors.joining("\t")));
  }
}
