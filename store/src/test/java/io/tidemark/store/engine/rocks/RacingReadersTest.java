package io.tidemark.store.engine.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.View;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Transaction N rewrites key N modulo {@link #KEYS} in every table, and adds a guest that stays for
 * {@link #STAY} transactions. So any version is known.
 */
class RacingReadersTest {
  private static final int KEYS = 7;
  private static final int STAY = 60;

  @Test
  void readersSeeTheirVersionWhileCachesAreWrittenAndBuffersAreReused(@TempDir Path folder)
      throws InterruptedException, ExecutionException {
    AtomicBoolean done = new AtomicBoolean();
    try (Rig rig = new Rig(folder, Rig.SMALLEST);
        ExecutorService threads = Executors.newCachedThreadPool()) {
      write(rig, 3 * KEYS);
      List<Future<?>> readers =
          IntStream.range(0, 3)
              .<Future<?>>mapToObj(
                  seed -> threads.submit(() -> read(rig.engine, new Random(seed), done)))
              .toList();
      try {
        for (int flush = 0; flush < 40; flush++) {
          write(rig, 50);
          rig.engine.flush();
        }
      } finally {
        done.set(true);
      }
      for (Future<?> reader : readers) {
        reader.get();
      }
    }
  }

  private static void write(Rig rig, int transactions) {
    for (int i = 0; i < transactions; i++) {
      long seqno = rig.engine.position().seqno() + 1;
      rig.commit(
          writer -> {
            for (Space space : Rig.SPACES) {
              writer.write(keyOf(space, seqno), valueOf(seqno));
              writer.write(guestOf(space, seqno), valueOf(seqno));
              writer.write(guestOf(space, seqno - STAY), null);
            }
          });
    }
  }

  private static void read(Engine engine, Random random, AtomicBoolean done) {
    do {
      long version = engine.position().seqno() - (random.nextBoolean() ? 0 : random.nextInt(KEYS));
      try (View view = engine.viewAt(new TxId(1, version))) {
        Space space = Rig.SPACES.get(random.nextInt(Rig.SPACES.size()));
        for (long seqno = version; seqno > version - KEYS; seqno--) {
          var expected = new Versioned(1, seqno, valueOf(seqno));
          assertThat(view.get(keyOf(space, seqno))).isEqualTo(expected);
          try (Cursor rows = view.scan(keyOf(space, seqno), space.end())) {
            assertThat(rows.next()).isTrue();
            assertThat(rows.value()).isEqualTo(expected);
          }
        }
        for (long seqno = Math.max(1, version - 2 * STAY); seqno < version + STAY; seqno++) {
          boolean isThere = seqno <= version && version < seqno + STAY;
          assertThat(view.get(guestOf(space, seqno)))
              .isEqualTo(isThere ? new Versioned(1, seqno, valueOf(seqno)) : null);
        }
      }
    } while (!done.get());
  }

  private static byte[] keyOf(Space space, long seqno) {
    return Rig.key(space, "k" + seqno % KEYS);
  }

  private static byte[] guestOf(Space space, long seqno) {
    return Rig.key(space, "guest" + seqno);
  }

  private static byte[] valueOf(long seqno) {
    byte[] value = new byte[seqno % 3 == 0 ? 20 : 900];
    Arrays.fill(value, (byte) seqno);
    return value;
  }
}
