package io.tidemark.cli.user;

import io.tidemark.client.Write;
import io.tidemark.replica.time.AdvanceTime;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import picocli.CommandLine.Command;

/** Vouches for the time of this machine's clock, so that the ledger's time may step to it. */
@Command(
    name = "advance-time",
    description = {
      "Let the ledger's time catch up with the clocks.",
      "It goes no further than this machine's clock, or the nodes'. It can never go back, so check"
          + " the times in 'status' first."
    })
public final class AdvanceTimeCommand extends ClientCommand {
  @Override
  protected Exit run() throws IOException {
    var asked = new AdvanceTime.Step(Instant.now().truncatedTo(ChronoUnit.MILLIS));
    AdvanceTime.Step reached =
        client().write(Write.call(AdvanceTime.PROCEDURE, asked)).result(AdvanceTime.Step.class);
    print(reached, () -> "The ledger's time has reached " + reached.to());
    return Exit.OK;
  }
}
