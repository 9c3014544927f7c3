/**
 * The bytes of one file of the record, and its index by owner. It opens no file. Start at {@code
 * RecordFrames} and {@code RecordRow} for the rows, and at {@code FileIndex} for the index.
 *
 * <p>Invariant: the same rows always make the same bytes. A restore makes files again from the log,
 * and checks them against hashes that an earlier release may have computed.
 *
 * <p>A record file lies in {@code db/}, and is named {@code record-AFTER-THROUGH-BYTES-HASH}. It
 * has the rows after one sequence number and through another, which take its first {@code BYTES}
 * and have that SHA-256 hash. The newest is {@code record-AFTER-open}, and has no index yet. Each
 * flush lists the files in {@code default}, with the durable length of the open one, and repeats
 * the list's ends in {@code record-reach} in case that is damaged. {@code Phrases} and {@code
 * StoredIndex} give the packing and the index.
 *
 * <pre>
 * file  = frame(row)*, frame(leaf of the index)*, frame(summary), the summary's length (4), CRC-32C (4)
 * frame = length (4), CRC-32C plus a hash of the frame's place (4), body
 * row   = term, sequence number less AFTER, number in its transaction, packed table, owner and value
 * </pre>
 */
@NullMarked
package io.tidemark.store.engine.rocks.recordformat;

import org.jspecify.annotations.NullMarked;
