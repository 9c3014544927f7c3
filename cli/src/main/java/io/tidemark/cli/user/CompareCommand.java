package io.tidemark.cli.user;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.hash.Hashing;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.client.Admin;
import io.tidemark.client.View;
import io.tidemark.wire.v1.Replica;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Checks that the replicas hold the same state. */
@Command(
    name = "compare",
    description =
        "Compare the replicas' whole state, part by part. Exits with 6 if they differ, and 1 if"
            + " one does not answer.")
public final class CompareCommand extends ClientCommand {
  /** A part takes a node about a second, and so fits the timeout of any other request. */
  private static final long PART_BYTES = 32 << 20;

  /** Moving on to newer versions keeps the comparison from holding history for long. */
  private static final Duration EACH_VERSION = Duration.ofSeconds(10);

  /** So many versions are tried for one question, as a short history may drop one meanwhile. */
  private static final int MOST_VERSIONS = 10;

  @Parameters(paramLabel = "NODE", description = "Default: all of them.")
  List<String> nodes = new ArrayList<>();

  @Option(
      names = "--at",
      paramLabel = "TXID",
      description = "Default: for each part, a recent committed version.")
  @Nullable TxId at;

  @Option(
      names = "--after",
      paramLabel = "HEX",
      description = "Go on from where an interrupted comparison said that it was.")
  String after = "";

  @Option(
      names = "--rows",
      description =
          "Hash every row of the record, and do not take its files by their checksums and hashes.")
  boolean readsAllRows;

  private TxId version = TxId.ZERO;

  private record State(
      String node, @Nullable String digest, @Nullable Long keys, @Nullable String error) {}

  private record Comparison(
      TxId at, boolean agree, int answered, int recordFiles, List<State> nodes) {}

  @Override
  protected Exit run() throws IOException {
    Admin admin = client().admin();
    List<String> names =
        nodes.isEmpty()
            ? admin.status().getReplicasList().stream().map(Replica::getName).toList()
            : nodes;
    List<Tally> tallies = names.stream().map(Tally::new).toList();
    List<Admin.RecordFileHash> equal = readsAllRows ? List.of() : equalFiles(admin, tallies);
    version = nextVersion();
    Stopwatch versionAge = Stopwatch.createStarted();
    Bytes from = comparePart(admin, tallies, equal, Bytes.wrap(HexFormat.of().parseHex(after)));
    while (from != null) {
      if (versionAge.elapsed().compareTo(EACH_VERSION) > 0) {
        versionAge.reset().start();
        remark(
            "%,d keys compared. To go on from here: --after %s"
                .formatted(
                    tallies.stream().mapToLong(tally -> tally.keys).max().orElse(0),
                    HexFormat.of().formatHex(from.array())));
        version = nextVersion();
      }
      from = comparePart(admin, tallies, equal, from);
    }
    List<State> states = tallies.stream().map(Tally::state).toList();
    List<String> digests = states.stream().map(State::digest).filter(Objects::nonNull).toList();
    boolean differ = new HashSet<>(digests).size() > 1;
    boolean agree = !differ && digests.size() == states.size();
    Comparison comparison = new Comparison(version, agree, digests.size(), equal.size(), states);
    print(comparison, () -> text(comparison, differ));
    if (differ) {
      return Exit.UNHEALTHY;
    }
    return agree ? Exit.OK : Exit.FAILED;
  }

  private TxId nextVersion() throws IOException {
    return at == null ? client().version(View.COMMITTED) : at;
  }

