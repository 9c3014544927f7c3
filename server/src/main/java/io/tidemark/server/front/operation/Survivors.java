package io.tidemark.server.front.operation;

import static java.util.stream.Collectors.joining;

import io.tidemark.api.TidemarkException;
import io.tidemark.consensus.rejoin.RecoveryPlan;
import io.tidemark.replica.answer.LossNotes;
import io.tidemark.replica.answer.Revocations;
import io.tidemark.wire.v1.Survivor;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;

/**
 * What the nodes that a recovery goes on with know between them.
 *
 * @param answers by the node's name
 * @param askingTook how far apart their clocks may have been read
 */
public record Survivors(Map<String, Survivor> answers, Duration askingTook) {
  /** Recoveries that are closer together than this are not ordered by their dates anyway. */
  private static final Duration AGREEMENT = Duration.ofSeconds(10);

  /** What one node answers, given its certificate's serial number. */
  public static Survivor answerOf(String serial, Revocations revocations, Instant now) {
    return Survivor.newBuilder()
        .setSerial(serial)
        .addAllRevoked(revocations.keys())
        .setEpochMillis(now.toEpochMilli())
        .build();
  }

  /** The keys that each of them must have on its disk before the recovery. */
  public Set<String> keysInForce(RecoveryPlan plan, Set<String> asked, UUID lossId) {
    var keys = new TreeSet<>(revoked(asked));
    if (plan.mayLoseCommits()) {
      keys.add(LossNotes.newLoss(lossId));
    }
    return keys;
  }

  /**
   * The median of their wall clocks, so that one wrong clock does not choose the new term. Throws
   * if they are split in halves.
   */
  Instant date() {
    long[] times = answers.values().stream().mapToLong(Survivor::getEpochMillis).sorted().toArray();
    long median = times[times.length / 2];
    if (median - times[(times.length - 1) / 2] > AGREEMENT.plus(askingTook).toMillis()) {
      throw TidemarkException.badRequest(
          "the date gives the new term, and the nodes' wall clocks disagree; set them first: "
              + new TreeMap<>(answers)
                  .entrySet().stream()
                      .map(
                          e ->
                              e.getKey()
                                  + " "
                                  + Instant.ofEpochMilli(e.getValue().getEpochMillis()))
                      .collect(joining(", ")));
    }
    return Instant.ofEpochMilli(median);
  }

  /**
   * The revocations to put in force: these and all that any of them knows, but not their own. A
   * lost {@code replace} may have revoked the very machine that has the best disk.
   */
  Set<String> revoked(Set<String> asked) {
    var keys = new TreeSet<>(asked);
    answers.values().forEach(answer -> keys.addAll(answer.getRevokedList()));
    answers.entrySet().forEach(answer -> keys.removeAll(keysOf(answer)));
    return keys;
  }

  /** The nodes whose certificates are among these. */
  List<String> using(Set<String> keys) {
    return answers.entrySet().stream()
        .filter(answer -> !Collections.disjoint(keys, keysOf(answer)))
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  private static Set<String> keysOf(Map.Entry<String, Survivor> answer) {
    return Set.of(answer.getValue().getSerial(), Revocations.NAME_PREFIX + answer.getKey());
  }
}
