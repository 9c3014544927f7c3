package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.admin.Await;
import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.lab.cluster.ClusterOptions;
import io.tidemark.lab.cluster.StartCache;
import io.tidemark.server.config.Logbooks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A user's terminal, in a folder of its own, with the built distribution on the path. */
public record Shell(Path folder) {
  /**
   * Put before a command, it gives the nodes that the command starts the lease of test clusters.
   */
  public static final String PATIENTLY =
      "env TIDEMARK_JAVA_OPTIONS=\"$TIDEMARK_JAVA_OPTIONS -D%s=%d\" "
          .formatted(ConsensusSettings.LEASE_PROPERTY, ClusterOptions.PATIENT_LEASE.toMillis());

  private static final String JAVA_OPTIONS =
      "-Xms128m -XX:-AlwaysPreTouch " + String.join(" ", ClusterOptions.briefOptions());

  private static final Pattern PLAIN_CALL = Pattern.compile("(^|[ '])(bin/)?tidemark ");

  private static final Duration PATIENCE = Duration.ofMinutes(15);

  /** How a command ended, and what it printed on both streams. */
  public record Result(int exitCode, String output) {
    /** The output, provided that the exit code is zero. */
    @CanIgnoreReturnValue
    public String succeeded() {
      assertThat(exitCode).as(output).isZero();
      return output;
    }
  }

  /** A command in the background. Closing kills it. */
  public record Job(Process process, Path log) implements AutoCloseable {
    public String output() {
      try {
        return Files.readString(log);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    public void awaitOutput(String text) {
      Await.until("'" + text + "'", PATIENCE, () -> output().contains(text) || !process.isAlive());
      assertThat(output()).contains(text);
    }

    @CanIgnoreReturnValue
    public Result finish() {
      Await.until("the command to end", PATIENCE, () -> !process.isAlive());
      return new Result(process.exitValue(), output());
    }

    @Override
    public void close() {
      // For a process that ended long ago, onExit would wait for whoever has its ID by now.
      if (process.isAlive()) {
        process.destroyForcibly().onExit().join();
      }
    }
  }

  public Job start(String command) throws IOException {
    Path log = Files.createTempFile(folder, "output", ".txt");
    var builder =
        new ProcessBuilder("sh", "-c", "exec " + command)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile());
    builder
        .environment()
        .put(
            "PATH",
            Path.of("../../cli/target/tidemark/bin").toAbsolutePath()
                + ":"
                + System.getenv("PATH"));
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("TIDEMARK_JAVA_OPTIONS", JAVA_OPTIONS);
    builder.environment().put("TIDEMARK_CACHE", startCachesFor(command));
    builder.environment().put(Logbooks.VARIABLE, logbooks().folder().toString());
    return new Job(builder.start(), log);
  }

  /**
   * The start caches that {@code bin/check} has trained, for a plain call of the built
   * distribution. Any other launcher would begin a training of its own, which outlives the test and
   * removes them.
   */
  private static String startCachesFor(String command) {
    String trained = System.getenv(StartCache.VARIABLE);
    return trained != null && PLAIN_CALL.matcher(command).find() && !command.contains("PATH=")
        ? Path.of(trained).getParent().toString()
        : "off";
  }

  public Logbooks logbooks() {
    return new Logbooks(folder.resolve(".logbooks").toAbsolutePath());
  }

  public Result run(String command) throws IOException {
    try (Job job = start(command)) {
      return job.finish();
    }
  }

  /** Runs a command that must succeed, and returns its output. */
  @CanIgnoreReturnValue
  public String ok(String command) throws IOException {
    return run(command).succeeded();
  }

  /**
   * Runs a {@code recover}, and agrees to the losses and doubts that it names. No other failure is
   * repeated.
   */
  @CanIgnoreReturnValue
  public String recoverAtAnyLoss(String command) throws IOException {
    return runGivingUp(command).succeeded();
  }

  /** Runs a recovery, and again for as long as it names a loss that it has not named before. */
  public Result runGivingUp(String recovery) throws IOException {
    Set<String> named = new HashSet<>();
    for (String option = ""; ; ) {
      Result result = runKeeping(recovery + option);
      Matcher advice = Pattern.compile(" --give-up [0-9.,]*[0-9]").matcher(result.output());
      if (result.exitCode() == 0 || !advice.find() || !named.add(advice.group())) {
        return result;
      }
      option = advice.group();
    }
  }

  /** Runs a recovery, and again with {@code --keep} if it lists entries as in doubt. */
  public Result runKeeping(String recovery) throws IOException {
    return keeping(recovery, run(recovery));
  }

  /** The same, for nodes that may refuse until they have heard from each other. */
  public void recoverEventually(String recovery) throws IOException {
    Result result =
        eventually(
            recovery,
            "success, or entries in doubt",
            each -> each.exitCode() == 0 || each.output().contains("add --keep"));
    keeping(recovery, result).succeeded();
  }

  /** The same, after a first run that ended with this result. */
  public Result keeping(String recovery, Result result) throws IOException {
    Matcher advice = Pattern.compile("add( --keep [0-9]+\\.[0-9]+)").matcher(result.output());
    return result.exitCode() != 0 && advice.find() ? run(recovery + advice.group(1)) : result;
  }

  /** Copies a cluster's folder without the nodes' data, whose files come and go while they run. */
  public void copyWithoutData(String from, String to) throws IOException {
    ok(
        "sh -c 'mkdir %2$s && tar -C %1$s --exclude data -c . | tar -C %2$s -x'"
            .formatted(from, to));
  }

  /**
   * Runs a command that must fail when its time is up, and say {@code why}. A slow machine may not
   * get that far in time, so it is then given twice as long. Every run must fail.
   *
   * @param command ends with the option that takes the seconds
   * @return the output of all runs
   */
  public String failsInTheEnd(String command, String why) throws IOException {
    var output = new StringBuilder();
    for (int seconds = 3; seconds < 100 && output.indexOf(why) < 0; seconds *= 2) {
      Result result = run(command + " " + seconds);
      assertThat(result.exitCode()).as(result.output()).isNotZero();
      output.append(result.output());
    }
    assertThat(output).contains(why);
    return output.toString();
  }

  /** Runs a command until its output has {@code text} in it, and returns that output. */
  @CanIgnoreReturnValue
  public String eventually(String command, String text) {
    return eventually(command, "'" + text + "'", result -> result.output().contains(text)).output();
  }

  /** Runs a command until it ends as {@code wanted}, which {@code what} puts into words. */
  @CanIgnoreReturnValue
  public Result eventually(String command, String what, Predicate<Result> wanted) {
    var last = new AtomicReference<Result>();
    try {
      return Await.value(
          what + " from " + command,
          Duration.ofMinutes(2),
          () -> {
            try {
              Result result = run(command);
              last.set(result);
              return Optional.of(result).filter(wanted);
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
    } catch (Await.Timeout e) {
      throw new AssertionError(e.getMessage() + ". The last run gave " + last.get(), e);
    }
  }
}
