package com.example.bank;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import java.util.List;

/** Calls that contend in every way that there is: by a key, by a range and by an index. */
public final class Contest implements Application {
  private static final int GROUPS = 4096;
  private static final int NEIGHBOURS = 8;

  /** A row moves to another group whenever it is raised. */
  private static final Index BY_GROUP =
      Index.of("by_group", (key, count) -> Bytes.ofLong((key.asLong() + count.asLong()) % GROUPS));

  private static final Table COUNTS =
      Table.of("contest.counts", Table.Layout.SMALL).withIndex(BY_GROUP);

  /**
   * Raises a row by one, after it has also scanned from there, or looked up a group, if told to.
   */
  public record Raise(long key, boolean scans, boolean looksUp) {}

  @Override
  public String name() {
    return "contest";
  }

  @Override
  public List<Table> tables() {
    return List.of(COUNTS);
  }

  @Override
  public List<Procedure<?>> procedures() {
    return List.of(new Procedure<>("contest.raise", Raise.class, Contest::raise));
  }

  private static Integer raise(Transaction tx, Raise raise) {
    Bytes key = Bytes.ofLong(raise.key());
    int rows = 0;
    if (raise.scans()) {
      rows +=
          tx.scan(COUNTS, new KeyRange(key, Bytes.ofLong(raise.key() + NEIGHBOURS)), NEIGHBOURS)
              .size();
    }
    if (raise.looksUp()) {
      rows += tx.lookup(COUNTS, BY_GROUP, Bytes.ofLong(raise.key() % GROUPS), NEIGHBOURS).size();
    }
    Bytes count = tx.get(COUNTS, key);
    tx.put(COUNTS, key, Bytes.ofLong(count == null ? 1 : count.asLong() + 1));
    return rows;
  }
}
