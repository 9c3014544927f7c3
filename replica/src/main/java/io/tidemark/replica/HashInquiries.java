package io.tidemark.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tidemark.api.history.Head;
import io.tidemark.consensus.Consensus;
import io.tidemark.consensus.history.HashCheck;
import io.tidemark.consensus.history.HeadVerdict;
import io.tidemark.log.Membership;
import io.tidemark.log.NodeId;
import io.tidemark.replica.host.Environment;
import io.tidemark.replica.message.HashInquiry;
import io.tidemark.replica.message.HashInquiry.Answer;
import io.tidemark.replica.message.HashInquiry.Question;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Both ends of a {@link HashInquiry}. A node has no hashes of the entries that it skipped with a
 * copy of the state, but a peer that trimmed them itself has. Belongs to the core thread.
 */
final class HashInquiries {
  /** A member that is down must not shut a client with an old head out. */
  private static final long PATIENCE_NANOS = 1_000_000_000;

  /** Each takes two of the places that this node's own clients need for their heads. */
  private static final int MAX_ANSWERING = HeadChecks.CAPACITY / 8;

  private record Open(
      Set<String> awaited, long deadlineNanos, CompletableFuture<HashCheck> found) {}

  private final String self;
  private final Consensus consensus;
  private final Environment environment;
  private final Function<Head, CompletableFuture<HeadVerdict>> judgeAlone;

  /** There is at most one for each head that waits in {@link HeadChecks}. */
  private final Map<Question, Open> open = new LinkedHashMap<>();

  private int answering;

  HashInquiries(
      String self,
      Consensus consensus,
      Environment environment,
      Function<Head, CompletableFuture<HeadVerdict>> judgeAlone) {
    this.self = self;
    this.consensus = consensus;
    this.environment = environment;
    this.judgeAlone = judgeAlone;
  }

  /** What the first peer that knows has found. */
  CompletableFuture<HashCheck> ask(Head head, @Nullable Head committed, long nowNanos) {
    Membership members = consensus.membership();
    Set<String> peers =
        members.members().keySet().stream()
            .map(NodeId::name)
            .filter(name -> !name.equals(self))
            .collect(Collectors.toCollection(TreeSet::new));
    if (committed == null || peers.isEmpty()) {
      return completedFuture(HashCheck.UNKNOWN);
    }
    var question = new Question(head, committed);
    var fresh = new Open(peers, nowNanos + PATIENCE_NANOS, new CompletableFuture<>());
    Open earlier = open.putIfAbsent(question, fresh);
    if (earlier != null) {
      return earlier.found();
    }
    peers.forEach(peer -> environment.send(peer, question));
    return fresh.found();
  }

  void receive(String from, HashInquiry message) {
    switch (message) {
      case Question question -> answer(from, question);
      case Answer(var question, var found) -> {
        Open asked = open.get(question);
        if (asked != null
            && asked.awaited().remove(from)
            && (found != HashCheck.UNKNOWN || asked.awaited().isEmpty())) {
          open.remove(question);
          asked.found().complete(found);
        }
      }
    }
  }

  /** Stops waiting for the peers that have stayed silent. */
  void expire(long nowNanos) {
    open.values()
        .removeIf(
            asked ->
                nowNanos >= asked.deadlineNanos() && asked.found().complete(HashCheck.UNKNOWN));
  }

  private void answer(String to, Question question) {
    if (answering == MAX_ANSWERING) {
      return;
    }
    answering++;
    var _ =
        judgeAlone
            .apply(question.committed())
            .thenCombine(judgeAlone.apply(question.head()), HashInquiries::found)
            .exceptionally(_ -> HashCheck.UNKNOWN)
            .thenAccept(
                found -> {
                  answering--;
                  environment.send(to, new Answer(question, found));
                });
  }

  private static HashCheck found(HeadVerdict ofAskersOwn, HeadVerdict ofHead) {
    if (ofAskersOwn != HeadVerdict.CONTAINED) {
      return HashCheck.UNKNOWN;
    }
    return switch (ofHead) {
      case CONTAINED -> HashCheck.SAME;
      case CONTRADICTED, GIVEN_UP -> HashCheck.DIFFERS;
      case AHEAD, FOREIGN, TOO_OLD -> HashCheck.UNKNOWN;
    };
  }
}
