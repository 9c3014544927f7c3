/** Guards the fields of stored rows against procedures whose types do not know them. */
@NullMarked
package io.tidemark.store.txn.fields;

import org.jspecify.annotations.NullMarked;
