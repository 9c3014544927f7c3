package io.tidemark.server.replica;

import io.tidemark.consensus.Consensus;
import io.tidemark.server.replica.ReadIndex.Ask;
import io.tidemark.server.replica.ReadIndex.Proof;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * The leader's side of {@link ReadIndex}. What it cannot vouch for it drops, and is asked again.
 */
final class ReadIndexServer {
  private static final int MAX_WAITING = 10_000;

  private record Asked(String from, Ask ask) {}

  private record InRound(Asked asked, long term, long ticket) {}

  private final Consensus consensus;
  private final BiConsumer<String, ReadIndex> send;
  private final List<Asked> arrived = new ArrayList<>();
  private final Deque<InRound> inRound = new ArrayDeque<>();

  ReadIndexServer(Consensus consensus, BiConsumer<String, ReadIndex> send) {
    this.consensus = consensus;
    this.send = send;
  }

  void add(String from, Ask ask) {
    if (arrived.size() + inRound.size() < MAX_WAITING) {
      arrived.add(new Asked(from, ask));
    }
  }

  void beginRounds() {
    for (Asked asked : arrived) {
      if (asked.ask().proof() == Proof.MAJORITY && consensus.isLeader()) {
        inRound.add(new InRound(asked, consensus.term(), consensus.beginRead()));
      }
    }
  }

  void answer(Standing standing, long nowNanos) {
    boolean inOffice = standing.leading() && standing.hasLease(nowNanos);
    for (Asked asked : arrived) {
      if (inOffice && asked.ask().proof() == Proof.LEASE) {
        vouch(asked, standing);
      }
    }
    arrived.clear();
    while (!inRound.isEmpty()) {
      InRound first = inRound.getFirst();
      if (standing.leading() && first.term() == standing.term()) {
        if (!inOffice || first.ticket() > consensus.confirmedRead()) {
          return;
        }
        vouch(first.asked(), standing);
      }
      inRound.removeFirst();
    }
  }

  private void vouch(Asked asked, Standing standing) {
    send.accept(
        asked.from(),
        new ReadIndex.Vouch(
            asked.ask().proof(),
            asked.ask().number(),
            standing.term(),
            standing.committed().seqno(),
            standing.applied().seqno()));
  }
}
