/**
 * Passes an administrator's request that only the leader can serve from any other node to the
 * leader. Writes do not come this way: every node proposes its own.
 */
@NullMarked
package io.tidemark.server.front.forward;

import org.jspecify.annotations.NullMarked;
