package io.tidemark.sim;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Decline;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.log.LogEntry;
import io.tidemark.replica.answer.WriteRequests;
import io.tidemark.store.data.Envelope;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.batch.BatchReader;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.Result;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.WriteRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The simulated application, beside the model that it is checked against. A move reads and writes
 * two of a few accounts, so transactions race; it may decline, and it changes an index and a
 * counter. Other moves pay with bounded adds ({@link Funds}), or are client transactions ({@link
 * Seats}).
 */
final class Bank implements Application {
  static final int ACCOUNTS = 4;

  static final int BULK_BYTES = 256 << 10;
  private static final String BLOCK = "sim.block";
  private static final long OPENING_BALANCE = 100;
  private static final Decline TOO_LITTLE = new Decline("insufficient-funds");
  static final List<Principal> CALLERS =
      List.of(new Principal("north", Role.MEMBER), new Principal("south", Role.MEMBER));
  private static final String NAME_PREFIX = "move-";
  private static final Bytes ODD = Bytes.utf8("odd");
  private static final Bytes MOVES = Bytes.utf8("moves");
  private static final Index ODD_BALANCES =
      Index.of("odd", (_, balance) -> balance.asLong() % 2 == 1 ? ODD : null);
  private static final Table BALANCES =
      Table.of("sim.balances", Table.Layout.SMALL).withIndex(ODD_BALANCES);
  private static final Table COUNTERS = Table.of("sim.counters", Table.Layout.SMALL);
  private static final Table MARKS = Table.of("sim.marks", Table.Layout.SMALL);

  /** What a move does besides moving money. */
  public enum Kind {
    PLAIN,
    /** Pays from {@link Funds} instead. It needs a request ID, since a decline leaves no mark. */
    PAYS,
    /** Reads a range, so that only the leader's run of it counts. */
    SCANS,
    /** Writes {@link #BULK_BYTES}, though its request is tiny. */
    BULKY,
    /** Calls a procedure whose executor never comes back. */
    BLOCKS
  }

  /**
   * One request. A move of nothing reads nothing, and so cannot lose a race.
   *
   * @param anonymous it has no request ID, so it leaves a mark by which the log shows it. Such
   *     moves come from a second identity
   * @param booking the client transaction that is sent in place of a call, if any
   */
  public record Move(
      int number,
      int from,
      int to,
      long amount,
      boolean anonymous,
      Kind kind,
      Seats.@Nullable Booking booking) {
    Move(int number, int from, int to, long amount, boolean anonymous, Kind kind) {
      this(number, from, to, amount, anonymous, kind, null);
    }

    static Move of(int number, Seats.Booking booking) {
      return new Move(number, 0, 0, 0, false, Kind.PLAIN, booking);
    }

    List<Long> applyTo(List<Long> balances) {
      var next = new ArrayList<>(balances);
      next.set(from, next.get(from) - amount);
      next.set(to, next.get(to) + amount);
      return next;
    }

    Move as(boolean noId, long newAmount, Kind newKind) {
      return new Move(number, from, to, newAmount, noId, newKind);
    }

    Arguments arguments() {
      return new Arguments(number, from, to, amount, anonymous, kind);
    }

    Request request() {
      if (booking != null) {
        var write = WriteRequest.newBuilder().setRequestId(Wire.bytes(name()));
        return WriteRequests.parse(caller(), write.setCommit(booking.commit()).build());
      }
      var call =
          new Operation.Call(kind == Kind.BLOCKS ? BLOCK : "sim.move", Json.write(arguments()));
      return new Request(caller(), anonymous ? null : name(), 0, call);
    }

    private Principal caller() {
      return CALLERS.get(anonymous ? 1 : 0);
    }

    private Bytes name() {
      return Bytes.utf8(NAME_PREFIX + number);
    }
  }

  /** A move that is a call, as it travels in JSON. */
  public record Arguments(int number, int from, int to, long amount, boolean anonymous, Kind kind) {
    Move move() {
      return new Move(number, from, to, amount, anonymous, kind);
    }
  }

