package io.tidemark.sim;

import static java.util.stream.Collectors.toSet;

import io.tidemark.api.TxId;
import io.tidemark.consensus.rejoin.RecoveryPlan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** An operator who runs {@code tidemark recover}, and gives up whatever its refusal lists. */
final class Recoverer {
  private static final Pattern ADVICE = Pattern.compile("--give-up (\\S+)");
  private static final Pattern COMMA = Pattern.compile(",");

  /** One to hear what is missing, one if a client has shown more meanwhile, and the last. */
  private static final int MOST_TRIES = 3;

  private final Cluster cluster;
  private final World world;
  private final List<TxId> named = new ArrayList<>();
  private final List<TxId> reported = new ArrayList<>();

  private final @Nullable BiConsumer<Node, RecoveryPlan> onPlan;

  Recoverer(Cluster cluster) {
    this(cluster, null);
  }

  /** With {@code onPlan}, each node is first asked for its plan, as its client interface does. */
  Recoverer(Cluster cluster, @Nullable BiConsumer<Node, RecoveryPlan> onPlan) {
    this.onPlan = onPlan;
    this.cluster = cluster;
    world = cluster.world();
  }

  void recover() {
    recover(_ -> {});
  }

  /** The same, and passes on each node's answer as soon as it has come. */
  void recover(Consumer<RecoveryPlan> onAnswer) {
    for (int tries = 1; !askAll(onAnswer); tries++) {
      Violation.unless(tries < MOST_TRIES, Violation.Rule.PROGRESS, "recover keeps refusing");
    }
  }

  /** The commits that the answers have listed as lost. */
  List<TxId> reported() {
    return reported;
  }

  /** Asks each node in turn, as the command does. Returns false at the first refusal. */
  private boolean askAll(Consumer<RecoveryPlan> onAnswer) {
    Set<String> all = cluster.machines().stream().map(Machine::name).collect(toSet());
    for (Node node : cluster.nodes()) {
      CompletableFuture<Optional<RecoveryPlan>> answer =
          plan(node, all)
              .thenCompose(
                  _ -> node.service().recover(all, List.copyOf(named), node.machine().wallClock()));
      boolean answered = world.runUntil(answer::isDone, Duration.ofSeconds(5));
      Violation.unless(answered, Violation.Rule.PROGRESS, node, "does not answer recover");
      if (answer.isCompletedExceptionally()) {
        followAdvice(String.valueOf(answer.exceptionNow().getMessage()));
        return false;
      }
      world.trace("operator", "recovers " + node + ": " + answer.join());
      answer.join().ifPresent(plan -> plan.lost().forEach(lost -> reported.add(lost.id())));
      answer.join().ifPresent(onAnswer);
      world.run(Duration.ofNanos(world.millis(3, 1500)));
    }
    return true;
  }

  private CompletableFuture<?> plan(Node node, Set<String> all) {
    BiConsumer<Node, RecoveryPlan> listener = onPlan;
    return listener == null
        ? CompletableFuture.completedFuture(all)
        : node.service()
            .planRecovery(all, List.copyOf(named))
            .thenAccept(plan -> plan.ifPresent(made -> listener.accept(node, made)));
  }

  private void followAdvice(String refusal) {
    world.trace("operator", "is refused: " + refusal);
    Matcher advice = ADVICE.matcher(refusal);
    if (advice.find()) {
      COMMA.splitAsStream(advice.group(1)).map(TxId::parse).forEach(named::add);
    }
  }

  /** Whether the operator has named this commit, or a later one of its term. */
  boolean hasNamed(TxId id) {
    return covers(named, id);
  }

  /** Whether an answer has listed this commit as lost, or a later one of its term. */
  boolean wasToldOf(TxId id) {
    return covers(reported, id);
  }

  private static boolean covers(List<TxId> ids, TxId id) {
    return ids.stream().anyMatch(other -> other.term() == id.term() && other.seqno() >= id.seqno());
  }
}
