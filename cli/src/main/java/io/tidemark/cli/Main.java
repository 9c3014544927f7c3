package io.tidemark.cli;

import io.grpc.StatusRuntimeException;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.cli.lab.DemoCommand;
import io.tidemark.cli.lab.DrillCommand;
import io.tidemark.cli.lab.FaultCommand;
import io.tidemark.cli.ledger.LedgerCommand;
import io.tidemark.cli.operate.BackupCommand;
import io.tidemark.cli.operate.CertCommand;
import io.tidemark.cli.operate.InitCommand;
import io.tidemark.cli.operate.ReplaceCommand;
import io.tidemark.cli.operate.RestoreCommand;
import io.tidemark.cli.operate.StartCommand;
import io.tidemark.cli.user.CallCommand;
import io.tidemark.cli.user.CompareCommand;
import io.tidemark.cli.user.DeleteCommand;
import io.tidemark.cli.user.FeedCommand;
import io.tidemark.cli.user.GetCommand;
import io.tidemark.cli.user.HistoryCommand;
import io.tidemark.cli.user.PutCommand;
import io.tidemark.cli.user.RecoverCommand;
import io.tidemark.cli.user.ScanCommand;
import io.tidemark.cli.user.StatusCommand;
import io.tidemark.cli.user.TransferLeaderCommand;
import io.tidemark.cli.user.TxCommand;
import io.tidemark.lab.bench.BenchCommand;
import io.tidemark.log.DataFolder;
import io.tidemark.log.UnknownFormatException;
import io.tidemark.server.config.ConfigException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The list of verbs, and what becomes of an error that a verb does not handle. */
@Command(
    name = "tidemark",
    description = "A replicated, speculative state store for settlement ledgers.",
    versionProvider = Main.Version.class,
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      DemoCommand.class,
      FaultCommand.class,
      DrillCommand.class,
      BenchCommand.class,
      StatusCommand.class,
      GetCommand.class,
      PutCommand.class,
      DeleteCommand.class,
      ScanCommand.class,
      CallCommand.class,
      TxCommand.class,
      HistoryCommand.class,
      FeedCommand.class,
      LedgerCommand.class,
      TransferLeaderCommand.class,
      RecoverCommand.class,
      CompareCommand.class,
      InitCommand.class,
      StartCommand.class,
      CertCommand.class,
      ReplaceCommand.class,
      BackupCommand.class,
      RestoreCommand.class,
    })
public final class Main {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  @Option(names = "--version", versionHelp = true, description = "Print the version.")
  boolean version;

  static final class Version implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      String version = Main.class.getPackage().getImplementationVersion();
      return new String[] {
        "tidemark %s (Java %s)"
            .formatted(Objects.requireNonNullElse(version, "unpackaged"), Runtime.version())
      };
    }
  }

  private Main() {}

  public static void main(String[] arguments) {
    System.exit(commandLine().execute(arguments));
  }

  /** The parser with all its verbs, ready to execute. */
  public static CommandLine commandLine() {
    return new CommandLine(new Main())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .registerConverter(TxId.class, Main::txId)
        .setExecutionExceptionHandler(Main::explain);
  }

  @Command(description = "Print the version.")
  void version() {
    System.out.println(new Version().getVersion()[0]);
  }

  private static TxId txId(String text) {
    try {
      return TxId.parse(text);
    } catch (TidemarkException e) {
      throw new CommandLine.TypeConversionException(e.getMessage());
    }
  }

  /** A mistake or a fault outside gets one line; only a bug gets a stack trace. */
  private static int explain(Exception thrown, CommandLine verb, ParseResult parsed)
      throws Exception {
    Throwable cause =
        thrown instanceof UncheckedIOException ? Objects.requireNonNull(thrown.getCause()) : thrown;
    String message =
        switch (cause) {
          case NoSuchFileException e -> e.getFile() + ": no such file";
          case AccessDeniedException e -> e.getFile() + ": permission denied";
          case TidemarkException e -> e.code() + ": " + e.getMessage();
          case IOException _,
              ConfigException _,
              DataFolder.RefusedException _,
              UnknownFormatException _,
              StatusRuntimeException _,
              IllegalArgumentException _,
              IllegalStateException _ ->
              Objects.requireNonNullElse(cause.getMessage(), cause.toString());
          default -> throw thrown;
        };
    verb.getErr().println("tidemark: " + message);
    boolean usage = cause instanceof ConfigException || cause instanceof IllegalArgumentException;
    return usage ? ExitCode.USAGE : ExitCode.SOFTWARE;
  }
}
