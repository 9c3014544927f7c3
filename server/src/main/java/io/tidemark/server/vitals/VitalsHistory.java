package io.tidemark.server.vitals;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tidemark.api.TxId;
import io.tidemark.wire.v1.Vitals;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** This node's vitals of the last hour, so that they can still explain a write. Thread-safe. */
final class VitalsHistory {
  private static final int MOST_MOMENTS = 3600;
  private static final int MOST_BYTES = 4 << 20;

  /** Vitals are medians, so those of a little later are centred on a moment. */
  private static final int MOMENTS_LATER = 2;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Moment(long atMs, TxId committed, byte[] vitals) {}

  private final Deque<Moment> moments = new ArrayDeque<>();
  private long bytes;

  synchronized void add(Vitals vitals, TxId committed) {
    moments.addLast(new Moment(vitals.getAtMs(), committed, vitals.toByteArray()));
    bytes += vitals.getSerializedSize();
    while (moments.size() > MOST_MOMENTS || bytes > MOST_BYTES) {
      bytes -= moments.removeFirst().vitals.length;
    }
  }

  Optional<Vitals> at(long millis) {
    return around(moment -> moment.atMs >= millis);
  }

  /** When this node learnt that the ID is final, or now if it has not. */
  Optional<Vitals> at(TxId id) {
    return around(moment -> moment.committed.compareTo(id) >= 0);
  }

  private synchronized Optional<Vitals> around(Predicate<Moment> isPast) {
    if (moments.isEmpty() || isPast.test(moments.getFirst())) {
      return Optional.empty();
    }
    Moment found =
        moments.stream()
            .dropWhile(isPast.negate())
            .skip(MOMENTS_LATER)
            .findFirst()
            .orElse(moments.getLast());
    return Optional.of(parse(found));
  }

  /** Enough of them to cover the hour without a gap, oldest first. */
  synchronized List<Vitals> all() {
    List<Moment> kept = List.copyOf(moments);
    return IntStream.range(0, kept.size())
        .filter(i -> (kept.size() - 1 - i) % LastSeconds.COUNT == 0)
        .mapToObj(i -> parse(kept.get(i)))
        .toList();
  }

  private static Vitals parse(Moment moment) {
    try {
      return Vitals.parseFrom(moment.vitals);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("vitals that this node wrote are malformed", e);
    }
  }
}
