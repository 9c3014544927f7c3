/**
 * The interface on which applications are written. An {@link io.tidemark.api.procedure.Application}
 * declares tables and procedures; a procedure runs inside a node as one serializable transaction,
 * and only its writes are replicated.
 */
@NullMarked
package io.tidemark.api.procedure;

import org.jspecify.annotations.NullMarked;
