package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Cuts the positions into cycles. A payment belongs to the first cycle whose closing ID follows its
 * own, so payments know nothing of cycles: a close notes where the positions stand.
 */
public final class Cycles {
  private static final Bytes LAST = Bytes.utf8("last");
  private static final int MOST_READ_BYTES = 4 << 20;

  /** No cycle's name has it. */
  private static final String BEFORE_ID = "\n";

  private Cycles() {}

  /**
   * Names a closed cycle.
   *
   * @param bank leaves the other banks out
   */
  public record Query(String cycle, @Nullable String bank) {
    public Query {
      Require.cycle(cycle);
      if (bank != null) {
        Require.name("bank", bank);
      }
    }
  }

  /**
   * A closed cycle.
   *
   * @param previousTxid the close before this one, if there was one
   * @param positions what each bank gained by the cycle's payments, by bank and then by currency. A
   *     member sees only the banks that it may read
   */
  public record Closed(
      String cycle,
      TxId txid,
      @Nullable TxId previousTxid,
      long closedAtMs,
      Map<String, Map<String, Long>> positions) {}

  /**
   * Asks for the closed cycles, newest first.
   *
   * @param cursor the {@code next} of the page before
   */
  public record PageQuery(@Nullable Bytes cursor) {}

  /** A closed cycle, as in {@link Closed} but without its positions. */
  public record Listed(String cycle, TxId txid, @Nullable TxId previousTxid, long closedAtMs) {}

  /**
   * Some closed cycles, newest first.
   *
   * @param next null on the last page
   */
  public record Page(List<Listed> cycles, @Nullable Bytes next, boolean more) {}

  static Page page(Transaction tx, PageQuery query) {
    Row row = query.cursor() == null ? newest(tx) : resume(tx, query.cursor());
    List<Listed> cycles = new ArrayList<>();
    // A cycle's row grows with the number of banks and currencies.
    for (long bytes = 0;
        row != null && cycles.size() < Queries.PAGE_ROWS && bytes < MOST_READ_BYTES; ) {
      bytes += row.value().length();
      Cycle cycle = Cycle.decode(row.value());
      Row previous = cycle.previous() == null ? null : find(tx, cycle.previous());
      TxId previousId = previous == null ? null : previous.version();
      cycles.add(new Listed(row.key().asUtf8(), row.version(), previousId, cycle.closedAtMs()));
      row = previous;
    }
    return new Page(cycles, row == null ? null : cursorAt(row), row != null);
  }

  private static @Nullable Row newest(Transaction tx) {
    String name = lastClosed(tx);
    return name == null ? null : find(tx, name);
  }

  /** Has the close's ID too, since a name is free again once its close is undone or lost. */
  private static Bytes cursorAt(Row close) {
    return Bytes.utf8(close.key().asUtf8() + BEFORE_ID + close.version());
  }

  private static Row resume(Transaction tx, Bytes cursor) {
    String[] parts = cursor.asUtf8().split(BEFORE_ID, 2);
    if (parts.length == 2) {
      tx.requireInHistory(TxId.parse(parts[1]));
    }
    return find(tx, parts[0]);
  }

  static @Nullable String lastClosed(Transaction tx) {
    Bytes last = tx.get(Tables.LAST_CYCLE, LAST);
    return last == null ? null : new Decoder(last).rest();
  }

  static void close(Transaction tx, Close close) {
    Access.requireRunsNetwork(tx, "close a cycle");
    Bytes key = Bytes.utf8(close.cycle());
    if (tx.get(Tables.CYCLES, key) != null) {
      throw Declines.CYCLE_CLOSED;
    }
    if (Closing.in(tx) != null) {
      throw TidemarkException.unavailable(
          "the last cycle's gains are still being stored, by calls of " + Ledger.FINISH_CLOSE);
    }
    String previous = lastClosed(tx);
    CycleGains.store(tx, close.cycle(), previous);
    tx.put(Tables.LAST_CYCLE, LAST, new Encoder().finish(close.cycle()));
    Rules.reopenAtClose(tx);
  }

  /** Takes the next step of a cycle's {@link Closing}. */
  static void finishClose(Transaction tx, Close close) {
    if (!tx.isSweep()) {
      Access.requireRunsNetwork(tx, "store a cycle's gains");
    }
    Closing closing = Closing.in(tx);
    if (closing == null || !closing.cycle().equals(close.cycle())) {
      throw Declines.NO_SUCH_CYCLE;
    }
    CycleGains.storeMore(tx, closing);
  }

  /**
   * Refuses a payment that follows a close in its own transaction. It would be in that cycle's
   * statement, which ends at the transaction's ID, but in the next cycle's gains.
   */
  static void requireNotJustClosed(Transaction tx) {
    if (tx.hasWritten(Tables.LAST_CYCLE, LAST)) {
      throw TidemarkException.badRequest(
          "a payment cannot follow ledger.close in one transaction; pay before the close, or in another transaction");
    }
  }

  static Closed closed(Transaction tx, Query query) {
    if (query.bank() != null && !readsPositions(tx, query.bank())) {
      throw Access.forbidden(tx, "read the positions of " + query.bank());
    }
    Row found = find(tx, query.cycle());
    Cycle cycle = Cycle.decode(found.value());
    Map<String, Map<String, Long>> positions = new TreeMap<>();
    CycleGains.of(tx, query.cycle(), cycle, query.bank())
        .forEach(
            (position, gain) ->
                positions
                    .computeIfAbsent(Keys.bankOf(position), absent -> new TreeMap<>())
                    .put(Keys.localPart(position), gain));
    positions
        .keySet()
        .removeIf(
            bank -> query.bank() == null ? !readsPositions(tx, bank) : !bank.equals(query.bank()));
    return new Closed(
        query.cycle(), found.version(), previousClose(tx, found), cycle.closedAtMs(), positions);
  }

  static @Nullable TxId previousClose(Transaction tx, Row close) {
    String previous = Cycle.decode(close.value()).previous();
    return previous == null ? null : find(tx, previous).version();
  }

  static Row find(Transaction tx, String cycle) {
    Bytes key = Bytes.utf8(cycle);
    // A scan, because only a row tells which transaction wrote it.
    List<Row> found = tx.scan(Tables.CYCLES, new KeyRange(key, key.successor()), 1);
    if (found.isEmpty() || CyclePage.isKey(key)) {
      throw Declines.NO_SUCH_CYCLE;
    }
    return found.get(0);
  }

  private static boolean readsPositions(Transaction tx, String bank) {
    return tx.caller().readsEverything()
        || Access.BANK_OR_OPERATOR.allows(tx.caller(), Keys.bank(bank), tx);
  }
}
