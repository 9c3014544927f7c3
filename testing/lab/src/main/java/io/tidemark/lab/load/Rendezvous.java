package io.tidemark.lab.load;

import io.tidemark.admin.Await;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.Limits;
import io.tidemark.api.Row;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Keeps a run's drivers in step through the store itself, so that they need no other way to reach
 * each other. All make the same exchanges in the same order, under keys named for the run's seed.
 */
public final class Rendezvous {
  /** The first driver may load hundreds of millions of accounts while the others wait. */
  private static final Duration PATIENCE = Duration.ofHours(2);

  /** Time for every driver to hear of a start before it comes. */
  private static final Duration NOTICE = Duration.ofSeconds(2);

  private static final Duration POLL = Duration.ofMillis(100);
  private static final int PART_BYTES = Limits.VALUE_BYTES / 2;

  private final TidemarkClient admin;
  private final Placement placement;
  private final String run;
  private int step;

  public Rendezvous(TidemarkClient admin, Placement placement, long seed) {
    this.admin = admin;
    this.placement = placement;
    run = "run/" + seed + "/";
    if (placement.count() > 1 && get(key(placement.index(), "parts")).isPresent()) {
      throw new IllegalArgumentException(
          "several drivers ran with this --seed here before; take a new one");
    }
  }

  /** Gives the others a value, and waits for theirs. The list is in the order of the drivers. */
  public <T> List<T> exchange(T mine, Class<T> type) {
    if (placement.count() == 1) {
      return List.of(mine);
    }
    publish(Json.write(mine));
    List<T> all =
        IntStream.range(0, placement.count())
            .mapToObj(driver -> Json.read(collect(driver), type))
            .toList();
    step++;
    return all;
  }

  /** Refuses to go on unless every driver has these options. */
  public void requireSame(Object options) {
    if (exchange(Json.write(options), Bytes.class).stream().distinct().count() > 1) {
      throw new IllegalArgumentException("the drivers were given different options");
    }
  }

  /** How long from now all drivers start, by their wall clocks. */
  public Duration agreeOnStart() {
    Duration notice = placement.count() > 1 ? NOTICE : Duration.ofMillis(100);
    long proposal = Instant.now().plus(notice).toEpochMilli();
    long start = exchange(proposal, Long.class).stream().reduce(proposal, Math::max);
    return Duration.between(Instant.now(), Instant.ofEpochMilli(start));
  }

  /** Tells the others not to wait for this driver. */
  public void abandon() {
    if (placement.count() > 1) {
      Write note =
          Write.put(
              Load.NOTES_TABLE, Bytes.utf8(run + "abandoned"), Bytes.ofLong(placement.index()));
      // If the cluster is what failed, the others find that out for themselves.
      admin.writeAsync(note, Duration.ofSeconds(5)).handle((_, _) -> true).join();
    }
  }

  private void publish(Bytes value) {
    int parts = Math.ceilDiv(value.length(), PART_BYTES);
    for (int part = 0; part < parts; part++) {
      Bytes slice =
          value.slice(part * PART_BYTES, Math.min(value.length(), (part + 1) * PART_BYTES));
      admin.write(Write.put(Load.NOTES_TABLE, key(placement.index(), part), slice));
    }
    admin.write(Write.put(Load.NOTES_TABLE, key(placement.index(), "parts"), Bytes.ofLong(parts)));
  }

  private Bytes collect(int driver) {
    long parts =
        Await.value("driver " + driver, PATIENCE, () -> poll(key(driver, "parts"))).asLong();
    Bytes value = Bytes.EMPTY;
    for (int part = 0; part < parts; part++) {
      value = value.concat(get(key(driver, part)).orElseThrow());
    }
    return value;
  }

  private Optional<Bytes> poll(Bytes key) {
    Optional<Bytes> value = get(key);
    if (value.isEmpty()) {
      Optional<Bytes> quitter = get(Bytes.utf8(run + "abandoned"));
      if (quitter.isPresent()) {
        throw new IllegalStateException("driver " + quitter.get().asLong() + " gave up");
      }
      Await.sleep(POLL);
    }
    return value;
  }

  private Optional<Bytes> get(Bytes key) {
    return admin.get(Load.NOTES_TABLE, key, View.LINEARIZABLE).value().map(Row::value);
  }

  private Bytes key(int driver, Object part) {
    return Bytes.utf8(run + step + "/" + driver + "/" + part);
  }
}
