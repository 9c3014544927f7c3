package io.tidemark.cli.user;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Asks for a transaction's status. */
@Command(
    name = "tx",
    description = "Show a transaction's status. Exits with 4 if Invalid and 5 if Pending.")
public final class TxCommand extends ClientCommand {
  @Parameters(paramLabel = "TXID", description = "Such as 2.451.")
  TxId id = TxId.ZERO;

  @Option(names = "--wait", description = "Wait until it is Committed or Invalid.")
  boolean untilFinal;

  private record Answer(TxId txid, TxStatus status) {}

  @Override
  protected Exit run() throws IOException {
    TxStatus status = untilFinal ? awaitFinal() : client().status(id);
    print(new Answer(id, status), () -> id + " " + status);
    return switch (status) {
      case COMMITTED -> Exit.OK;
      case INVALID -> Exit.NO;
      case PENDING -> Exit.UNKNOWN;
    };
  }

  /** The exit code of a refusal would say that the transaction had no effect. */
  private TxStatus awaitFinal() throws IOException {
    try {
      return client().awaitFinal(id);
    } catch (TidemarkException e) {
      throw e.code().retryable()
          ? TidemarkException.about(
              ErrorCode.UNKNOWN, id, id + " is not known to be final: " + e.getMessage())
          : e;
    }
  }
}
