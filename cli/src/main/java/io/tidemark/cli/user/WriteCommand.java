package io.tidemark.cli.user;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonRawValue;
import io.tidemark.api.Bytes;
import io.tidemark.api.Limits;
import io.tidemark.api.Shortfall;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.client.Outcome;
import io.tidemark.client.TxHandle;
import io.tidemark.client.Write;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A verb that sends one write, and prints its ID, status and result. */
abstract class WriteCommand extends ClientCommand {
  enum Wait {
    COMMITTED,
    PENDING
  }

  @Option(
      names = "--wait",
      description = "committed (default), or pending to return as soon as the write has an ID.")
  Wait until = Wait.COMMITTED;

  @Option(
      names = "--request-id",
      paramLabel = "ID",
      description = "Run twice with one ID, the write takes effect once.")
  @Nullable String requestId;

  private @Nullable Write sent;

  record Written(
      TxId txid,
      TxStatus status,
      @JsonRawValue @Nullable String result,
      @JsonProperty("short") @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Shortfall> shortfalls,
      @Nullable Integer declinedCall,
      boolean duplicate,
      String requestId) {}

  abstract Write write() throws IOException;

  /** The argument's own text, or all of standard input if it is a dash. */
  static Bytes textOrInput(String argument) throws IOException {
    if (!argument.equals("-")) {
      return Bytes.utf8(argument);
    }
    byte[] input = System.in.readNBytes(Limits.REQUEST_BYTES + 1);
    Limits.require("the input", input.length, Limits.REQUEST_BYTES);
    return Bytes.wrap(input);
  }

  @Override
  protected final Exit run() throws IOException {
    Write write = requestId == null ? write() : write().withRequestId(requestId);
    sent = write;
    var onSignal =
        new Thread(
            () ->
                remark(
                    "tidemark: stopped; the write may still take effect. Repeat it with "
                        + sameRequestId(write)));
    Runtime.getRuntime().addShutdownHook(onSignal);
    try {
      return send(write);
    } finally {
      forget(onSignal);
    }
  }

  @Override
  final @Nullable String requestId() {
    return sent == null ? null : sent.requestId();
  }

  private String sameRequestId(Write write) {
    return requestId == null ? "--request-id " + write.requestId() : "the same --request-id";
  }

  private static void forget(Thread hook) {
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException _) {
      // The signal came first, and the hook is running.
    }
  }

  private Exit send(Write write) throws IOException {
    if (until == Wait.COMMITTED) {
      return report(write, client().write(write), TxStatus.COMMITTED);
    }
    TxHandle handle = client().submit(write);
    return report(write, handle.tentativeOutcome(), handle.status());
  }

  private Exit report(Write write, Outcome outcome, TxStatus status) {
    String result = Text.json(outcome.json());
    Integer call = outcome.declinedCall().isPresent() ? outcome.declinedCall().getAsInt() : null;
    print(
        new Written(
            outcome.id(),
            status,
            result,
            outcome.shortfalls(),
            call,
            outcome.duplicate(),
            write.requestId()),
        () ->
            outcome.id()
                + " "
                + status
                + (outcome.duplicate() ? " (sent before)" : "")
                + (result == null ? "" : " " + Text.printable(result))
                + (call == null ? "" : " at calls." + call)
                + outcome.shortfalls().stream()
                    .map(s -> "%n%s is short by %s".formatted(Text.printable(s.key()), s.amount()))
                    .collect(Collectors.joining()));
    return outcome.declined() || status == TxStatus.INVALID ? Exit.NO : Exit.OK;
  }
}
