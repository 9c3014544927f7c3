package io.tidemark.replica.time;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.replica.propose.Write;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * A {@link Sweeper}'s calls from their sending until a snapshot shows what they did. They go in
 * pages. Answers come on any thread, and all else is the sweeper's own.
 *
 * @param <T> how the sweeper names the row of a call
 */
final class SweepCalls<T> {
  private final Consumer<List<Write>> proposer;
  private final Sweeper.Listener listener;
  private final AtomicInteger inFlight = new AtomicInteger();
  private final AtomicLong bytesInFlight = new AtomicLong();
  private final Queue<Page> answered = new ConcurrentLinkedQueue<>();

  SweepCalls(Consumer<List<Write>> proposer, Sweeper.Listener listener) {
    this.proposer = proposer;
    this.listener = listener;
  }

  /** The calls of the pages that still lack an answer. */
  int inFlight() {
    return inFlight.get();
  }

  /** The size of their arguments. */
  long bytesInFlight() {
    return bytesInFlight.get();
  }

  Page newPage() {
    return new Page();
  }

  /** Removes the answered pages whose effects this version shows, and returns the rows of each. */
  List<List<T>> takeShownBy(TxId version) {
    List<List<T>> shown = new ArrayList<>();
    for (Page page; (page = answered.peek()) != null && page.lastSeqno.get() <= version.seqno(); ) {
      shown.add(answered.remove().rows);
    }
    return shown;
  }

  /** The calls of one step. */
  final class Page {
    private final List<T> rows = new ArrayList<>();
    private final List<Write> calls = new ArrayList<>();
    private final AtomicInteger unanswered = new AtomicInteger();
    private final AtomicLong lastSeqno = new AtomicLong();
    private long bytes;

    void add(T row, Request request, Operation.Call call) {
      rows.add(row);
      calls.add(new Call(this, request, call.procedure()));
      bytes += call.arguments().length();
    }

    int size() {
      return rows.size();
    }

    long bytes() {
      return bytes;
    }

    void send() {
      if (!calls.isEmpty()) {
        unanswered.set(size());
        inFlight.addAndGet(size());
        bytesInFlight.addAndGet(bytes);
        proposer.accept(calls);
      }
    }

    private void onAnswer() {
      if (unanswered.decrementAndGet() == 0) {
        answered.add(this);
        bytesInFlight.addAndGet(-bytes);
        inFlight.addAndGet(-size());
        listener.pageAnswered();
      }
    }
  }

  /** Whatever becomes of it, a later round shows whether its row is still due. */
  private final class Call implements Write {
    private final Page page;
    private final Request request;
    private final String procedure;

    Call(Page page, Request request, String procedure) {
      this.page = page;
      this.request = request;
      this.procedure = procedure;
    }

    @Override
    public Request request() {
      return request;
    }

    @Override
    public boolean leaderOnly() {
      return true;
    }

    @Override
    public void settled(Outcome.Applied outcome, TxStatus status) {
      if (status == TxStatus.COMMITTED) {
        page.lastSeqno.accumulateAndGet(outcome.id().seqno(), Math::max);
        listener.committed(procedure, outcome.result() instanceof Result.Declined);
      }
      page.onAnswer();
    }

    @Override
    public void refused(TidemarkException reason) {
      listener.refused(procedure, reason);
      page.onAnswer();
    }
  }
}
