/**
 * The engine on RocksDB.
 *
 * <p>Start at {@link io.tidemark.store.engine.rocks.RocksEngine}, which is the engine for as long
 * as its owner runs. It replaces its {@code OpenState} when a checkpoint is installed. That in turn
 * joins the packages below, of which each uses only those before it:
 *
 * <ol>
 *   <li>{@code db}: RocksDB itself;
 *   <li>{@code owner}, {@code recordformat} and {@code recordfile}: the record's own files;
 *   <li>{@code table}: writing its table files;
 *   <li>{@code buffer}: writes that are not flushed yet, which {@code Drain} makes of batches;
 *   <li>{@code values}: the files of large values;
 *   <li>{@code cache}, {@code undated}, {@code requests}, {@code record} and {@code undo}: small
 *       values, request IDs, appended rows and history;
 *   <li>{@code read}: views of the present and the past;
 *   <li>{@code flush}: making buffers durable;
 *   <li>{@code upkeep}: compactions that RocksDB would not make by itself.
 * </ol>
 *
 * <h2>Formats</h2>
 *
 * <p>Numbers take seven bits to a byte, and <em>sized</em> means preceded by the length. The state
 * folder has version 6, batches 3, and backups 3. All since those of 0.1.0 (3, 1 and 1) are still
 * read, and unknown ones refused.
 *
 * <p><b>Key.</b> A family byte, the table's name, a zero byte, then the user's key. From 0, the
 * families are {@code small}, {@code large}, {@code append}, {@code requests} (of 0.1.0), {@code
 * record}, {@code dated}, {@code undated} and {@code remembered}. A remembered key's table is
 * {@code /}, eight hexadecimal digits of its generation, and the name. An index entry's is {@code
 * TABLE/INDEX#BUILD}, and its key is the index key (with 0 and 1 written as 1 1 and 1 2), a zero
 * byte and the row's key. Without {@code #BUILD}, the index key follows its length in two bytes.
 *
 * <p><b>Value.</b> Term, sequence number, then the user's bytes. In {@code sys.audit} those are
 * JSON or, once no node can run 0.4.0, a {@code PackedCall}. From version 6, a large value may be a
 * {@code ValuePlace} in one of the files {@code db/values-NUMBER.blob}.
 *
 * <p><b>State folder.</b> {@code db/} is the RocksDB database, with the last flush's files
 * hard-linked as {@code staged-NUMBER-COLUMN}. {@code undated-filter} is the filter of request IDs,
 * which {@code FilterFile} describes. The file {@code reach} has the least and the greatest version
 * that its files may be at, RocksDB's own sequence number (8 bytes for each number) and a CRC-32C.
 * While the database is open, {@code checked} has the number and length of the last list whose
 * files were all read back, a hash of its files of values (8 bytes each) and a CRC-32C, and {@code
 * checked-NUMBER} is a second link to that list. {@code db/opening-N/} holds second links to the
 * files while the database is being opened. {@code pinned/} holds replaced states for as long as
 * they have pins. {@code incoming/} exists only while a checkpoint replaces it. An embedded store
 * has {@code tidemark.lock} and {@code tidemark.committed} (the last commit's term and sequence
 * number, 8 bytes each, and their CRC-32C) instead. Each family is a column family, and keys in
 * {@code record} start with their segment's number (8). {@code undo} holds blocks of undo records
 * ({@code UndoBlock}), under their run's last sequence number, an age band, and the key and
 * sequence number at which they end. {@code default} holds the format version, the position, and
 * the lists that {@code MetaKey} describes.
 */
@NullMarked
package io.tidemark.store.engine.rocks;

import org.jspecify.annotations.NullMarked;
