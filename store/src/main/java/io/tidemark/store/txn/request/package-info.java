/**
 * Recognises a resend: the row that a request ID leaves, and the fingerprint that tells the same
 * request from another under that ID.
 */
@NullMarked
package io.tidemark.store.txn.request;

import org.jspecify.annotations.NullMarked;
