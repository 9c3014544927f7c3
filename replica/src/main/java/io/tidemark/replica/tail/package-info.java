/**
 * The committed log as its followers see it. Start at {@link
 * io.tidemark.replica.tail.CommittedTail}, the node's one cursor: it decodes each new entry once,
 * into a {@link io.tidemark.replica.tail.DecodedSpan} that all live feeds share. A feed that is
 * further behind decodes spans of its own. Either way a {@link io.tidemark.replica.tail.Viewer}
 * picks the rows that one caller may read.
 */
@NullMarked
package io.tidemark.replica.tail;

import org.jspecify.annotations.NullMarked;
