package io.tidemark.cli.user;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.hash.Hashing;
import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.client.Admin;
import io.tidemark.client.View;
import io.tidemark.wire.v1.Replica;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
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

  private record State(
      String node, @Nullable String digest, @Nullable Long keys, @Nullable String error) {}

  private record Comparison(TxId at, boolean agree, int answered, List<State> nodes) {}

  @Override
  protected Exit run() throws IOException {
    Admin admin = client().admin();
    List<String> names =
        nodes.isEmpty()
            ? admin.status().getReplicasList().stream().map(Replica::getName).toList()
            : nodes;
    List<Tally> tallies = names.stream().map(Tally::new).toList();
    TxId version = at == null ? client().version(View.COMMITTED) : at;
    Stopwatch versionAge = Stopwatch.createStarted();
    Bytes from = comparePart(admin, tallies, version, Bytes.wrap(HexFormat.of().parseHex(after)));
    while (from != null) {
      if (versionAge.elapsed().compareTo(EACH_VERSION) > 0) {
        versionAge.reset().start();
        remark(
            "%,d keys compared. To go on from here: --after %s"
                .formatted(
                    tallies.stream().mapToLong(tally -> tally.keys).max().orElse(0),
                    HexFormat.of().formatHex(from.array())));
        version = at == null ? client().version(View.COMMITTED) : at;
      }
      from = comparePart(admin, tallies, version, from);
    }
    List<State> states = tallies.stream().map(Tally::state).toList();
    List<String> digests = states.stream().map(State::digest).filter(Objects::nonNull).toList();
    boolean differ = new HashSet<>(digests).size() > 1;
    boolean agree = !differ && digests.size() == states.size();
    Comparison comparison = new Comparison(version, agree, digests.size(), states);
    print(comparison, () -> text(comparison, differ));
    if (differ) {
      return Exit.UNHEALTHY;
    }
    return agree ? Exit.OK : Exit.FAILED;
  }

  /** Returns where the next part starts; null at the end, or once the nodes differ. */
  private static @Nullable Bytes comparePart(
      Admin admin, List<Tally> tallies, TxId version, Bytes from) {
    List<CompletableFuture<Optional<Admin.DigestPart>>> asked =
        tallies.stream()
            .filter(tally -> tally.error == null)
            .map(
                tally ->
                    admin.digestPartAsync(tally.node, version, from, PART_BYTES).handle(tally::add))
            .toList();
    List<Admin.DigestPart> parts =
        asked.stream().flatMap(part -> part.join().stream()).distinct().toList();
    return parts.size() == 1 ? parts.getFirst().lastKey() : null;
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

    Optional<Admin.DigestPart> add(Admin.@Nullable DigestPart part, @Nullable Throwable failure) {
      if (part == null) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        error = String.valueOf(requireNonNull(cause).getMessage());
        return Optional.empty();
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
    return "%s%n%d of %d replicas answered for %s. %s"
        .formatted(
            Text.table(rows),
            comparison.answered(),
            comparison.nodes().size(),
            comparison.at(),
            differ ? "They DIFFER." : verdict);
  }
}
