package io.tidemark.lab.bench;

import io.tidemark.admin.RoundTrips;
import io.tidemark.api.Bytes;
import io.tidemark.api.Row;
import io.tidemark.client.Outcome;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.lab.load.Load;
import io.tidemark.lab.load.report.Figures;
import io.tidemark.lab.load.traffic.Traffic;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "far",
    description = "Steady traffic over long links, and then a bulk load of 1.3 KB values.")
final class Far extends Steady {
  static final double LOSS_PERCENT = 0.02;

  private static final String TABLE = "bench.bulk";
  private static final int VALUE_BYTES = 1300;
  private static final int IN_FLIGHT = 50_000;
  private static final int READ_BACK = 100;

  @Option(names = "--bulk-mb", description = "Size of the bulk load (${DEFAULT-VALUE}).")
  private int bulkMegabytes = 1000;

  Far() {
    venue.distances = RoundTrips.FAR.millis();
    venue.lossPercent = LOSS_PERCENT;
  }

  @Override
  void validate() {
    Traffic.within("--bulk-mb", bulkMegabytes, 1, 100_000);
  }

  @Override
  void play(Session session) {
    super.play(session);
    if (session.isFirst()) {
      session.say("Loading " + bulkMegabytes + " MB");
      int values = (int) (bulkMegabytes * 1_000_000L / VALUE_BYTES);
      long start = System.nanoTime();
      put(session.load(), values);
      session
          .summary()
          .put("bulk_mb_per_s", Figures.rounded(bulkMegabytes * 1e9 / (System.nanoTime() - start)));
      readBack(session.load(), values);
    }
  }

  private static void put(Load load, int values) {
    var sent = new ArrayDeque<CompletableFuture<Outcome>>();
    for (int i = 0; i < values; i++) {
      if (sent.size() == IN_FLIGHT) {
        sent.remove().join();
      }
      sent.add(load.admin().writeAsync(Write.put(TABLE, Bytes.ofLong(i), value(load, i))));
    }
    sent.forEach(CompletableFuture::join);
  }

  private static void readBack(Load load, int values) {
    for (int i : new SplittableRandom(load.shared().seed()).ints(READ_BACK, 0, values).toArray()) {
      if (load.admin()
          .get(TABLE, Bytes.ofLong(i), View.CURRENT)
          .value()
          .map(Row::value)
          .filter(value(load, i)::equals)
          .isEmpty()) {
        load.violations().add("value " + i + " of the bulk load is not what was put");
      }
    }
  }

  private static Bytes value(Load load, int number) {
    return Bytes.utf8(load.shared().texts().ofLength(VALUE_BYTES, new SplittableRandom(number)));
  }
}
