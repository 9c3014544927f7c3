package io.tidemark.sim;

import static java.util.Objects.requireNonNull;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Decline;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.Table;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Add;
import io.tidemark.wire.v1.Commit;
import io.tidemark.wire.v1.Mutation;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The plain tables that client transactions write, and their model: a few seats that are taken and
 * freed, and a bounded counter.
 *
 * @param taken the row of each seat that has one, with the ID of the transaction that wrote it
 */
record Seats(Map<Bytes, Row> taken, long stock) {
  static final Seats OPENING = new Seats(Map.of(), 0);

  private static final int COUNT = 5;
  private static final Table SEATS = Table.of("seats", Table.Layout.LARGE);
  private static final Table STOCK = Table.of("stock", Table.Layout.LARGE);
  private static final Bytes STOCK_KEY = Bytes.utf8("north/stock");
  private static final Bound IN_STOCK = new Bound(-2, 2, new Decline("out_of_bounds"), null);

  /** What a client read before it wrote, and so what must be unchanged. */
  enum Basis {
    /** A follower runs such a transaction and ships the run. The others go to the leader. */
    NOTHING,
    /** The seat that it frees. It writes the other blindly, so that write skew would show. */
    ONE_SEAT,
    /** A scan of all seats, so that a row which appears meanwhile is a conflict too. */
    ALL_SEATS
  }

  /**
   * One client transaction. It frees a seat, takes another, and adds to the stock. All seats hold
   * the same value, so only a row's version shows that it was written again.
   *
   * @param seen the seats as the client read them, at a version that may be stale or undone
   */
  record Booking(Basis basis, Seats seen, Bytes frees, Bytes takes, long restock) {
    private static final Bytes VALUE = Bytes.utf8("taken");

    static Booking random(RandomGenerator random, Basis basis, Seats seen) {
      int frees = random.nextInt(COUNT);
      int takes = (frees + random.nextInt(1, COUNT)) % COUNT;
      return new Booking(basis, seen, key(frees), key(takes), random.nextInt(-2, 3));
    }

    private static Bytes key(int seat) {
      return Bytes.utf8("north/" + seat);
    }

    /** The transaction as a client sends it. */
    Commit commit() {
      List<Bytes> read =
          switch (basis) {
            case NOTHING -> List.of();
            case ONE_SEAT -> List.of(frees);
            case ALL_SEATS -> List.copyOf(seen.taken.keySet());
          };
      Commit.Builder commit = Commit.newBuilder();
      for (Bytes key : read) {
        var asRead = commit.addReadsBuilder().setTable(SEATS.name()).setKey(Wire.bytes(key));
        Optional.ofNullable(seen.version(key)).map(Wire::version).ifPresent(asRead::setVersion);
      }
      if (basis == Basis.ALL_SEATS) {
        commit.addRanges(Wire.range(SEATS.name(), KeyRange.prefix(Bytes.utf8("north/"))));
      }
      var add = Add.newBuilder().setDelta(restock).setMin(IN_STOCK.min()).setMax(IN_STOCK.max());
      return commit
          .addMutations(mutationOf(SEATS, frees).setDelete(true))
          .addMutations(mutationOf(SEATS, takes).setPut(Wire.bytes(VALUE)))
          .addMutations(mutationOf(STOCK, STOCK_KEY).setAdd(add))
          .build();
    }

    private static Mutation.Builder mutationOf(Table table, Bytes key) {
      return Mutation.newBuilder().setTable(table.name()).setKey(Wire.bytes(key));
    }
  }

  static Seats read(Reader reader) {
    var taken = new TreeMap<Bytes, Row>();
    reader.scan(SEATS, KeyRange.ALL, 2 * COUNT).forEach(row -> taken.put(row.key(), row));
    Bytes stock = reader.get(STOCK, STOCK_KEY);
    return new Seats(taken, stock == null ? 0 : stock.asLong());
  }

  /** Whether something that the booking's client read has changed by this state. */
  boolean conflictsWith(Booking booking) {
    return switch (booking.basis) {
      case NOTHING -> false;
      case ONE_SEAT -> !Objects.equals(version(booking.frees), booking.seen.version(booking.frees));
      case ALL_SEATS -> !taken.equals(booking.seen.taken);
    };
  }

  /** Why the model declines the booking, or null if it goes through. */
  @Nullable Decline declineOf(Booking booking) {
    long left = stock + booking.restock;
    return left < IN_STOCK.min() || left > IN_STOCK.max() ? IN_STOCK.outside() : null;
  }

  Seats after(Booking booking, TxId id) {
    var next = new TreeMap<>(taken);
    next.remove(booking.frees);
    next.put(booking.takes, new Row(booking.takes, Booking.VALUE, id));
    return new Seats(next, stock + booking.restock);
  }

  private @Nullable TxId version(Bytes key) {
    return taken.containsKey(key) ? requireNonNull(taken.get(key)).version() : null;
  }
}
