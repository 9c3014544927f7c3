package io.tidemark.cli.receipt;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.receipt.NoteKey;
import io.tidemark.api.receipt.ReceiptPolicy;
import io.tidemark.cli.user.ClientCommand;
import io.tidemark.cli.user.Exit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Groups the verbs for receipts. */
@Command(
    name = "receipt",
    description = "Get proof of a payment, and verify it with no cluster.",
    subcommands = {
      ReceiptCommand.GetCommand.class,
      ReceiptCommand.PolicyCommand.class,
      VerifyCommand.class
    })
public final class ReceiptCommand {
  @Command(
      name = "get",
      description = "Print the receipt for your rows of a Committed transaction.")
  static final class GetCommand extends ClientCommand {
    @Parameters(paramLabel = "TXID", description = "Such as 2.451.")
    TxId id = TxId.ZERO;

    @Option(
        names = "--policy",
        paramLabel = "FILE",
        description = "Wait for this policy's notaries, and verify the receipt against it.")
    @Nullable Path policyFile;

    @Option(
        names = "--under",
        paramLabel = "PREFIX",
        description = "How the key starts, to find a row among very many of release 0.1.0.")
    String under = "";

    @Override
    protected Exit run() throws IOException {
      if (policyFile == null && under.isEmpty()) {
        out().println(client().receipts().get(id).json());
        return Exit.OK;
      }
      ReceiptPolicy policy =
          policyFile == null ? client().receipts().policy() : ReceiptFiles.policy(policyFile);
      out().println(client().receipts().get(id, policy, Bytes.utf8(under)).json());
      return Exit.OK;
    }
  }

  @Command(
      name = "policy",
      description = "Print the keys and quorums that verify receipts. Keep them.")
  static final class PolicyCommand extends ClientCommand {
    @Option(
        names = "--after",
        paramLabel = "FILE",
        description =
            "Accept new keys only if the voters of this earlier policy have signed the change.")
    @Nullable Path pinned;

    @Option(
        names = "--notary",
        paramLabel = "KEY",
        description = "Also require this notary, by the key in its notary.pub. May be repeated.")
    List<String> notaries = new ArrayList<>();

    @Option(
        names = "--notary-quorum",
        paramLabel = "N",
        description = "How many of the notaries are enough. Default: all.")
    @Nullable Integer quorum;

    private record Printed(String policy) {}

    @Override
    protected Exit run() throws IOException {
      List<NoteKey> keys = notaries.stream().map(String::strip).map(NoteKey::parse).toList();
      ReceiptPolicy policy =
          pinned == null ? client().receipts().policy() : follow(ReceiptFiles.policy(pinned));
      for (NoteKey key : keys) {
        policy = policy.alsoRequiring(key);
      }
      String text =
          (quorum == null ? policy : policy.withNotaries(policy.notaries(), quorum)).text();
      print(new Printed(text), text::stripTrailing);
      return Exit.OK;
    }

    private ReceiptPolicy follow(ReceiptPolicy earlier) throws IOException {
      try {
        return client().receipts().follow(earlier);
      } catch (TidemarkException e) {
        throw e.code() != ErrorCode.BAD_REQUEST
            ? e
            : TidemarkException.badRequest(
                "the cluster's head does not follow from %s: %s".formatted(pinned, e.getMessage()));
      }
    }
  }
}
