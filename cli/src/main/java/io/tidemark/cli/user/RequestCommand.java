package io.tidemark.cli.user;

import com.fasterxml.jackson.annotation.JsonRawValue;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.client.Outcome;
import java.io.IOException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Asks what became of one of the caller's own requests. */
@Command(
    name = "request",
    description =
        "Show what became of your request, without running it. Exits with 3 if it is not Committed yet, and 4 if it was declined or cancelled.")
public final class RequestCommand extends ClientCommand {
  @Parameters(paramLabel = "REQUEST_ID", description = "As given to --request-id.")
  String id = "";

  @Option(names = "--cancel", description = "If it has not run, make sure that it never will.")
  boolean cancel;

  @Option(
      names = "--first-attempt",
      paramLabel = "TIME",
      description =
          "When it was first sent. --cancel asks for this if 0.1.0 may have forgotten it.")
  Instant firstAttempt = Instant.EPOCH;

  private record Answer(
      TxId txid,
      TxStatus status,
      @JsonRawValue @Nullable String result,
      boolean declined,
      boolean cancelled,
      String identity) {}

  @Override
  protected Exit run() throws IOException {
    String identity = identityName();
    Outcome outcome =
        cancel
            ? client().cancel(id, firstAttempt)
            : client().lookUp(id).orElseThrow(() -> notYet(identity));
    String result = Text.json(outcome.json());
    String detail = result == null ? "" : " " + Text.printable(result);
    print(
        new Answer(
            outcome.id(),
            TxStatus.COMMITTED,
            result,
            outcome.declined(),
            outcome.cancelled(),
            identity),
        () ->
            outcome.cancelled()
                ? "Cancelled by %s, as a request of %s. Another identity's request with this ID can still run"
                    .formatted(outcome.id(), identity)
                : outcome.id() + " Committed" + detail);
    return outcome.declined() ? Exit.NO : Exit.OK;
  }

  private static TidemarkException notYet(String identity) {
    return new TidemarkException(
        ErrorCode.NOT_FOUND,
        ("that request of %s is not Committed; an attempt that is Pending or on its way may yet be. --cancel settles it."
                + " No other identity's requests were searched: to find a bank's, ask as that bank")
            .formatted(identity));
  }
}