  /** The files of the record that every node which answers has, oldest first. */
  private List<Admin.RecordFileHash> equalFiles(Admin admin, List<Tally> tallies)
      throws IOException {
    List<Admin.RecordFileHash> equal = new ArrayList<>();
    Stopwatch silence = Stopwatch.createStarted();
    for (long seqno = 0; ; ) {
      if (silence.elapsed().compareTo(EACH_VERSION) > 0) {
        silence.reset().start();
        remark("%,d files of the record checked".formatted(equal.size()));
      }
      long from = seqno;
      version = nextVersion();
      List<List<Admin.RecordFileHash>> pages =
          ask(tallies, node -> admin.recordFilesAsync(node, version, from)).entrySet().stream()
              .flatMap(each -> each.getValue().handle(each.getKey()::unlessFailed).join().stream())
              .toList();
      if (pages.isEmpty() || pages.stream().anyMatch(List::isEmpty)) {
        return equal;
      }
      Set<Admin.RecordFileHash> shared = new LinkedHashSet<>(pages.getFirst());
      pages.forEach(page -> shared.retainAll(Set.copyOf(page)));
      equal.addAll(shared);
      seqno = pages.stream().mapToLong(page -> page.getLast().through()).min().orElseThrow();
    }
  }

  /** Returns where the next part starts; null at the end, or once the nodes differ. */
  private @Nullable Bytes comparePart(
      Admin admin, List<Tally> tallies, List<Admin.RecordFileHash> equal, Bytes from)
      throws IOException {
    List<Admin.DigestPart> parts =
        ask(tallies, node -> admin.digestPartAsync(node, version, from, PART_BYTES, equal))
            .entrySet()
            .stream()
            .flatMap(each -> each.getValue().handle(each.getKey()::add).join().stream())
            .distinct()
            .toList();
    return parts.size() == 1 ? parts.getFirst().lastKey() : null;
  }

  /** Asks each node that has not failed about {@link #version}, or a later one that all have. */
  private <T> Map<Tally, CompletableFuture<T>> ask(
      List<Tally> tallies, Function<String, CompletableFuture<T>> question) throws IOException {
    for (int tried = 1; ; tried++) {
      Map<Tally, CompletableFuture<T>> asked = new LinkedHashMap<>();
      tallies.stream()
          .filter(tally -> tally.error == null)
          .forEach(tally -> asked.put(tally, question.apply(tally.node)));
      if (at != null
          || tried == MOST_VERSIONS
          || asked.values().stream().noneMatch(CompareCommand::isTooOld)) {
        return asked;
      }
      version = nextVersion();
    }
  }

  private static boolean isTooOld(CompletableFuture<?> answer) {
    return answer.handle((_, failure) -> failure != null).join()
        && answer.exceptionNow() instanceof TidemarkException error
        && error.code() == ErrorCode.TOO_OLD;
  }

  /** One node's parts so far. The digest of several is a hash of theirs, in a chain. */
  private static final class Tally {
    private final String node;
    private String digest = "";
    private long keys;
    private @Nullable String error;

    Tally(String node) {
      this.node = node;
    }

    <T> Optional<T> unlessFailed(@Nullable T answer, @Nullable Throwable failure) {
      if (answer == null) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        error = String.valueOf(requireNonNull(cause).getMessage());
      }
      return Optional.ofNullable(answer);
    }

    Optional<Admin.DigestPart> add(Admin.@Nullable DigestPart part, @Nullable Throwable failure) {
      if (part == null) {
        return unlessFailed(null, failure);
      }
      String hash = part.digest().hash();
      digest =
          digest.isEmpty() ? hash : Hashing.sha256().hashString(digest + hash, UTF_8).toString();
      keys += part.digest().keys();
      return Optional.of(part);
    }

    State state() {
      return error == null
          ? new State(node, digest, keys, null)
          : new State(node, null, null, error);
    }
  }

  private static String text(Comparison comparison, boolean differ) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("NODE", "KEYS", "DIGEST"));
    for (State state : comparison.nodes()) {
      String digest = Objects.toString(state.digest(), String.valueOf(state.error()));
      rows.add(List.of(state.node(), Objects.toString(state.keys(), "-"), digest));
    }
    String verdict = comparison.agree() ? "They agree." : "The comparison is incomplete.";
    String files =
        comparison.recordFiles() == 0
            ? ""
            : "Files of the record that agree by their hashes, and are not counted: %,d.%n"
                .formatted(comparison.recordFiles());
    return "%s%n%s%d of %d replicas answered for %s. %s"
        .formatted(
            Text.table(rows),
            files,
            comparison.answered(),
            comparison.nodes().size(),
            comparison.at(),
            differ ? "They DIFFER." : verdict);
  }
}
