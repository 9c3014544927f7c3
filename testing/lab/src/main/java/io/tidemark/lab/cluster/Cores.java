package io.tidemark.lab.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Some of this machine's cores, by Linux's numbers. Confining a process takes {@code taskset}. */
public record Cores(List<Integer> numbers) {
  private static final String ALLOWED = "Cpus_allowed_list:";

  /** Clock ticks of some cores since the machine started. The host took the stolen ones. */
  public record Ticks(long busy, long stolen, long all) {
    /** The share of the time since then in which the cores were not idle. */
    public double busySince(Ticks earlier) {
      return (double) (busy - earlier.busy) / Math.max(1, all - earlier.all);
    }

    public double stolenSince(Ticks earlier) {
      return (double) (stolen - earlier.stolen) / Math.max(1, all - earlier.all);
    }
  }

  public Cores {
    numbers = List.copyOf(numbers);
  }

  /** Those on which this process may run. */
  public static Cores allowed() {
    return lines("/proc/self/status")
        .filter(line -> line.startsWith(ALLOWED))
        .map(line -> parse(line.substring(ALLOWED.length()).strip()))
        .findFirst()
        .orElseThrow();
  }

  /** Reads a list such as {@code 0-3,8}. */
  public static Cores parse(String list) {
    return new Cores(
        Stream.of(list.split(",", -1))
            .map(range -> Stream.of(range.split("-", -1)).map(Integer::valueOf).toList())
            .flatMap(ends -> IntStream.rangeClosed(ends.getFirst(), ends.getLast()).boxed())
            .toList());
  }

  public int count() {
    return numbers.size();
  }

  /** Those from one place in this list up to, but without, another. */
  public Cores part(int from, int to) {
    return new Cores(numbers.subList(from, to));
  }

  /** What to put before a command, so that it runs on these cores alone. */
  List<String> launcher() {
    return List.of("taskset", "-c", toString());
  }

  /** Moves every thread of this process to these cores. */
  public void confineThisProcess() throws IOException {
    confine("-acp", "" + ProcessHandle.current().pid());
  }

  void confineThisThread() {
    try {
      confine("-cp", Path.of("/proc/thread-self").toRealPath().toFile().getName());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void confine(String flags, String id) throws IOException {
    // It complains of a thread that ends meanwhile, and then leaves the later ones where they were.
    var taskset =
        new ProcessBuilder("taskset", flags, toString(), id)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD);
    for (int tries = 0; tries < 10; tries++) {
      if (taskset.start().onExit().join().exitValue() == 0) {
        return;
      }
    }
    throw new IOException("taskset could not move this process to the cores " + this);
  }

  public Ticks ticks() {
    long idle = 0;
    long stolen = 0;
    long all = 0;
    for (String line : lines("/proc/stat").filter(each -> each.matches("cpu\\d.*")).toList()) {
      // The core's number, then user, nice, system, idle, iowait, irq, softirq and steal.
      long[] fields =
          Stream.of(line.substring(3).split(" ", -1)).limit(9).mapToLong(Long::parseLong).toArray();
      if (numbers.contains((int) fields[0])) {
        idle += fields[4] + fields[5];
        stolen += fields[8];
        all += IntStream.range(1, fields.length).mapToLong(i -> fields[i]).sum();
      }
    }
    return new Ticks(all - idle, stolen, all);
  }

  @Override
  public String toString() {
    return numbers.stream().map(Object::toString).collect(Collectors.joining(","));
  }

  private static Stream<String> lines(String file) {
    try {
      return Files.readAllLines(Path.of(file)).stream();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
