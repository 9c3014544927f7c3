/** Narrows a scan of one owner's rows to the segments or files of the record that can have some. */
@NullMarked
package io.tidemark.store.engine.rocks.owner;

import org.jspecify.annotations.NullMarked;