  /** All that a reader can see at one version. */
  record State(
      List<Long> balances, List<Integer> oddAccounts, long moves, Funds funds, Seats seats) {
    static final State OPENING =
        of(Collections.nCopies(ACCOUNTS, OPENING_BALANCE), 0, Funds.OPENING, Seats.OPENING);

    private static State of(List<Long> balances, long moves, Funds funds, Seats seats) {
      var odd = new ArrayList<Integer>();
      for (int account = 0; account < ACCOUNTS; account++) {
        if (balances.get(account) % 2 == 1) {
          odd.add(account);
        }
      }
      return new State(balances, odd, moves, funds, seats);
    }

    /** Whether the move is a client transaction that must not run on this state. */
    boolean conflictsWith(Move move) {
      return move.booking() != null && seats.conflictsWith(move.booking());
    }

    Result resultOf(Move move) {
      Decline decline = declineOf(move);
      if (decline != null && !move.anonymous()) {
        return new Result.Declined(decline.reason());
      }
      if (move.booking() != null) {
        return Result.NONE;
      }
      boolean reads = move.amount() != 0 && move.kind() != Kind.PAYS;
      long left = reads ? balances.get(move.from()) - move.amount() : 0;
      return new Result.Returned(Bytes.utf8(Long.toString(left)));
    }

    State after(Move move, TxId id) {
      if (declineOf(move) != null) {
        return this;
      }
      if (move.booking() != null) {
        return of(balances, moves, funds, seats.after(move.booking(), id));
      }
      return move.kind() == Kind.PAYS
          ? of(balances, moves + 1, funds.after(move), seats)
          : of(move.applyTo(balances), moves + 1, funds, seats);
    }

    private @Nullable Decline declineOf(Move move) {
      if (move.booking() != null) {
        return seats.declineOf(move.booking());
      }
      if (move.kind() == Kind.PAYS) {
        return funds.declineOf(move);
      }
      return balances.get(move.from()) < move.amount() ? TOO_LITTLE : null;
    }
  }

  @Override
  public String name() {
    return "sim";
  }

  @Override
  public List<Table> tables() {
    return List.of(BALANCES, COUNTERS, MARKS, Funds.TABLE);
  }

  @Override
  public List<Procedure<?>> procedures() {
    return List.of(
        new Procedure<>("sim.move", Arguments.class, (tx, call) -> move(tx, call.move())));
  }

  static boolean blocks(Request request) {
    return request.operation() instanceof Operation.Call call && call.procedure().equals(BLOCK);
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
    return new State(
        balances, odd, moves == null ? 0 : moves.asLong(), Funds.read(reader), Seats.read(reader));
  }

  /** The number of the move that each transaction of a log entry made, by sequence number. */
  static Map<Long, Integer> movesIn(LogEntry entry) {
    var moves = new TreeMap<Long, Integer>();
    var batch = new TxBatch(entry.term(), entry.firstSeqno(), entry.count(), entry.payload());
    for (var reader = new BatchReader().open(batch); reader.nextTransaction(); ) {
      var names = new ArrayList<Bytes>();
      Optional.ofNullable(reader.envelope()).map(Envelope::requestId).ifPresent(names::add);
      while (reader.nextWrite()) {
        names.add(Space.userKey(reader.copyKey()));
      }
      names.stream()
          .map(Bytes::asUtf8)
          .filter(name -> name.startsWith(NAME_PREFIX))
          .forEach(
              name ->
                  moves.put(
                      reader.seqno(), Integer.parseInt(name.substring(NAME_PREFIX.length()))));
    }
    return moves;
  }

  /** Whether a transaction of a log entry is this application's, and not another's or a seal. */
  static boolean isMove(LogEntry entry, TxId id) {
    var reader =
        new BatchReader()
            .open(new TxBatch(entry.term(), entry.firstSeqno(), entry.count(), entry.payload()));
    while (reader.nextTransaction() && reader.seqno() < id.seqno()) {
      // Goes to that transaction.
    }
    Envelope envelope = reader.envelope();
    return envelope == null || envelope.procedure().equals("sim.move");
  }

  private static Long move(Transaction tx, Move move) {
    if (move.anonymous()) {
      tx.put(MARKS, move.name(), Bytes.EMPTY);
    }
    if (move.kind() == Kind.BULKY) {
      tx.put(MARKS, Bytes.ofLong(move.number()), Bytes.wrap(new byte[BULK_BYTES]));
    }
    if (move.kind() == Kind.SCANS) {
      var _ = tx.scan(BALANCES, KeyRange.ALL, 1);
    }
    if (move.kind() == Kind.PAYS) {
      Funds.pay(tx, move);
    }
    if (move.kind() == Kind.PAYS || move.amount() == 0) {
      tx.add(COUNTERS, MOVES, 1, Bound.NONE);
      return 0L;
    }
    long left = balance(tx, move.from()) - move.amount();
    if (left < 0 && move.anonymous()) {
      return left;
    }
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
