package io.tidemark.cli;

import io.grpc.StatusRuntimeException;
import io.tidemark.admin.Verb;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.cli.console.ConsoleCommand;
import io.tidemark.cli.export.ExportCommand;
import io.tidemark.cli.gateway.GatewayCommand;
import io.tidemark.cli.ledger.LedgerCommand;
import io.tidemark.cli.operate.ArchiveCommand;
import io.tidemark.cli.operate.BackupCommand;
import io.tidemark.cli.operate.CertCommand;
import io.tidemark.cli.operate.DrainCommand;
import io.tidemark.cli.operate.FailoverCommand;
import io.tidemark.cli.operate.FoundCommand;
import io.tidemark.cli.operate.InitCommand;
import io.tidemark.cli.operate.KeyCommand;
import io.tidemark.cli.operate.LeaderRegionCommand;
import io.tidemark.cli.operate.MemberCommand;
import io.tidemark.cli.operate.ReplaceCommand;
import io.tidemark.cli.operate.RestoreCommand;
import io.tidemark.cli.operate.StartCommand;
import io.tidemark.cli.operate.Unfinished;
import io.tidemark.cli.receipt.NotaryCommand;
import io.tidemark.cli.receipt.ReceiptCommand;
import io.tidemark.cli.user.AdvanceTimeCommand;
import io.tidemark.cli.user.AppCommand;
import io.tidemark.cli.user.AuditLogCommand;
import io.tidemark.cli.user.CallCommand;
import io.tidemark.cli.user.ClientCommand;
import io.tidemark.cli.user.CompareCommand;
import io.tidemark.cli.user.DeleteCommand;
import io.tidemark.cli.user.EventsCommand;
import io.tidemark.cli.user.Exit;
import io.tidemark.cli.user.ExplainCommand;
import io.tidemark.cli.user.FeedCommand;
import io.tidemark.cli.user.GetCommand;
import io.tidemark.cli.user.HistoryCommand;
import io.tidemark.cli.user.HotCommand;
import io.tidemark.cli.user.PutCommand;
import io.tidemark.cli.user.QueryCommand;
import io.tidemark.cli.user.RecoverCommand;
import io.tidemark.cli.user.RequestCommand;
import io.tidemark.cli.user.ScanCommand;
import io.tidemark.cli.user.StatusCommand;
import io.tidemark.cli.user.TableCommand;
import io.tidemark.cli.user.TopCommand;
import io.tidemark.cli.user.TransferLeaderCommand;
import io.tidemark.cli.user.TxCommand;
import io.tidemark.log.DataFolder;
import io.tidemark.log.UnknownFormatException;
import io.tidemark.server.config.ConfigException;
import io.tidemark.server.keys.EncryptedBackup;
import io.tidemark.server.node.NodeMain;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IParameterExceptionHandler;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The list of verbs, and what becomes of an error that a verb does not handle. */
@Command(
    name = "tidemark",
    description = "A replicated, speculative state store for settlement ledgers.",
    versionProvider = Main.Version.class,
    synopsisSubcommandLabel = "COMMAND")
