/**
 * The files of large values. A flush writes each such value once, and its row in RocksDB holds only
 * the {@code ValuePlace}. When a write replaces the value, its undo record takes over that place,
 * so the history neither reads nor copies it. Start at {@code ValueFiles}.
 *
 * <pre>
 * file  = frame*, sized key*, CRC-32C of those keys (4)
 * frame = the value, in LZ4 if that is shorter, CRC-32C of its key, its sequence number and it (4)
 * </pre>
 *
 * <p>A file never changes. Once enough of it is dead it <em>wanes</em>: the history copies what it
 * needs of it, and points into it no more. When the last undo run that points into it has expired,
 * its live values move to a new file. It is deleted once no snapshot from before that is held.
 *
 * <p>Only the flushing thread changes the list of files, and always in one atomic write with the
 * rows. A file is durable and has been read back before it is listed.
 *
 * <p>Before release 0.5.0, and in its embedded store, RocksDB kept these values in files of its
 * own. They stay there until they are replaced.
 */
@NullMarked
package io.tidemark.store.engine.rocks.values;

import org.jspecify.annotations.NullMarked;
