package io.tidemark.replica.read;

import io.tidemark.consensus.Consensus;
import io.tidemark.replica.message.ReadIndex;
import io.tidemark.replica.message.ReadIndex.Ask;
import io.tidemark.replica.status.ReplicaStatus;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * The leader's side of {@link ReadIndex}. What it cannot vouch for it drops, and is asked again.
 */
public final class ReadIndexServer {
  private static final int MAX_WAITING = 10_000;

  private record Asked(String from, Ask ask) {}

  private record InRound(Asked asked, long term, long ticket) {}

  private final Consensus consensus;
  private final BiConsumer<String, ReadIndex> send;
  private final List<Asked> arrived = new ArrayList<>();
  private final Deque<InRound> inRound = new ArrayDeque<>();

  public ReadIndexServer(Consensus consensus, BiConsumer<String, ReadIndex> send) {
    this.consensus = consensus;
    this.send = send;
  }

  public void add(String from, Ask ask) {
    if (arrived.size() + inRound.size() < MAX_WAITING) {
      arrived.add(new Asked(from, ask));
    }
  }

  public void beginRounds() {
    for (Asked asked : arrived) {
      if (consensus.isLeader()) {
        inRound.add(new InRound(asked, consensus.term(), consensus.beginRead()));
      }
    }
    arrived.clear();
  }

  public void answer(ReplicaStatus replicaStatus, long nowNanos) {
    boolean inOffice = replicaStatus.leading() && replicaStatus.hasLease(nowNanos);

    while (!inRound.isEmpty()) {
      InRound first = inRound.getFirst();
      if (replicaStatus.leading() && first.term() == replicaStatus.term()) {
        if (!inOffice || first.ticket() > consensus.confirmedRead()) {
          return;
        }
        vouch(first.asked(), replicaStatus);
      }
      inRound.removeFirst();
    }
  }

  private void vouch(Asked asked, ReplicaStatus replicaStatus) {
    send.accept(
        asked.from(),
        new ReadIndex.Vouch(
            asked.ask().number(),
            replicaStatus.term(),
            replicaStatus.committed().seqno(),
            replicaStatus.applied().seqno()));
  }
}
