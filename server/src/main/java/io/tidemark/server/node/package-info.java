/**
 * A replica as a process: its threads, its clock, and the order in which its parts start and stop.
 * Start with {@link io.tidemark.server.node.Node}. Each thread here owns one piece of state, and an
 * exception on any of them stops the process, unless it is the disk's and can be mended.
 *
 * <h2>The data folder</h2>
 *
 * <ul>
 *   <li>{@code identity}, {@code identity-copy}: The node's name and cluster. A start mends a
 *       damaged one from the other. Any other node refuses the folder, as all do one with files and
 *       no {@code identity}.
 *   <li>{@code members}: The members' names, which the configuration must keep until the log lists
 *       them. Until then a node that has counted does not start without it.
 *   <li>{@code lock}: Locked by the running process.
 *   <li>{@code log/N.seg}, {@code log/N.spare}: Log segments, and up to four trimmed ones for
 *       reuse.
 *   <li>{@code log/hashes-N}: Half of the running hash after each trimmed entry that follows
 *       sequence number {@code N}, at 4.3 bytes an entry. The oldest of these files go once they
 *       take a sixteenth of the free disk. They do not count towards {@code budget.log_disk}.
 *   <li>{@code log/newest-N}: Empty. Its name has the newest segment with entries, so that the loss
 *       of that file shows.
 *   <li>{@code log/synced}: How far the newest segment has been synced, so that the loss of its
 *       last records shows. A lone voter syncs it and requires it. On other nodes it may be behind
 *       after a power cut.
 *   <li>{@code log/cut-N}: Empty. The log was cut at a sector that could not be read, and all its
 *       files are kept. A start deletes the segments after {@code N}, which hold no entry, and
 *       reads the rest again.
 *   <li>{@code log/vote}: The term, the vote and each member's latest boot.
 *   <li>{@code log/born-N}: Empty, and named at each start after its own time of creation, so that
 *       a copy of the folder shows as one. So is the symbolic link {@code born-N.link}.
 *   <li>{@code unflushed/N}: A second hard link to {@code log/N.seg}, until the engine has flushed
 *       its entries. If {@code log/} is a volume of its own, these are in {@code log/.unflushed/}.
 *   <li>{@code engine/}: Committed state and history.
 *   <li>{@code record-index/APP/}: An application's index of the record. Whatever is missing or
 *       damaged is made again. The file {@code APP+tables} names the tables that it covers, and a
 *       version with another makes it again. Files wait in {@code APP+retired/} until the archive
 *       has an index of their rows.
 *   <li>{@code signing.key}: The node's Ed25519 key for heads, as PKCS #8. If it is missing,
 *       damaged or readable by every user, the node makes another.
 *   <li>{@code flushed}: The log's position at the engine's last flush, for a log that loses that
 *       entry to go on from.
 *   <li>{@code flushing}: The same for the flush that was begun last.
 *   <li>{@code revoked}: The keys of {@code sys.revoked}, for while the state cannot be used. Also
 *       those of {@code sys.set.sys.losses}: {@code lost/ID} for a recovery that may have lost
 *       commits, and {@code confirmed/ID} for its confirmation.
 *   <li>{@code acts}: The rows for the audit trail that are not Committed yet.
 *   <li>{@code addresses}: The newest copy that the node has seen of the row {@code addresses} in
 *       {@code sys.nodes}, as JSON.
 *   <li>{@code callers}: The nodes that were turned away since this one last had a lease, as its
 *       configuration lacked them. A roll call awaits them.
 *   <li>{@code pins}: The pins, and each peer's oldest, so that they outlast a restart.
 *   <li>{@code pending-0}, {@code pending-1}: The writes that were answered as Pending and may be
 *       owed a notice. They are written in turn, and the intact one with the higher count holds.
 *   <li>{@code notices-0}, {@code notices-1}: In the same form, the unacknowledged notices that had
 *       to make room for new client tokens.
 *   <li>{@code suspects}: The calls that may have killed a node. Deleting it on every stopped node
 *       lets them run again.
 *   <li>{@code transfer/}: Checkpoints being given, fetched, put together or rebuilt from the
 *       archive, and the position of the last one installed.
 *   <li>{@code stand-in/}: An empty engine, while the state cannot be used. A start deletes it.
 *   <li>{@code damaged/}: A damaged log with its state, kept until a peer's state has matched its
 *       checksums.
 *   <li>{@code archive/}: How far the archive is known to reach, one founder's empty {@code permit}
 *       to begin it, the note {@code stopped} while another history has it, links to the state
 *       while that is copied, in {@code copied} the files of the last copy, in {@code writing-key}
 *       the ID of the newest key that the other nodes were found to have, in {@code ages} how long
 *       the node has run since it saw each copy, and in {@code ages-PART} the same for the end of
 *       an earlier part.
 *   <li>{@code restoring}: Present until {@code restore} has finished. The node does not start.
 *   <li>{@code disk/}: {@code label} has the disk's ID and any founding order. The {@code born-N}
 *       beside it shows a copy, as in {@code log/}.
 * </ul>
 *
 * <p>The server's own small files have the envelope that {@code io.tidemark.log} describes, with
 * these magics and bodies:
 *
 * <ul>
 *   <li>{@code TMDL}: Disk label. Lines of text: the disk's ID, {@code true} if its order has been
 *       taken up, and that order.
 *   <li>{@code TMHP}: {@code history}, in the cluster's folder. Lines of text: the history ID, and
 *       its order until {@code found} has finished.
 *   <li>{@code TMPW}: Pending writes. update count (8); then lines of an identity's name and role,
 *       {@code SERIAL@ADDRESS} or {@code *}, and IDs.
 *   <li>{@code TMAC}: Acts. A line for each: its key, a space and its JSON.
 *   <li>{@code TMCA}: Callers. A line for each: its generation and name.
 *   <li>{@code TMPN}: Pins. A line for each: its ID, version and owner.
 *   <li>{@code TMAB}: Archive bookmark. An ID, a space and the URL.
 *   <li>{@code TMCF}: Copied files. JSON: for each file's name, inode, size and time, the names of
 *       its pieces.
 *   <li>{@code TMAS}: Note of a take-over. The reason for the stop, and on a second line the
 *       archive's URL, which 0.3.0 left out. That is {@code -} until the node's archive has shown
 *       the take-over.
 *   <li>{@code TMAD}: Note of a dropped commit. Its ID, a space and the term of the recovery.
 *   <li>{@code TMCL}: Carried log. See {@code CarriedLog}.
 *   <li>{@code TMIP}, {@code TMFP}: Installed position, flushed position. <em>position</em>.
 *   <li>{@code TMRV}: Revocations. One key on each line.
 *   <li>{@code TMCP}: Checkpoint manifest. ID (8), <em>position</em>, count (4), and for each file
 *       its name's length (1), name, size (8) and checksum (4).
 *   <li>{@code TMCH}: Checkpoint chunk. checkpoint ID (8), file index (4), offset (8), up to 1 MiB
 *       of data.
 * </ul>
 */
@NullMarked
package io.tidemark.server.node;

import org.jspecify.annotations.NullMarked;
