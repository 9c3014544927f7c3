/**
 * History, stored as the values that writes replaced. Start at {@code UndoRun}. {@code Retention}
 * decides how far back it reaches, and the package {@code read} turns it into earlier versions.
 */
@NullMarked
package io.tidemark.store.engine.rocks.undo;

import org.jspecify.annotations.NullMarked;
