package io.tidemark.store.txn;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Transaction;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a {@link Request} asks for. */
public sealed interface Operation {

  /** Runs a procedure with JSON arguments. It never ends in a conflict. */
  record Call(String procedure, Bytes arguments) implements Operation {}

  /**
   * A run that another replica has made, without its request. It cannot be made again here, so its
   * outcome is {@link io.tidemark.store.txn.execute.Preparer#RUN_IT_HERE} if it does not stand.
   */
  record Shipped(Bytes run) implements Operation {}

  /**
   * A client transaction: it takes effect if what the client read is still so, and is a conflict
   * otherwise. A plain put or delete is one with no reads.
   *
   * @param reads every key that was read, including each row that a scan returned
   * @param ranges the ranges that were scanned; each must hold no key but those in {@code reads}
   */
  record Commit(List<Read> reads, List<Range> ranges, List<Mutation> mutations)
      implements Operation {

    /** Writes that depend on no read. */
    public static Commit of(Mutation... mutations) {
      return new Commit(List.of(), List.of(), List.of(mutations));
    }
  }

  /**
   * Writes that the server itself asks for, which may touch any table. Never build one from a
   * client's own choice of table.
   */
  record ServerWrite(List<Mutation> mutations) implements Operation {
    /** Puts rows of text. */
    public static ServerWrite of(String table, Map<String, String> rows) {
      return new ServerWrite(
          rows.entrySet().stream()
              .<Mutation>map(
                  row ->
                      new Mutation.Put(table, Bytes.utf8(row.getKey()), Bytes.utf8(row.getValue())))
              .toList());
    }
  }

  /**
   * Code from the server, or from the program that embeds the store. It runs as a procedure does,
   * perhaps more than once, and may write any table.
   */
  record Inline(Consumer<Transaction> body) implements Operation {}

  /**
   * Takes the request's ID, so that the request can never run. It is a decline for the reason
   * {@link Result#CANCELLED}, or a duplicate if the request has run already.
   */
  record Cancel() implements Operation {}

  /** A key that a client read, with the version of its value, or null if it was absent. */
  record Read(String table, Bytes key, @Nullable TxId version) {}

  /** A range that a client scanned. */
  record Range(String table, KeyRange keys) {}
}
