/**
 * Receipts: a replica hashes what is Committed into the record's tree, the voters countersign its
 * heads, and proofs are made against those. No commit waits for any of it.
 *
 * <p>One thread steps a {@link io.tidemark.replica.receipt.ReceiptKeeper}, which is where to start.
 * Requests read what that publishes, through a {@link io.tidemark.replica.receipt.ReceiptIssuer}.
 */
@NullMarked
package io.tidemark.replica.receipt;

import org.jspecify.annotations.NullMarked;
