package io.tidemark.lab.bench.wide;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.TxId;
import io.tidemark.lab.bench.wide.Door.Sight;
import io.tidemark.lab.load.check.Violations;
import io.tidemark.lab.load.measure.Waits;
import io.tidemark.lab.load.report.Figures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Times every operation through one door on one size of value, in a closed loop. A row's value
 * follows from its number, so everything that is read is checked.
 */
public final class Sweep {
  private static final int BYTES_LOADED = 16 << 20;
  private static final int MOST_ROWS = 50_000;
  private static final int BATCH_BYTES = 256 << 10;
  private static final int MULTI_GET_KEYS = 50;
  private static final int SHORT_SCAN_ROWS = 20;
  private static final int LOADERS = 8;

  /** How long each operation runs, and with how many callers at once. */
  public record Pace(Duration each, int callers) {}

  private final Door door;
  private final int valueBytes;
  private final Pace pace;
  private final LongSupplier cpuMicros;
  private final Violations violations;
  private final Consumer<ObjectNode> results;
  private final String prefix = UUID.randomUUID().toString().substring(0, 8) + "-";
  private final List<Bytes> values;

  public Sweep(
      Door door,
      int valueBytes,
      Pace pace,
      LongSupplier cpuMicros,
      Violations violations,
      Consumer<ObjectNode> results) {
    this.door = door;
    this.valueBytes = valueBytes;
    this.pace = pace;
    this.cpuMicros = cpuMicros;
    this.violations = violations;
    this.results = results;
    values =
        IntStream.range(0, Math.min(MOST_ROWS, BYTES_LOADED / valueBytes))
            .mapToObj(row -> value(row, valueBytes))
            .toList();
  }

  public void run() {
    TxId empty = door.settle();
    TxId loaded = load();
    if (door instanceof Door.WithFeed feed) {
      time("feed", values.size(), _ -> follow(feed, empty, loaded));
    }
    write();
    for (Sight sight : Sight.values()) {
      time("get_" + sight.name().toLowerCase(Locale.ROOT), 1, _ -> get(1, sight, loaded));
    }
    time("multi_get", MULTI_GET_KEYS, _ -> get(MULTI_GET_KEYS, Sight.CURRENT, loaded));
    time("short_scan", SHORT_SCAN_ROWS, _ -> scan(SHORT_SCAN_ROWS));
    int longScanRows = values.size() / 10;
    time("long_scan", longScanRows, _ -> scan(longScanRows));
  }

  private TxId load() {
    int batchRows = Math.clamp(BATCH_BYTES / valueBytes, 1, 1000);
    var next = new AtomicInteger();
    Start start = start();
    together(
        LOADERS,
        _ -> {
          for (int from; (from = next.getAndAdd(batchRows)) < values.size(); ) {
            Map<Bytes, Bytes> rows = new HashMap<>();
            IntStream.range(from, Math.min(values.size(), from + batchRows))
                .forEach(row -> rows.put(key(row), values.get(row)));
            door.put(rows);
          }
          return Waits.coarse();
        });
    TxId loaded = door.settle();
    results.accept(result("load", values.size(), start));
    return loaded;
  }

  private void follow(Door.WithFeed feed, TxId after, TxId through) {
    long changes = feed.follow(after, through);
    expect(
        changes == values.size(), "a feed of %d changes gave %d".formatted(values.size(), changes));
  }

  /** Each caller has a row of its own, past the loaded ones, and counts in its first bytes. */
  private void write() {
    IntFunction<Bytes> own = caller -> key(values.size() + caller);
    Bytes filler = values.getFirst().slice(Long.BYTES, valueBytes);
    time("put", 1, caller -> door.put(Map.of(own.apply(caller), Bytes.ofLong(0).concat(filler))));
    long[] counts = new long[pace.callers()];
    time(
        "client_transaction",
        1,
        caller -> {
          door.update(
              own.apply(caller),
              old -> {
                expect(old.slice(0, Long.BYTES).asLong() == counts[caller], "an update was lost");
                return Bytes.ofLong(counts[caller] + 1).concat(filler);
              });
          counts[caller]++;
        });
    door.settle();
  }

  private void get(int count, Sight sight, TxId version) {
    List<Integer> rows = ThreadLocalRandom.current().ints(count, 0, values.size()).boxed().toList();
    List<Bytes> found = door.get(rows.stream().map(this::key).toList(), sight, version);
    expect(found.equals(rows.stream().map(values::get).toList()), "a read gave a wrong value");
  }

  private void scan(int count) {
    int from = ThreadLocalRandom.current().nextInt(values.size() - count);
    List<Bytes> found = door.scan(new KeyRange(key(from), key(from + count)));
    expect(found.equals(values.subList(from, from + count)), "a scan gave wrong rows");
  }

  /** First every caller for the rate, which also warms the code; then one alone for the wait. */
  private void time(String operation, int rowsEach, IntConsumer call) {
    Start start = start();
    Waits crowded = together(pace.callers(), caller -> repeat(call, caller, pace.each()));
    ObjectNode result = result(operation, crowded.count() * rowsEach, start);
    Waits alone = repeat(call, 0, pace.each().dividedBy(4));
    results.accept(
        result
            .put("rows_per_call", rowsEach)
            .put("alone_p50_ms", alone.millisAt(50))
            .put("p50_ms", crowded.millisAt(50))
            .put("p99_ms", crowded.millisAt(99)));
  }

  private static Waits repeat(IntConsumer call, int caller, Duration length) {
    Waits waits = Waits.coarse();
    long start = System.nanoTime();
    long last = start;
    do {
      call.accept(caller);
      long now = System.nanoTime();
      waits.record(now - last);
      last = now;
    } while (last - start < length.toNanos());
    return waits;
  }

  private static Waits together(int callers, IntFunction<Waits> work) {
    List<CompletableFuture<Waits>> running = new ArrayList<>();
    for (int i = 0; i < callers; i++) {
      int caller = i;
      running.add(
          CompletableFuture.supplyAsync(
              () -> work.apply(caller), Thread.ofPlatform().daemon()::start));
    }
    Waits all = Waits.coarse();
    running.forEach(each -> all.add(each.join()));
    return all;
  }

  private record Start(long cpuMicros, long nanos) {}

  private Start start() {
    return new Start(cpuMicros.getAsLong(), System.nanoTime());
  }

  private ObjectNode result(String operation, long rows, Start start) {
    return Json.MAPPER
        .createObjectNode()
        .put("interface", door.name())
        .put("value_bytes", valueBytes)
        .put("operation", operation)
        .put("rows_per_s", Math.round(rows * 1e9 / (System.nanoTime() - start.nanos())))
        .put(
            "cpu_us_per_row",
            Figures.rounded((double) (cpuMicros.getAsLong() - start.cpuMicros()) / rows));
  }

  private void expect(boolean right, String otherwise) {
    if (!right) {
      violations.add("through " + door.name() + ", " + otherwise);
    }
  }

  /** Numbers from a million up have one length, so keys sort as rows do. */
  private Bytes key(int row) {
    return Bytes.utf8(prefix + (1_000_000 + row));
  }

  static Bytes value(int row, int valueBytes) {
    byte[] value = new byte[valueBytes];
    new SplittableRandom(row).nextBytes(value);
    return Bytes.wrap(value);
  }
}
