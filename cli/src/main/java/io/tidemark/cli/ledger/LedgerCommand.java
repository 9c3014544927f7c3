package io.tidemark.cli.ledger;

import picocli.CommandLine.Command;

/** Groups the ledger's verbs. */
@Command(
    name = "ledger",
    description = "Import accounts, list their entries, run the day, and audit the books.",
    subcommands = {
      ImportCommand.class,
      AuditCommand.class,
      StatementCommand.class,
      LiquidityCommand.class,
      CutoffCommand.class,
      LagCommand.class
    })
public final class LedgerCommand {}
