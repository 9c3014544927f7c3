package io.tidemark.cli.user;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Json;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.client.Outcome;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Asks what became of one of the caller's own requests. */
@Command(
    name = "request",
    description =
        "Show what became of your request, without running it. Exits with 3 if it has not run, and 4 if it was declined or cancelled.")
public final class RequestCommand extends ClientCommand {
  @Parameters(paramLabel = "REQUEST_ID", description = "As given to --request-id.")
  String id = "";

  @Option(names = "--cancel", description = "If it has not run, make sure that it never will.")
  boolean cancel;

  private record Answer(
      TxId txid, TxStatus status, @Nullable JsonNode result, boolean declined, boolean cancelled) {}

  @Override
  protected Exit run() throws IOException {
    Outcome outcome = cancel ? client().cancel(id) : client().lookUp(id).orElseThrow(this::notYet);
    JsonNode result =
        outcome.json().isEmpty() ? null : Json.MAPPER.readTree(outcome.json().array());
    String detail = result == null ? "" : " " + Text.printable(result.toString());
    print(
        new Answer(
            outcome.id(), TxStatus.COMMITTED, result, outcome.declined(), outcome.cancelled()),
        () ->
            outcome.cancelled()
                ? "Cancelled by " + outcome.id()
                : outcome.id() + " Committed" + detail);
    return outcome.declined() ? Exit.NO : Exit.OK;
  }

  private TidemarkException notYet() {
    return new TidemarkException(
        ErrorCode.NOT_FOUND,
        "request %s has not run; an attempt on its way still may, unless you pass --cancel"
            .formatted(Bytes.utf8(id)));
  }
}
