/**
 * Judges a record against the contract's ten promises.
 *
 * <p>IDs give the order of transactions, so no search is needed: the Committed ones are replayed on
 * a model, and every read of a committed version must equal it. Where an answer implies others, the
 * implied ones count as given, since a client could have asked: once an ID is reported final, so is
 * every earlier one. Pure functions, on one thread. Start with {@link
 * io.tidemark.lab.history.check.Checker}.
 */
@NullMarked
package io.tidemark.lab.history.check;

import org.jspecify.annotations.NullMarked;
