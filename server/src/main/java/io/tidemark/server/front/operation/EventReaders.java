package io.tidemark.server.front.operation;

import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.replica.tail.FeedPosition;
import io.tidemark.server.front.request.Source;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.EventPage;
import io.tidemark.wire.v1.Traffic;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far each caller has taken its events from this node, so that an operator can see who lags. A
 * page costs one write of a field here, and all else is worked out when somebody asks. Thread-safe.
 */
public final class EventReaders {
  public static final Duration SAMPLE_PERIOD = Duration.ofSeconds(1);

  /** So a lag is known up to an hour, and a longer one shows as at least that. */
  private static final int MOST_SAMPLES = 3600;

  private record Subscriber(String name, String application) {}

  private final LongSupplier nanoClock;
  private final Set<Watched> open = ConcurrentHashMap.newKeySet();

  /** Bounded by the identities and the applications, as only a stream that had a page gets in. */
  private final Map<Subscriber, String> lastCursorOfEnded = new ConcurrentHashMap<>();

  /** A sequence number to when this node was first seen to have it committed. */
  private final NavigableMap<Long, Long> commitNanos = new ConcurrentSkipListMap<>();

  EventReaders(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Call it every {@link #SAMPLE_PERIOD}. */
  void noteCommitted(long seqno) {
    commitNanos.putIfAbsent(seqno, nanoClock.getAsLong());
    if (commitNanos.size() > MOST_SAMPLES) {
      commitNanos.pollFirstEntry();
    }
  }

  Source<EventPage> watch(Principal caller, String application, Source<EventPage> pages) {
    var watched = new Watched(new Subscriber(caller.name(), application), pages);
    open.add(watched);
    return watched;
  }

  /** Each open stream, and each caller's last that has ended. A member is shown only its own. */
  List<Traffic.EventReader> shownTo(Principal caller) {
    return Stream.concat(
            open.stream().map(each -> describe(each.subscriber, each.cursor, true)),
            lastCursorOfEnded.entrySet().stream()
                .map(each -> describe(each.getKey(), each.getValue(), false)))
        .filter(Objects::nonNull)
        .filter(each -> caller.role() != Role.MEMBER || each.getName().equals(caller.name()))
        .toList();
  }

  private Traffic.@Nullable EventReader describe(
      Subscriber subscriber, @Nullable String cursor, boolean isOpen) {
    if (cursor == null) {
      return null;
    }
    FeedPosition position = FeedPosition.parse(cursor);
    Map.Entry<Long, Long> firstUnsent = commitNanos.higherEntry(position.passedSeqno());
    long behindNanos = firstUnsent == null ? 0 : nanoClock.getAsLong() - firstUnsent.getValue();
    return Traffic.EventReader.newBuilder()
        .setName(subscriber.name())
        .setApplication(subscriber.application())
        .setOpen(isOpen)
        .setThrough(Wire.version(position.id()))
        .setBehindMs(Duration.ofNanos(behindNanos).toMillis())
        .setBehindAtLeast(commitNanos.floorKey(position.passedSeqno()) == null)
        .build();
  }

  private final class Watched implements Source<EventPage> {
    final Subscriber subscriber;
    final Source<EventPage> pages;
    volatile @Nullable String cursor;

    Watched(Subscriber subscriber, Source<EventPage> pages) {
      this.subscriber = subscriber;
      this.pages = pages;
    }

    @Override
    public CompletableFuture<Optional<EventPage>> next() {
      return pages
          .next()
          .thenApply(
              page -> {
                page.ifPresent(sent -> cursor = sent.getCursor());
                return page;
              });
    }

    @Override
    public void close() {
      pages.close();
      String last = cursor;
      if (open.remove(this) && last != null) {
        lastCursorOfEnded.put(subscriber, last);
      }
    }
  }
}
