/**
 * What a node may do when it starts. The server, or the simulator, gathers {@link
 * io.tidemark.replica.start.DiskEvidence}, and {@link io.tidemark.replica.start.StartRules#decide}
 * turns that into a {@link io.tidemark.replica.start.StartDecision}. Nothing here touches a file, a
 * thread or a clock.
 */
@NullMarked
package io.tidemark.replica.start;

import org.jspecify.annotations.NullMarked;
