package io.tidemark.lab.history;

import io.tidemark.lab.history.Event.Span;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Collects events from any number of threads. It is kept in memory, about 1 MB a second. */
public final class History {
  private final long originNanos = System.nanoTime();
  private final Instant origin = Instant.now();
  private final Queue<Event> events = new ConcurrentLinkedQueue<>();

  /** The time since the record began. */
  public long now() {
    return System.nanoTime() - originNanos;
  }

  /** A span that began at {@code startNanos} and ends now. */
  public Span since(String node, long startNanos) {
    return new Span(node, startNanos, now());
  }

  /** A span of no length, now. */
  public Span instant(String node) {
    return since(node, now());
  }

  public void add(Event event) {
    events.add(event);
  }

  /** Everything so far, in the order in which it ended. */
  public List<Event> events() {
    return events.stream().sorted(Comparator.comparingLong(e -> e.span().endNanos())).toList();
  }

  /** Writes the record as text, an event a line, for whoever must explain a violation. */
  public void write(Path file) throws IOException {
    try (var out = Files.newBufferedWriter(file)) {
      out.write("Times are seconds since " + origin + "\n");
      for (Event event : events()) {
        out.write(event + "\n");
      }
    }
  }
}
