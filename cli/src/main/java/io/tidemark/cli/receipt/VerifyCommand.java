package io.tidemark.cli.receipt;

import static java.util.Objects.requireNonNull;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.receipt.ProvedRow;
import io.tidemark.api.receipt.Receipt;
import io.tidemark.api.receipt.ReceiptPolicy;
import io.tidemark.cli.user.Exit;
import io.tidemark.cli.user.Text;
import io.tidemark.ledger.EndedHold;
import io.tidemark.ledger.NettingShare;
import io.tidemark.ledger.Origin;
import io.tidemark.ledger.Payment;
import io.tidemark.ledger.Tables;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Verifies a receipt. It opens no connection. */
@Command(
    name = "verify",
    sortOptions = false,
    description =
        "Check a receipt offline, and print what it proves. Exits with 6 if it proves nothing.")
final class VerifyCommand implements Callable<Integer> {
  @Spec @Nullable CommandSpec spec;

  @Parameters(
      paramLabel = "FILE",
      description = "What 'receipt get' or GET /v1/receipts/TXID gave.")
  Path file = Path.of("");

  @Option(
      names = "--policy",
      required = true,
      paramLabel = "FILE",
      description = "What 'receipt policy' gave.")
  Path policyFile = Path.of("");

  @Option(names = "--json", description = "Print JSON.")
  boolean json;

  private record ShownRow(
      String table,
      String key,
      Bytes value,
      @Nullable Object decoded,
      @Nullable Instant restatedAt) {
    static ShownRow of(ProvedRow row) {
      Object decoded = Tables.decode(row.table(), row.key(), row.value());
      return new ShownRow(
          row.table(), Text.show(row.key()), row.value(), decoded, row.restatedAt());
    }
  }

  private record Verified(
      boolean verified,
      TxId txid,
      List<ShownRow> rows,
      Epoch epoch,
      List<String> voters,
      List<String> notaries) {}

  private record Refused(boolean verified, String message) {}

  @Override
  public Integer call() throws IOException {
    CommandLine command = requireNonNull(spec).commandLine();
    try {
      ReceiptPolicy policy = ReceiptFiles.policy(policyFile);
      Receipt receipt = ReceiptFiles.receipt(file);
      Receipt.Proved proved = receipt.verify(policy);
      var verified =
          new Verified(
              true,
              receipt.txid(),
              proved.rows().stream().map(ShownRow::of).toList(),
              proved.head().head().epoch(),
              proved.signatories().voters(),
              proved.signatories().notaries());
      if (json) {
        command.getOut().println(Json.write(verified).asUtf8());
      } else {
        linesOf(verified).stream().map(Text::printable).forEach(command.getOut()::println);
      }
      return Exit.OK.code();
    } catch (TidemarkException e) {
      if (json) {
        command.getOut().println(Json.write(new Refused(false, e.getMessage())).asUtf8());
      } else {
        command.getErr().println(Text.printable("tidemark: " + e.getMessage()));
      }
      return Exit.UNHEALTHY.code();
    }
  }

  private static List<String> linesOf(Verified verified) {
    List<String> lines = new ArrayList<>();
    lines.add("Verified: transaction " + verified.txid + " is Committed, with");
    verified.rows.forEach(row -> lines.add("  " + inWords(row)));
    verified.rows.stream()
        .flatMap(row -> Stream.ofNullable(row.restatedAt))
        .max(Comparator.naturalOrder())
        .ifPresent(
            time ->
                lines.add(
                    "It is older than the cluster's tree, so this proves only what the cluster held at "
                        + time
                        + "."));
    lines.add(
        "Signed by the voters %s, and by %s."
            .formatted(
                String.join(", ", verified.voters),
                verified.notaries.isEmpty()
                    ? "no notary"
                    : "the notaries " + String.join(", ", verified.notaries)));
    lines.add("History: " + verified.epoch);
    return lines;
  }

  private static String inWords(ShownRow row) {
    return switch (row.decoded) {
      case Payment paid ->
          "a payment of %d %s (minor units) from %s to %s%s"
              .formatted(
                  paid.amount(),
                  paid.currency(),
                  paid.from(),
                  paid.to(),
                  referenced(paid.reference()) + about(paid.origin(), paid.message()));
      case NettingShare share ->
          "the share of %s in a netting in %s (minor units): %s%s"
              .formatted(
                  share.party(),
                  share.currency(),
                  share.legs().stream()
                      .map(leg -> "%s %+d".formatted(leg.account(), leg.amount()))
                      .toList(),
                  referenced(share.reference()) + about(share.origin(), share.message()));
      case EndedHold ended ->
          "the end of the hold %s: %s, with %d (minor units) returned%s"
              .formatted(
                  ended.hold(),
                  ended.how().name().toLowerCase(Locale.ROOT),
                  ended.returned(),
                  about(ended.origin(), null));
      case null -> "the row %s of %s: %s".formatted(row.key, row.table, Text.show(row.value));
      default -> "a row of %s: %s".formatted(row.table, Json.write(row.decoded).asUtf8());
    };
  }

  /** A bank's own text is quoted, so that it cannot pass for a part of the verdict. */
  private static String referenced(@Nullable String reference) {
    return reference == null ? "" : ", reference " + Json.write(reference).asUtf8();
  }

  private static String about(Origin origin, @Nullable String message) {
    return ", at "
        + Instant.ofEpochMilli(origin.atMs())
        + (origin.requestId() == null ? "" : ", request " + Json.write(origin.requestId()).asUtf8())
        + (message == null ? "" : ", message " + Json.write(message).asUtf8());
  }
}
