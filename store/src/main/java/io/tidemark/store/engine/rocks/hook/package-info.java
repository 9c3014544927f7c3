/** Lets Java code make RocksDB's compactions. The package {@code merge} is that code. */
@NullMarked
package io.tidemark.store.engine.rocks.hook;

import org.jspecify.annotations.NullMarked;
