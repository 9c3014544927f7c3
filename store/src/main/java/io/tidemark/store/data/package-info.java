/**
 * What every layer of the store agrees on: keys, versioned values and the replicated batch format.
 *
 * <p>A stored key is a plain array that starts with its {@link io.tidemark.store.data.Space}, so
 * one unsigned comparison orders all tables. Arrays that are handed over are never changed
 * afterwards.
 */
@NullMarked
package io.tidemark.store.data;

import org.jspecify.annotations.NullMarked;
