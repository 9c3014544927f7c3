/**
 * Keeps the committed log, and now and then a copy of the state, encrypted in a folder or a bucket.
 *
 * <p>Start at {@link io.tidemark.server.archive.Archive} for the layout, {@link
 * io.tidemark.server.archive.Archiver} for what a node does, and {@link
 * io.tidemark.server.archive.ArchiveRestore} for the way back. {@link
 * io.tidemark.server.archive.ArchiveService} gives them threads. All of it waits for the archive,
 * so none of it runs on the core thread or an event loop.
 *
 * <p>Each founding or restore begins an <em>incarnation</em>, and each recovery a new <em>part</em>
 * of one. Both have a parent, a cut in the parent's log, a folder of their own, and terms above all
 * of the parent's. The real cluster is the last incarnation that has recorded a take-over, and only
 * {@link io.tidemark.server.archive.Restorer} makes a restored cluster real. No take-over drops a
 * commit that anything in reach knows, or brings one back that was given up, unless the operator
 * has named it. The design is frozen: add no flag, kind of record or background job.
 *
 * <p>Invariants: only committed entries are archived, so chunks that overlap agree, and any node
 * may write one without asking; a node counts a chunk as archived only after it has read it back
 * and found its own log in it; and an object is encrypted together with its name, so it fits
 * nowhere else. A node writes only where {@code ArchiveAccess} finds its own history's identity.
 */
@NullMarked
package io.tidemark.server.archive;

import org.jspecify.annotations.NullMarked;
