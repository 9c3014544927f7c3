/**
 * The audit trail's rows, and the rule by which an administrator's or operator's call leaves one in
 * its own transaction. Acts that are no calls are recorded by the node that takes them.
 */
@NullMarked
package io.tidemark.store.txn.audit;

import org.jspecify.annotations.NullMarked;
