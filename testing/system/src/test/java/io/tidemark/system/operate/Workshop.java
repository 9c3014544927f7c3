package io.tidemark.system.operate;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Decline;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import java.io.File;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** An application for tests, with procedures that contend, only read, or take too much memory. */
public final class Workshop implements Application {
  private static final Table COUNTS = Table.of("counts", Table.Layout.SMALL);

  /** Names a counter. */
  public record Of(String key) {}

  @Override
  public String name() {
    return "workshop";
  }

  @Override
  public List<Table> tables() {
    return List.of(COUNTS);
  }

  @Override
  public List<Procedure<?>> procedures() {
    return List.of(
        new Procedure<>("raise", Of.class, Workshop::raise),
        Procedure.query("count", Of.class, Workshop::count),
        Procedure.query("dishonest", Of.class, Workshop::raise),
        new Procedure<>("huge", Of.class, (_, _) -> new long[Integer.MAX_VALUE - 16].length),
        new Procedure<>(
            "mumble",
            Of.class,
            (_, _) -> {
              throw new Mumbled();
            }),
        new Procedure<>("unlucky", Of.class, Workshop::meetACrash),
        new Procedure<>("hog", Of.class, (_, _) -> hog()));
  }

  /** Its message cannot be made. */
  private static final class Mumbled extends RuntimeException {
    private static final long serialVersionUID = 1L;

    @Override
    public String getMessage() {
      throw new IllegalStateException("no message");
    }
  }

  private static Long raise(Transaction tx, Of of) {
    Bytes before = tx.get(COUNTS, Bytes.utf8(of.key()));
    long after = before == null ? 1 : before.asLong() + 1;
    tx.put(COUNTS, Bytes.utf8(of.key()), Bytes.ofLong(after));
    return after;
  }

  private static Long count(Transaction tx, Of of) {
    Bytes count = tx.get(COUNTS, Bytes.utf8(of.key()));
    if (count == null) {
      throw new Decline("no_such_counter");
    }
    return count.asLong();
  }

  /** Takes a third of the heap, and then ends the process, as running out of memory may. */
  private static Object hog() {
    List<byte[]> kept = new ArrayList<>();
    try {
      while (kept.size() < Runtime.getRuntime().maxMemory() / (3 << 20)) {
        kept.add(new byte[1 << 20]);
        Thread.sleep(10);
      }
      Thread.sleep(1000);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    Runtime.getRuntime().halt(3);
    return kept.size();
  }

  /** Makes much garbage. Its node then crashes, unless the folder that the key names exists. */
  private static Long meetACrash(Transaction tx, Of of) {
    long bytes = 0;
    while (bytes < Runtime.getRuntime().maxMemory() / 6) {
      bytes += Bytes.wrap(new byte[4 << 20]).length();
      var _ = tx.get(COUNTS, Bytes.utf8(of.key()));
      LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
    }
    if (new File(of.key()).mkdir()) {
      Runtime.getRuntime().halt(3);
    }
    return raise(tx, of);
  }
}
