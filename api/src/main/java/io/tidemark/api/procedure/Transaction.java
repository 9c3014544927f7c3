package io.tidemark.api.procedure;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.api.Principal;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A procedure's view of the store: one version plus its own writes. Whatever it reads, including
 * absent keys and ranges, is unchanged at the moment that it gets its ID. Only the thread that runs
 * the procedure may use it.
 */
public interface Transaction extends Reader {
  Principal caller();

  /**
   * Whether the leader makes this call for a {@link Sweep}. The {@link #caller} then has an
   * operator's role, though any application may have declared the sweep.
   */
  default boolean isSweep() {
    return false;
  }

  /** The caller's ID for this request, or one that the server made up if the caller gave none. */
  Bytes requestId();

  /**
   * When this run began, within 2 s of the time that a majority of the nodes' wall clocks support.
   * A first run that asked, and is 2 s old before it gets its ID, is made again. This time follows
   * clocks that are set back, so it is not the transaction's {@linkplain LedgerTime date}.
   */
  Instant now();

  /**
   * Whether {@link #now} has reached the deadline. A "no" is checked like a read: if the deadline
   * passes before the transaction gets its ID, it runs again. While the nodes' clocks leave the
   * answer in doubt, the call is refused as {@code UNAVAILABLE}.
   */
  default boolean hasPassed(Instant deadline) {
    return !now().isBefore(deadline);
  }

  /**
   * Whether this version has every transaction that is {@linkplain LedgerTime dated} before a time,
   * or ever will be. A report up to that time is then final. If the time is up to a second ahead, a
   * call is refused as {@code UNAVAILABLE} until then. A query that was told "no" is run again once
   * a later date is Committed, unless it names its version or that takes over 2 s.
   */
  default boolean reaches(Instant time) {
    return false;
  }

  /**
   * Refuses the request as {@code UNAVAILABLE} if this version is from before a transaction. Call
   * it before saying that the transaction did not do something. An Invalid transaction passes, so a
   * cursor needs {@link #requireInHistory}.
   */
  default void requireReached(TxId id) {}

  /**
   * Refuses the request unless this version has a transaction, and so all that came before that.
   * Call it with the newest ID on which a cursor rests, such as the version of the last row of its
   * page, since a rollback or a restore gives that sequence number to another transaction. The
   * caller gets {@code ROLLED_BACK} or {@code LOST}, or {@code UNAVAILABLE} while the transaction
   * may yet arrive.
   */
  default void requireInHistory(TxId id) {}

  /**
   * Whether this version has a transaction, and that can no longer be undone. To a call, all that
   * its version has is Committed, since its own result would be undone too.
   */
  default boolean isCommitted(TxId writer) {
    return true;
  }

  /**
   * The index of the application that declares a record table. It is null unless this is a query on
   * a node, and while that node has indexed nothing, so be ready to scan the rows instead.
   */
  default @Nullable RecordIndex recordIndex(Table table) {
    return null;
  }

  /**
   * The rows of the application that declares a record table, in commit order. It is null unless
   * this is a query.
   */
  default @Nullable KeptRecord keptRecord(Table table) {
    return null;
  }

  /**
   * The retired rows of the application that declares a record table. It is null unless this is a
   * query on a node with an archive. Ask only once you need them, since the query then starts again
   * on a thread that may wait.
   */
  default @Nullable RetiredRecord retiredRecord(Table table) {
    return null;
  }

  /**
   * Like {@link #scan} for up to {@link Limits#PAGE_ROWS} rows, which do not count among the keys
   * that a transaction may read. Each counts among its bytes instead, with its key and 64 more. Use
   * it to sum up a whole table. A write to any of those rows makes the transaction run again.
   */
  default List<Row> scanPage(Table table, KeyRange range) {
    return scan(table, range, Limits.PAGE_ROWS);
  }

  void put(Table table, Bytes key, Bytes value);

  void delete(Table table, Bytes key);

  /** Whether this transaction has written the key. Only its last write makes an event. */
  default boolean hasWritten(Table table, Bytes key) {
    return false;
  }

  /**
   * Adds a row to a {@linkplain Table.Layout#RECORD record table}. It reads nothing, so appends
   * never conflict. The row gets its {@link RecordKey} when the transaction gets its ID, and so the
   * transaction cannot read it.
   *
   * @param owner the start of the key, such as {@code BANK/ACCOUNT/}. It may not hold the byte 0xFF
   */
  void append(Table table, Bytes owner, Bytes value);

