package io.tidemark.replica.read;

import io.tidemark.api.TidemarkException;
import io.tidemark.replica.message.ReadIndex;
import io.tidemark.replica.message.ReadIndex.Vouch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The asking side of {@link ReadIndex}: at most one question a millisecond, however many wait. */
public final class ReadIndexClient {
  public static final long DEADLINE_NANOS = 2_000_000_000L;

  private static final long SPACING_NANOS = 1_000_000;
  private static final long REPEAT_NANOS = 100_000_000;

  private record Open(long number, long deadlineNanos, CompletableFuture<Vouch> result) {}

  private final BiConsumer<String, ReadIndex> send;

  private final AtomicReference<@Nullable CompletableFuture<Vouch>> unsent =
      new AtomicReference<>();
  private final Deque<Open> open = new ArrayDeque<>();
  private long number;
  private long askedNanos = Long.MIN_VALUE / 4;

  public ReadIndexClient(long firstNumber, BiConsumer<String, ReadIndex> send) {
    this.send = send;
    number = firstNumber;
  }

  /** Any thread. The answer to a question that has not been sent yet. It is shared. */
  public CompletableFuture<Vouch> next() {
    while (true) {
      CompletableFuture<Vouch> shared = unsent.get();
      if (shared != null) {
        return shared;
      }
      var fresh = new CompletableFuture<Vouch>();
      if (unsent.compareAndSet(null, fresh)) {
        return fresh;
      }
    }
  }

  public void ask(@Nullable String leader, long nowNanos) {
    while (!open.isEmpty() && open.getFirst().deadlineNanos() <= nowNanos) {
      open.removeFirst()
          .result()
          .completeExceptionally(
              TidemarkException.unavailable(
                  "no leader with a majority answered, so this node cannot vouch for an answer"));
    }
    long silentNanos = nowNanos - askedNanos;
    CompletableFuture<Vouch> waiting = silentNanos < SPACING_NANOS ? null : unsent.getAndSet(null);
    if (waiting != null) {
      open.add(new Open(++number, nowNanos + DEADLINE_NANOS, waiting));
    } else if (open.isEmpty() || silentNanos < REPEAT_NANOS) {
      return;
    }
    askedNanos = nowNanos;
    if (leader != null) {
      send.accept(leader, new ReadIndex.Ask(number));
    }
  }

  /** An answer also serves every earlier question, whose askers began earlier still. */
  public void answer(Vouch vouch) {
    while (vouch.number() <= number
        && !open.isEmpty()
        && open.getFirst().number() <= vouch.number()) {
      open.removeFirst().result().complete(vouch);
    }
  }
}
