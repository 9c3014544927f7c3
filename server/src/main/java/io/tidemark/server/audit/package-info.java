/**
 * Commits the audit trail's rows for acts that are no transactions, such as a hand-over or a
 * backup.
 *
 * <p>Some of those happen while nothing can commit. So the node that is asked first notes the act
 * on its own disk, and commits it when it can. Start at {@link
 * io.tidemark.server.audit.AuditTrail}.
 */
@NullMarked
package io.tidemark.server.audit;

import org.jspecify.annotations.NullMarked;
