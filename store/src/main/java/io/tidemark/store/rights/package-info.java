/** The tables that hold rights, and the reader through which a read rule sees the store. */
@NullMarked
package io.tidemark.store.rights;

import org.jspecify.annotations.NullMarked;
