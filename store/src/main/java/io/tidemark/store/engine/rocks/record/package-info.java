/**
 * The part of the record that is not in the files of the package {@code recordfile}: rows that were
 * appended while release 0.2.0 had to be able to read them, or were loaded from a backup.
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
