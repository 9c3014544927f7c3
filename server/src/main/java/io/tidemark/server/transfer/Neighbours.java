package io.tidemark.server.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Futures;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.peer.CallFailedException;
import io.tidemark.server.peer.Calls;
import io.tidemark.store.engine.rocks.recordformat.FileBytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** The other members, as a replica that is catching up deals with them. */
final class Neighbours {
  private static final Duration BRIEF_DEADLINE = Duration.ofSeconds(1);
  private static final Duration DEADLINE = Duration.ofMinutes(1);

  /** One missed answer should not make a replica copy the whole state from another region. */
  private static final int TRIES = 3;

  private static final Executor A_LITTLE_LATER =
      CompletableFuture.delayedExecutor(500, MILLISECONDS);

  private record Answer(NodeConfig.Member member, long seqno, long roundTripNanos) {}

  private final Supplier<NodeConfig> config;
  private final Calls calls;

  Neighbours(Supplier<NodeConfig> config, Calls calls) {
    this.config = config;
    this.calls = calls;
  }

  /** Fails with a {@link CallFailedException}. */
  CompletableFuture<byte[]> ask(String peer, TransferCall request) {
    return calls.call(peer, request.encode(), DEADLINE);
  }

  Set<String> names() {
    return config.get().peers().stream().map(NodeConfig.Member::name).collect(Collectors.toSet());
  }

  /** A peer's file of the record that follows a sequence number. */
  FileBytes recordFileAfter(String peer, long seqno) {
    return (offset, length) ->
        Futures.getChecked(
            ask(peer, new TransferCall.RecordBytes(seqno, offset, length)), IOException.class);
  }

  /** The log that a peer has and the archive lacks. */
  UnarchivedLog.Source unarchivedLogOf(String peer, TransferCall.Hold hold) {
    return (after, through) -> {
      var piece = new ByteArrayOutputStream();
      byte[] part;
      do {
        var request = new TransferCall.Unarchived(hold, after, through, piece.size());
        part = Futures.getChecked(ask(peer, request), IOException.class);
        piece.writeBytes(part);
      } while (part.length == TransferCall.Unarchived.MOST_BYTES);
      return piece.toByteArray();
    };
  }

  /** Asks everyone to keep the log after {@code seqno}, since any of them may lead by then. */
  void hold(long seqno) {
    hold(_ -> seqno);
  }

  /** The same, with a sequence number for each member's name. */
  void hold(ToLongFunction<String> seqnos) {
    for (NodeConfig.Member member : config.get().peers()) {
      var hold = new TransferCall.Hold(seqnos.applyAsLong(member.name()));
      var _ = calls.call(member.name(), hold.encode(), BRIEF_DEADLINE);
    }
  }

  /**
   * The members whose state has reached {@code seqno}, best first: this region before others, the
   * leader after its followers, and then the nearer. It waits for no further answer once it has one
   * that none could better: from a follower in this region that is not among the {@code doubted}.
   */
  List<String> sourcesThrough(long seqno, String leader, Set<String> doubted) {
    var answers = config.get().peers().stream().map(peer -> askPosition(peer, TRIES)).toList();
    var all = CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new));
    Predicate<Answer> isBest =
        answer ->
            answer.seqno() >= seqno
                && isNear(answer)
                && !answer.member().name().equals(leader)
                && !doubted.contains(answer.member().name());
    var best = new CompletableFuture<Answer>();
    for (var answer : answers) {
      var _ = answer.thenAccept(given -> given.filter(isBest).ifPresent(best::complete));
    }
    CompletableFuture.anyOf(best, all).join();
    return answers.stream()
        .flatMap(answer -> answer.getNow(Optional.empty()).stream())
        .filter(answer -> answer.seqno() >= seqno)
        .sorted(
            Comparator.comparing((Answer answer) -> !isNear(answer))
                .thenComparing(answer -> answer.member().name().equals(leader))
                .thenComparingLong(Answer::roundTripNanos))
        .map(answer -> answer.member().name())
        .toList();
  }

  /** The remains of the members that answer. It waits for no more once one of them will do. */
  List<PeerDamagedState> survey(Predicate<PeerDamagedState> willDo) throws InterruptedException {
    List<NodeConfig.Member> peers = config.get().peers();
    BlockingQueue<Optional<PeerDamagedState>> answers = new LinkedBlockingQueue<>();
    for (NodeConfig.Member peer : peers) {
      var _ =
          calls
              .call(
                  peer.name(),
                  new TransferCall.Survey().encode(),
                  BRIEF_DEADLINE.multipliedBy(TRIES))
              .thenApply(reply -> PeerDamagedState.surveyed(this, peer.name(), reply))
              .whenComplete((remains, _) -> answers.add(Optional.ofNullable(remains)));
    }
    List<PeerDamagedState> found = new ArrayList<>();
    for (int left = peers.size(); left > 0 && found.stream().noneMatch(willDo); left--) {
      answers.take().ifPresent(found::add);
    }
    return found;
  }

  /** Whether that member answers, and its state has reached {@code seqno}. */
  boolean hasReached(String name, long seqno) {
    return config.get().peers().stream()
        .filter(peer -> peer.name().equals(name))
        .flatMap(peer -> askPosition(peer, TRIES).join().stream())
        .anyMatch(answer -> answer.seqno() >= seqno);
  }

  private boolean isNear(Answer answer) {
    return answer.member().region().equals(config.get().self().region());
  }

  /** The highest sequence number in any member's state, if most of them answer. */
  CompletableFuture<OptionalLong> furthest() {
    var answers = config.get().peers().stream().map(this::askPosition).toList();
    return CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
        .thenApply(
            _ -> {
              var given = answers.stream().flatMap(one -> one.join().stream()).toList();
              return 2 * given.size() > answers.size()
                  ? given.stream().mapToLong(Answer::seqno).max()
                  : OptionalLong.empty();
            });
  }

  private CompletableFuture<Optional<Answer>> askPosition(NodeConfig.Member member, int tries) {
    return askPosition(member)
        .thenCompose(
            answer ->
                answer.isPresent() || tries == 1
                    ? CompletableFuture.completedFuture(answer)
                    : CompletableFuture.completedFuture(member)
                        .thenComposeAsync(again -> askPosition(again, tries - 1), A_LITTLE_LATER));
  }

  private CompletableFuture<Optional<Answer>> askPosition(NodeConfig.Member member) {
    long sent = System.nanoTime();
    return calls
        .call(member.name(), new TransferCall.Position().encode(), BRIEF_DEADLINE)
        .thenApply(Longs::fromByteArray)
        .thenApply(reached -> Optional.of(new Answer(member, reached, System.nanoTime() - sent)))
        .exceptionally(_ -> Optional.empty());
  }
}
