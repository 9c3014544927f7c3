/**
 * Receipts, and all that is needed to verify one with no cluster: the Merkle proofs of RFC 9162,
 * and C2SP's proofs, cosignatures and policies. Every type is immutable. Whatever is malformed or
 * does not verify is refused with {@code BAD_REQUEST} and the reason. Start with {@link
 * io.tidemark.api.receipt.Receipt}.
 */
@NullMarked
package io.tidemark.api.receipt;

import org.jspecify.annotations.NullMarked;
