/**
 * The state's folder as a whole: its marks and manifest, its checkpoints, and which of its tables
 * are still sound.
 */
@NullMarked
package io.tidemark.store.engine.rocks.files;

import org.jspecify.annotations.NullMarked;
