package io.tidemark.sim;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.Row;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Decline;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.Result;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The simulated application, beside the model that it is checked against. A move reads and writes
 * two of a few accounts, so transactions race; it may decline, and it changes an index and a
 * counter.
 */
final class Bank implements Application {
  static final int ACCOUNTS = 4;

  private static final long OPENING_BALANCE = 100;
  private static final Decline TOO_LITTLE = new Decline("insufficient-funds");
  static final Principal CALLER = new Principal("bank", Role.MEMBER);
  private static final Bytes ODD = Bytes.utf8("odd");
  private static final Bytes MOVES = Bytes.utf8("moves");
  private static final Index ODD_BALANCES =
      Index.of("odd", (_, balance) -> balance.asLong() % 2 == 1 ? ODD : null);
  private static final Table BALANCES =
      Table.of("sim.balances", Table.Layout.SMALL).withIndex(ODD_BALANCES);
  private static final Table COUNTERS = Table.of("sim.counters", Table.Layout.SMALL);

  /** One request. Its number is its request ID. */
  public record Move(int number, int from, int to, long amount) {
    Request request() {
      var call = new Operation.Call("sim.move", Json.write(this));
      return new Request(CALLER, Bytes.utf8("move-" + number), 0, call);
    }
  }

  /** All that a reader can see at one version. */
  record State(List<Long> balances, List<Integer> oddAccounts, long moves) {
    static final State OPENING = of(Collections.nCopies(ACCOUNTS, OPENING_BALANCE), 0);

    private static State of(List<Long> balances, long moves) {
      var odd = new ArrayList<Integer>();
      for (int account = 0; account < ACCOUNTS; account++) {
        if (balances.get(account) % 2 == 1) {
          odd.add(account);
        }
      }
      return new State(balances, odd, moves);
    }

    Result resultOf(Move move) {
      long left = balances.get(move.from()) - move.amount();
      return left < 0
          ? new Result.Declined(TOO_LITTLE.reason())
          : new Result.Returned(Bytes.utf8(Long.toString(left)));
    }

    State after(Move move) {
      if (balances.get(move.from()) < move.amount()) {
        return this;
      }
      var next = new ArrayList<>(balances);
      next.set(move.from(), next.get(move.from()) - move.amount());
      next.set(move.to(), next.get(move.to()) + move.amount());
      return of(next, moves + 1);
    }
  }

  @Override
  public String name() {
    return "sim";
  }

  @Override
  public List<Table> tables() {
    return List.of(BALANCES, COUNTERS);
  }

  @Override
  public List<Procedure<?>> procedures() {
    return List.of(new Procedure<>("sim.move", Move.class, Bank::move));
  }

  /** Reads the state by a scan, an index and a single key. */
  static State read(Reader reader) {
    var balances = new ArrayList<>(State.OPENING.balances());
    for (Row row : reader.scan(BALANCES, KeyRange.ALL, 2 * ACCOUNTS)) {
      balances.set((int) row.key().asLong(), row.value().asLong());
    }
    var odd = new ArrayList<Integer>();
    for (Row row : reader.lookup(BALANCES, ODD_BALANCES, ODD, 2 * ACCOUNTS)) {
      odd.add((int) row.key().asLong());
    }
    Bytes moves = reader.get(COUNTERS, MOVES);
    return new State(balances, odd, moves == null ? 0 : moves.asLong());
  }

  private static Long move(Transaction tx, Move move) {
    long left = balance(tx, move.from()) - move.amount();
    if (left < 0) {
      throw TOO_LITTLE;
    }
    tx.put(BALANCES, Bytes.ofLong(move.from()), Bytes.ofLong(left));
    tx.put(BALANCES, Bytes.ofLong(move.to()), Bytes.ofLong(balance(tx, move.to()) + move.amount()));
    tx.add(COUNTERS, MOVES, 1, Bound.NONE);
    return left;
  }

  private static long balance(Reader reader, int account) {
    Bytes value = reader.get(BALANCES, Bytes.ofLong(account));
    return value == null ? OPENING_BALANCE : value.asLong();
  }
}
