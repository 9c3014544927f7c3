/**
 * Measures one replica's store at a given number of keys, in one process and without network or
 * log, so that sizes far beyond a local cluster's disk can be tried.
 *
 * <p>Start at {@link io.tidemark.lab.size.SizeCommand}. Its thread is the store's writer. {@link
 * io.tidemark.lab.size.AgeCommand} does the same for a store's age.
 */
@NullMarked
package io.tidemark.lab.size;

import org.jspecify.annotations.NullMarked;
