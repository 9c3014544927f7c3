/**
 * The record in the engine: the rows that transactions append, which grow with time and not with
 * the number of keys.
 *
 * <p>They lie apart from the state, in {@code RecordSegments}. A flush writes its rows as one
 * sorted file whose keys all start with a segment's number. That number only rises, so the file
 * overlaps no other and RocksDB never rewrites it. Only small flushes share a segment, and are
 * merged within it. A segment leaves whole, as its files, once {@code Expiry} finds that nobody can
 * read it.
 */
@NullMarked
package io.tidemark.store.engine.rocks.record;

import org.jspecify.annotations.NullMarked;
