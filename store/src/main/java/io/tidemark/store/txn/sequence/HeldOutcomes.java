package io.tidemark.store.txn.sequence;

import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.sequence.ProposedWrites.Sender;
import io.tidemark.store.txn.sequence.ProposedWrites.Setback;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The outcomes that wait until the open batch has gone to the log. */
final class HeldOutcomes<T> {
  /** Consecutive writes of one proposal that got consecutive IDs. */
  private static final class PassedWrites {
    private final Sender<?> sender;
    private final int index;
    private final long firstSeqno;
    private int count = 1;

    PassedWrites(Sender<?> sender, int index, long firstSeqno) {
      this.sender = sender;
      this.index = index;
      this.firstSeqno = firstSeqno;
    }
  }

  private final List<T> tokens = new ArrayList<>();
  private final List<Outcome> outcomes = new ArrayList<>();
  private final List<PassedWrites> passed = new ArrayList<>();

  boolean isEmpty() {
    return tokens.isEmpty() && passed.isEmpty();
  }

  void add(T token, Outcome outcome) {
    tokens.add(token);
    outcomes.add(outcome);
  }

  @SuppressWarnings("ReferenceEquality") // Each proposal has a sender of its own.
  void pass(Sender<?> sender, int index, long seqno) {
    PassedWrites last = passed.isEmpty() ? null : passed.getLast();
    if (last != null
        && last.sender == sender
        && last.index + last.count == index
        && last.firstSeqno + last.count == seqno) {
      last.count++;
    } else {
      passed.add(new PassedWrites(sender, index, seqno));
    }
  }

  void deliver(Sequencer.Output<T> output) {
    for (PassedWrites writes : passed) {
      writes.sender.passed(writes.index, writes.count, writes.firstSeqno);
    }
    for (int i = 0; i < tokens.size(); i++) {
      output.outcome(tokens.get(i), outcomes.get(i));
    }
    clear();
  }

  /** Gives up on them all, as the open batch has been dropped. */
  void abandon(Consumer<T> abandoned) {
    for (PassedWrites writes : passed) {
      for (int i = 0; i < writes.count; i++) {
        writes.sender.returned(writes.index + i, Setback.NOT_TAKEN);
      }
    }
    tokens.forEach(abandoned);
    clear();
  }

  private void clear() {
    tokens.clear();
    outcomes.clear();
    passed.clear();
  }
}
