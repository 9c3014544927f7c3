/**
 * The settlement ledger, written on the public procedure interface alone. Start at {@link
 * io.tidemark.ledger.Ledger} for the procedures and {@link io.tidemark.ledger.Tables} for what they
 * store.
 *
 * <p>Money enters and leaves only by an operator's opening, funding or defunding. At every version,
 * a currency's balances sum to its supply, and none is beyond its credit; {@link
 * io.tidemark.ledger.Books} checks this and more. The supply fits in 64 bits, so no balance or
 * position can overflow.
 *
 * <p>Procedures keep no state and run on any thread. Argument records validate themselves, so a
 * Java caller hears of a mistake before anything is sent.
 */
@NullMarked
package io.tidemark.ledger;

import org.jspecify.annotations.NullMarked;
