package io.tidemark.lab.cluster;

import com.google.common.collect.Maps;
import io.tidemark.admin.Await;
import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.server.config.Logbooks;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/**
 * One node's operating-system process, across its restarts. Its output goes to {@code node.log}.
 */
public final class NodeProcess {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final String MAIN = LocalNode.class.getName();
  private static final List<String> OPTION_FILES = List.of("java.options", "node.options");

  /** Nodes that share a machine size their thread pools as if each had one of this size. */
  private static final int CORES_PER_NODE = 8;

  /** For how long a node is watched to learn what it uses, before it is starved. */
  private static final Duration USE_WATCHED = Duration.ofSeconds(1);

  private final String name;
  private final Path configFile;
  private final ClusterOptions options;
  private final @Nullable FaultyDisk disk;
  private @Nullable Process process;
  private @Nullable Throttle throttle;
  private boolean paused;
  private boolean wanted;

  NodeProcess(String name, Path configFile, ClusterOptions options, @Nullable FaultyDisk disk) {
    this.disk = disk;
    this.name = name;
    this.configFile = configFile;
    this.options = options;
  }

  /** The file that collects the output of all this node's runs. */
  public Path log() {
    return configFile.resolveSibling("node.log");
  }

  /** Where its machine keeps its logbook, which so goes when the cluster's folder does. */
  public Path logbooks() {
    return configFile.resolveSibling("logbooks");
  }

  /** The node's disk, if the cluster was started with {@link ClusterOptions#faultyDisks}. */
  public Optional<FaultyDisk> disk() {
    return Optional.ofNullable(disk);
  }

  /** The ID of the process, while there is one. */
  public synchronized OptionalLong pid() {
    return process != null && process.isAlive()
        ? OptionalLong.of(process.pid())
        : OptionalLong.empty();
  }

  public boolean isAlive() {
    return pid().isPresent();
  }

  public synchronized boolean isPaused() {
    return paused && isAlive();
  }

  public synchronized boolean isStarved() {
    return throttle != null && isAlive();
  }

  /** The exit code, if the node ended without being told to. */
  public synchronized OptionalInt crash() {
    return wanted && process != null && !process.isAlive()
        ? OptionalInt.of(process.exitValue())
        : OptionalInt.empty();
  }

  /** Starts the process unless it runs, and does not wait for it to answer. */
  public synchronized void launch() throws IOException {
    if (!isAlive()) {
      endStarvation();
      var builder =
          new ProcessBuilder(command())
              .directory(configFile.resolveSibling("").toFile())
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.appendTo(log().toFile()));
      environment().forEach(builder.environment()::putIfAbsent);
      builder.environment().put(Logbooks.VARIABLE, logbooks().toString());
      disk().ifPresent(faulty -> builder.environment().putAll(faulty.environment()));
      process = builder.start();
      paused = false;
      wanted = true;
    }
  }

  /** Ends the process with SIGKILL. */
  public synchronized void kill() {
    beginKill();
    // For a process that ended long ago, onExit would wait for whoever has its ID by now.
    if (process != null && process.isAlive()) {
      process.onExit().join();
    }
  }

  /** Sends SIGKILL, and does not wait for the process to end. */
  synchronized void beginKill() {
    wanted = false;
    if (process != null) {
      process.destroyForcibly();
    }
    endStarvation();
  }

  /** Asks the process to end with SIGTERM, and waits until it has. */
  public synchronized void stop() {
    if (process != null && process.isAlive()) {
      resume();
      wanted = false;
      // Through the handle, because Process.destroy also closes the node's lifeline.
      process.toHandle().destroy();
      Await.until(name + " to stop", PATIENCE, () -> !isAlive());
    }
  }

  /** Freezes the process with SIGSTOP. Its connections stay open and fall silent. */
  public synchronized void pause() {
    endStarvation();
    long pid = signal("STOP");
    Await.until(name + " to freeze", PATIENCE, () -> isFrozen(pid));
    paused = true;
  }

  /** Lets a frozen or starved process go on at full speed. */
  public synchronized void resume() {
    endStarvation();
    signal("CONT");
    paused = false;
  }

  /**
   * Watches the process for a second, and from then on leaves it a third of the processor time that
   * it used. Returns how many cores that is.
   */
  public double starve() throws IOException {
    double cores = Throttle.coresUsedBy(pidAtFullSpeed(), USE_WATCHED) / 3;
    synchronized (this) {
      throttle = new Throttle(pidAtFullSpeed(), cores);
    }
    return cores;
  }

  /** Gives a starved process all the processor time that it wants. A frozen one stays frozen. */
  public synchronized void endStarvation() {
    if (throttle != null) {
      throttle.close();
      throttle = null;
    }
  }

  /** The last lines of {@link #log}, for an error message. */
  public String logTail() {
    try {
      List<String> lines =
          Files.readAllLines(log()).stream()
              .filter(line -> !line.matches("\\s+at (io.netty|java|com).*"))
              .toList();
      return String.join("\n", lines.subList(Math.max(0, lines.size() - 20), lines.size()));
    } catch (IOException e) {
      return "(" + log() + " cannot be read: " + e + ")";
    }
  }

  private synchronized long pidAtFullSpeed() {
    if (isPaused() || isStarved()) {
      throw new IllegalStateException(
          name + " is " + (paused ? "paused" : "starved already") + "; resume it first");
    }
    return runningPid();
  }

  private long runningPid() {
    return pid().orElseThrow(() -> new IllegalStateException(name + " is not running"));
  }

  private long signal(String signal) {
    long pid = runningPid();
    try {
      new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pid).start().onExit().join();
      return pid;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean isFrozen(long pid) {
    try {
      return Files.readString(Path.of("/proc/" + pid + "/status")).contains("State:\tT");
    } catch (IOException gone) {
      return true;
    }
  }

  private List<String> command() throws IOException {
    int cores = Math.min(CORES_PER_NODE, Runtime.getRuntime().availableProcessors());
    var command = new ArrayList<String>();
    if (options.cores != null) {
      command.addAll(options.cores.apply(name).launcher());
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    for (String file : OPTION_FILES) {
      Path copy = configFile.resolveSibling(file);
      Files.write(copy, options.install.shipped(file));
      command.add("@" + copy);
    }
    command.addAll(List.of("-Xmx" + options.heapBytes, "-XX:ActiveProcessorCount=" + cores));
    command.add("-D" + ConsensusSettings.LEASE_PROPERTY + "=" + options.lease.toMillis());
    options.jvmOptions.forEach(option -> command.add(option.replace("{node}", name)));
    String patch = options.patches == null ? "" : options.patches.resolve(name) + ":";
    Optional<StartCache> cache =
        patch.isEmpty() ? StartCache.of(options.install) : Optional.empty();
    command.addAll(
        cache
            .map(StartCache::jvmOptions)
            .orElse(List.of("-cp", patch + options.install.classPath())));
    command.addAll(List.of(MAIN, configFile.toString()));
    return command;
  }

  private Map<String, String> environment() throws IOException {
    var variables = new Properties();
    variables.load(new ByteArrayInputStream(options.install.shipped("node.env")));
    return Maps.fromProperties(variables);
  }
}
