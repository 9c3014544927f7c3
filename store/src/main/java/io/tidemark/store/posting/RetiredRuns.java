package io.tidemark.store.posting;

import io.tidemark.api.TidemarkException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The files of a node's indexes whose rows have retired. Each waits in the folder {@code
 * APPLICATION+retired} until the archive has an index of those rows. Thread-safe.
 *
 * @param root the folder of the {@link RecordIndexes}
 */
public record RetiredRuns(Path root) {
  /** No application's name has a plus sign. */
  private static final String FOLDER_SUFFIX = "+retired";

  private static final Pattern NAME =
      Pattern.compile("([0-9]{15})-([0-9]{15})" + Pattern.quote(RunFile.SUFFIX));

  /** A file that indexes the transactions after one sequence number, up to and with another. */
  public record Run(String application, Path path, long after, long through) {
    /** Reads the whole file, and returns the version of its indexer. Empty if it is damaged. */
    public OptionalInt verify() {
      try (var file = RunFile.open(path)) {
        file.readAllPages();
        return OptionalInt.of(file.trailer().indexerVersion());
      } catch (IOException | TidemarkException _) {
        return OptionalInt.empty();
      }
    }
  }

  /** Takes a file out of its index. */
  static void retire(Path file) throws IOException {
    Path folder = Files.createDirectories(Path.of(file.getParent() + FOLDER_SUFFIX));
    Files.move(file, folder.resolve(file.getFileName()), StandardCopyOption.ATOMIC_MOVE);
  }

  /** The files that wait, each application's oldest first. The caller deletes them. */
  public List<Run> waiting() {
    return namesIn(root).stream()
        .filter(folder -> folder.endsWith(FOLDER_SUFFIX))
        .flatMap(folder -> runsIn(folder.replace(FOLDER_SUFFIX, ""), folder))
        .toList();
  }

  /**
   * The files that index the transaction after this one. One of the index itself may begin among
   * the retired.
   */
  List<Run> after(String application, long seqno) {
    return Stream.of(application, application + FOLDER_SUFFIX)
        .flatMap(folder -> runsIn(application, folder))
        .filter(run -> run.after <= seqno && seqno < run.through)
        .toList();
  }

  private Stream<Run> runsIn(String application, String folder) {
    Path path = root.resolve(folder);
    return namesIn(path).stream()
        .map(NAME::matcher)
        .filter(Matcher::matches)
        .map(
            name ->
                new Run(
                    application,
                    path.resolve(name.group()),
                    Long.parseLong(name.group(1)),
                    Long.parseLong(name.group(2))));
  }

  private static List<String> namesIn(Path folder) {
    String[] names = folder.toFile().list();
    return names == null ? List.of() : Stream.of(names).sorted().toList();
  }
}