  /**
   * Like {@link #append}, for a row that holds its transaction's {@linkplain LedgerTime date}. An
   * owner's rows are then in the order of their dates, which is not so for {@link #now}.
   *
   * @param dateOffset where the value has {@link LedgerTime#DATE_BYTES} to be overwritten. Read the
   *     date with {@link LedgerTime#readDate}
   */
  default void appendDated(Table table, Bytes owner, Bytes value, int dateOffset) {
    byte[] dated = value.array().clone();
    LedgerTime.writeDate(dated, dateOffset, now().toEpochMilli());
    append(table, owner, Bytes.wrap(dated));
  }

  /**
   * Remembers a key for at least the cluster's request retention, and about twice that at most. Use
   * it to keep a name from being reused while a late request may still mean its old bearer. The key
   * is no row of the table: only {@link #remembers} sees it, and it leaves the disks by itself.
   */
  void remember(Table table, Bytes key);

  /** Whether the key was given to {@link #remember}, and is not forgotten yet. */
  boolean remembers(Table table, Bytes key);

  /**
   * Whether any name may have been in use lately, though {@link #remembers} does not know it. That
   * is so just after an upgrade from release 0.1.0, which remembered no keys. It ends when the
   * request retention has passed.
   */
  default boolean mayLackRememberedKeys() {
    return false;
  }

  /**
   * Adds to a counter (see {@link Bytes#ofLong}) without reading it, so that transactions which add
   * to one key never conflict. The sum is formed and checked when the transaction gets its ID.
   * Several adds to one key are summed first, and each one's bound is checked on the result.
   * Reading the key afterwards gives the sum, and is an ordinary read that can lose a race. Tables
   * with indexes take no adds.
   */
  void add(Table table, Bytes key, long delta, Bound bound);

  /**
   * Runs a procedure of any application as part of this transaction, for the same caller. It is the
   * only way to change another application's tables. If it declines or fails, so does the whole
   * transaction, even if that is caught. To go on after a decline, use {@link #attempt}.
   *
   * @param arguments the procedure's own record, or anything that is the same in JSON
   * @return what the procedure returned
   */
  @Nullable Object call(String procedure, Object arguments);

  /**
   * Like {@link #call}, but a decline undoes only this call's writes, and is returned. Any other
   * failure is still the whole transaction's.
   *
   * <p>The call's bounds are checked at once. So it reads every counter that it adds to under a
   * bound, and can lose a race on them. Its {@linkplain #atEnd last steps} are tried at once too,
   * and run again at the end. In a query the call may write, and is always undone, which shows what
   * it would come to.
   */
  default Attempted attempt(String procedure, Object arguments) {
    throw new UnsupportedOperationException("this transaction cannot undo a call");
  }

  /**
   * The application that has called the running one directly, by {@link #call} or {@link #attempt},
   * or null if a client has. Calls between one application's own procedures do not change it.
   */
  default @Nullable String callingApplication() {
    return null;
  }

  /** Whether an application of this name is built in or active. */
  default boolean hasApplication(String name) {
    return false;
  }

  /** Whether such an application has this procedure. */
  default boolean hasProcedure(String name) {
    return false;
  }

  /**
   * For a procedure that works through a list of calls: what follows belongs to the one with this
   * number, from 0. If that declines the transaction, or breaks a bound that it was the first to
   * give for a counter, the reply has the number as {@code declined_call}. This does nothing in a
   * procedure that another has called.
   */
  default void beginCall(int number) {}

  /** Whether every node runs at least release 0.3.0, for good. That is now always so. */
  default boolean isClusterUpgraded() {
    return true;
  }

  /** Whether no node can run an earlier release than this one any more. It may lag a moment. */
  default boolean isOnlyRelease() {
    return true;
  }

  /**
   * Runs a step after the outermost procedure has returned, with the rights to tables of the
   * procedure that gives it. Use it for a rule that must hold whatever a caller does later in the
   * transaction. Steps run in the order given, and may decline.
   */
  void atEnd(Runnable step);

  /**
   * Writes a line to the log of the node that runs this, if an operator has turned that on. The
   * message is not asked for otherwise. A run that is repeated or undone logs all the same.
   */
  default void log(Supplier<String> message) {}
}
