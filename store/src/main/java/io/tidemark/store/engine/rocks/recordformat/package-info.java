/**
 * The bytes of one file of the record, and its index by owner. It opens no file. Start at {@code
 * RecordFrames} and {@code RecordRow} for the rows, and at {@code FileIndex} for the index.
 *
 * <p>Invariant: the same rows always make the same bytes. A restore makes files again from the log,
 * and checks them against hashes that an earlier release may have computed.
 */
@NullMarked
package io.tidemark.store.engine.rocks.recordformat;

import org.jspecify.annotations.NullMarked;
