/**
 * Runs a request on a snapshot, on any executor thread, and notes what it read and would write. All
 * user code and all disk reads happen here. Start at {@code Preparer}.
 */
@NullMarked
package io.tidemark.store.txn.execute;

import org.jspecify.annotations.NullMarked;
