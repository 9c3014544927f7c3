package io.tidemark.lab.load.drive;

import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.lab.load.traffic.Account;
import io.tidemark.lab.load.traffic.Order;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The system under load, as the banks see it. Thread-safe, and no method blocks. */
public interface Target {
  /** Gives an order of this bank its request ID, without sending it. */
  Request prepare(int bank, Order order);

  /** Reads an account as its owner, from the owner's region. */
  void read(Account account, boolean committed, Consumer<Reading> reader);

  /** The least that a write of this bank can wait, given who leads now. */
  long floorNanos(int bank);

  /** An order under one request ID. */
  interface Request {
    /** Sends it, again if it was sent before, and reports the final answer once, on any thread. */
    void send(Consumer<Answer> listener);
  }

  /** What became of a write. */
  sealed interface Answer {}

  /**
   * The write is Committed.
   *
   * @param decline why it paid nothing, or null if it took effect
   * @param result the JSON that its procedure returned, or nothing
   */
  record Committed(TxId id, @Nullable String decline, Bytes result) implements Answer {
    public Committed(TxId id, @Nullable String decline) {
      this(id, decline, Bytes.EMPTY);
    }
  }

  /**
   * The client would not take the write now. It will be offered again, so this answer is not final.
   */
  record TurnedAway() implements Answer {}

  /** How a read ended. */
  sealed interface Reading {}

  /** What an account held, and whether the version read was known to be committed. */
  record Funds(long balance, long held, boolean committed) implements Reading {}

  /** The account does not exist. */
  record Missing() implements Reading {}

  /** Something else that was read cannot be right. */
  record Wrong(String what) implements Reading {}

  /** The client gave up. */
  record Failed(String why) implements Answer, Reading {}
}