public final class Main {
  private static final List<Class<?>> VERBS =
      List.of(
          StatusCommand.class,
          GetCommand.class,
          PutCommand.class,
          DeleteCommand.class,
          ScanCommand.class,
          CallCommand.class,
          QueryCommand.class,
          TxCommand.class,
          RequestCommand.class,
          ExplainCommand.class,
          HistoryCommand.class,
          FeedCommand.class,
          EventsCommand.class,
          GatewayCommand.class,
          ReceiptCommand.class,
          NotaryCommand.class,
          LedgerCommand.class,
          AppCommand.class,
          TopCommand.class,
          ConsoleCommand.class,
          TableCommand.class,
          ExportCommand.class,
          HotCommand.class,
          TransferLeaderCommand.class,
          AdvanceTimeCommand.class,
          RecoverCommand.class,
          CompareCommand.class,
          AuditLogCommand.class,
          InitCommand.class,
          StartCommand.class,
          FoundCommand.class,
          CertCommand.class,
          KeyCommand.class,
          ReplaceCommand.class,
          LeaderRegionCommand.class,
          DrainCommand.class,
          FailoverCommand.class,
          MemberCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          ArchiveCommand.class);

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
    // Files, logs and replies are read by programs, which expect the same digits everywhere.
    Locale.setDefault(Locale.ROOT);
    System.exit(run(arguments));
  }

  /** Runs one command, and returns its exit code. */
  static int run(String[] arguments) {
    // Unlike picocli's own writer, this one reports the errors that System.out swallows.
    var out = new PrintWriter(System.out, true, System.out.charset());
    int code = commandLineFor(arguments).setOut(out).execute(arguments);
    if (out.checkError()) {
      System.err.println("tidemark: standard output could not be written, so some of it is lost");
      code = code == ExitCode.OK ? Exit.INCOMPLETE.code() : code;
    }
    return code;
  }

  /** The parser with all its verbs, ready to execute. */
  public static CommandLine commandLine() {
    return commandLine(verbs().toList());
  }

  /** Reading every verb's options takes longer than most commands do, so it reads the one named. */
  private static CommandLine commandLineFor(String[] arguments) {
    String name = arguments.length > 0 ? arguments[0] : "";
    Optional<Class<?>> named =
        verbs().filter(verb -> verb.getAnnotation(Command.class).name().equals(name)).findFirst();
    if (named.filter(ClientCommand.class::isAssignableFrom).isPresent()) {
      NetworkLibraries.loadInBackground();
    } else if (arguments.length == 2 && named.equals(Optional.of(StartCommand.class))) {
      NodeMain.loadLibraries();
    }
    if (named.filter(List.of(BackupCommand.class, RestoreCommand.class)::contains).isPresent()) {
      EncryptedBackup.warmUp();
    }
    return named.map(verb -> commandLine(List.of(verb))).orElseGet(Main::commandLine);
  }

  private static Stream<Class<?>> verbs() {
    return Stream.concat(
        VERBS.stream(), ServiceLoader.load(Verb.class).stream().map(ServiceLoader.Provider::type));
  }

  private static CommandLine commandLine(List<Class<?>> verbs) {
    var line = new CommandLine(new Main());
    verbs.forEach(line::addSubcommand);
    IParameterExceptionHandler withUsage = line.getParameterExceptionHandler();
    return line.setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setPosixClusteredShortOptionsAllowed(false)
        .setExecutionStrategy(Main::execute)
        .registerConverter(TxId.class, Main::txId)
        .setParameterExceptionHandler(
            (mistake, words) -> {
              printAsJsonIfAsked(mistake, words);
              return withUsage.handleParseException(mistake, words);
            })
        .setExecutionExceptionHandler(Main::explain);
  }

  /** The parser may have stopped before it came to {@code --json}. */
  private static void printAsJsonIfAsked(CommandLine.ParameterException mistake, String[] words) {
    CommandLine verb = mistake.getCommandLine();
    if (verb.getCommand() instanceof ClientCommand client
        && Stream.of(words).takeWhile(word -> !word.equals("--")).anyMatch("--json"::equals)) {
      verb.getCommandSpec().findOption("--json").setValue(true);
      var _ = client.printedAsJson(String.valueOf(mistake.getMessage()), true);
    }
  }

  /** A key or a value may be {@code -h}, and exit code 0 would then say that it was written. */
  private static int execute(ParseResult parsed) {
    CommandLine verb = parsed.asCommandLineList().getLast();
    ParseResult given = verb.getParseResult();
    if (given.isUsageHelpRequested()
        && !(given.matchedPositionals().isEmpty() && given.unmatched().isEmpty())) {
      throw new CommandLine.ParameterException(
          verb, "Nothing was done. Put -- before a key or a value that starts with a dash.");
    }
    return new CommandLine.RunLast().execute(parsed);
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
    boolean usage = cause instanceof ConfigException || cause instanceof IllegalArgumentException;
    if (!(verb.getCommand() instanceof ClientCommand client
        && client.printedAsJson(message, usage))) {
      verb.getErr().println("tidemark: " + message);
    }
    return switch (cause) {
      case Unfinished _ -> Exit.INCOMPLETE.code();
      case TidemarkException e when e.code() == ErrorCode.UNKNOWN -> Exit.UNKNOWN.code();
      default -> usage ? ExitCode.USAGE : ExitCode.SOFTWARE;
    };
  }
}
