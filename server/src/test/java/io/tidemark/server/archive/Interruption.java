package io.tidemark.server.archive;

import java.io.IOException;
import java.util.List;
import java.util.Random;

/** Fails one command at a chosen call of any of its stores. */
final class Interruption {
  /** Whether only the calls that store or delete are counted. */
  private final boolean countsOnlyWrites;

  /** Whether all later calls fail too, as if the command had been killed. */
  private final boolean lasts;

  /** Whether the write that fails has had its effect. */
  private final boolean losesOnlyTheReply;

  private final int chosen;
  private int calls;
  private int allCalls;
  private int writes;

  private Interruption(
      int chosen, boolean countsOnlyWrites, boolean lasts, boolean losesOnlyTheReply) {
    this.chosen = chosen;
    this.countsOnlyWrites = countsOnlyWrites;
    this.lasts = lasts;
    this.losesOnlyTheReply = losesOnlyTheReply;
  }

  static Interruption none() {
    return new Interruption(Integer.MAX_VALUE, true, false, false);
  }

  /** Fails that one call, and no other. */
  static Interruption at(int call) {
    return new Interruption(call, false, false, false);
  }

  /** For another run of the command that this one has counted, at any of its calls. */
  Interruption next(boolean mayFailARead, Random random) {
    boolean ofAWrite = !mayFailARead || (writes > 0 && random.nextBoolean());
    int call = 1 + random.nextInt(Math.max(1, ofAWrite ? writes : allCalls));
    return new Interruption(call, ofAWrite, random.nextBoolean(), random.nextBoolean());
  }

  boolean hasStruck() {
    return calls >= chosen;
  }

  ObjectStore of(ObjectStore store) {
    return new ObjectStore() {
      @Override
      public void put(String name, byte[] content) throws IOException {
        write(() -> store.put(name, content));
      }

      @Override
      public void delete(String name) throws IOException {
        write(() -> store.delete(name));
      }

      @Override
      public byte[] get(String name) throws IOException {
        countRead();
        return store.get(name);
      }

      @Override
      public List<String> list(String folder, String after, int limit) throws IOException {
        countRead();
        return store.list(folder, after, limit);
      }
    };
  }

  private interface Write {
    void run() throws IOException;
  }

  private void write(Write write) throws IOException {
    writes++;
    boolean fails = fails(true);
    if (!fails || (losesOnlyTheReply && calls == chosen)) {
      write.run();
    }
    if (fails) {
      throw new IOException("the store is down");
    }
  }

  private void countRead() throws IOException {
    if (fails(!countsOnlyWrites)) {
      throw new IOException("the store is down");
    }
  }

  private boolean fails(boolean isCounted) {
    allCalls++;
    calls += isCounted ? 1 : 0;
    return lasts ? hasStruck() : isCounted && calls == chosen;
  }

  @Override
  public String toString() {
    return chosen == Integer.MAX_VALUE
        ? "undisturbed"
        : "failing %s %s %d"
            .formatted(lasts ? "from" : "at", countsOnlyWrites ? "write" : "call", chosen);
  }
}
