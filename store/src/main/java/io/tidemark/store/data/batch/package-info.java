/**
 * The bytes in which a log entry carries its transactions. The leader writes them with {@code
 * BatchWriter}, and every replica walks them with {@code BatchReader}. Neither allocates for each
 * write, and each belongs to one thread.
 */
@NullMarked
package io.tidemark.store.data.batch;

import org.jspecify.annotations.NullMarked;
