/**
 * The replicated log's local copy: checksummed segment files with a running hash, the vote, and the
 * witness. It is the only write-ahead log of a node.
 *
 * <p>The package starts no threads and reads no clock. {@code SegmentedLog.open} recovers a folder
 * and hands out three faces: {@link io.tidemark.log.Log} for the core thread, which never waits;
 * {@link io.tidemark.log.LogWriter} for one writer thread; and {@link io.tidemark.log.LogReader}
 * for any thread. Start reading at {@code Log}.
 *
 * <p>Invariants: changes reach the disk in the order in which they were made; what was reported
 * durable survives a crash, or its loss is reported at the next start; an entry that was truncated
 * durably never comes back.
 *
 * <h2>The envelope</h2>
 *
 * <p>Numbers are big-endian, sizes in bytes stand in brackets, and checksums are CRC-32C. Every
 * small structure is wrapped alike, and the wrapping never changes. So a failed checksum means
 * damage, and a good one with another version means another release.
 *
 * <pre>
 *     magic (4)  version (4)  length (4)  body  checksum of all before it (4)
 * </pre>
 *
 * <ul>
 *   <li>{@code TMID}: Identity. {@code node NAME of cluster ID}.
 *   <li>{@code TMMB}: Members. The sorted names, with {@code , } between them.
 *   <li>{@code TMVT}: Vote. <em>vote</em>, and whether the disk is intact (1); then for each member
 *       its name's length (1), name, generation (4) and boot (8); then, if it has floors or is not
 *       intact, a zero (1), the highest ID of a floor with no head (16), and the reason with its
 *       length (2). From version 3 on, <em>floors</em> follow, and a clean stop may stand in place
 *       of the reason: -1 (2), the boot (8), its last ID (16), and a count (1) of keepers, each a
 *       name with its length (1) and a generation (4). In version 4, until a recovery has
 *       committed, the bit of value 2 is set beside that for an intact disk, and the recovery's
 *       term (8) follows that byte.
 *   <li>{@code TMLG}: Segment header. number (8), salt (8), reset (1), <em>position</em> before its
 *       first entry.
 *   <li>{@code TMSY}: Mark of the log's end. The segment's salt (8), and a sequence number (8). Two
 *       slots take turns, at offsets 0 and 4,096.
 *   <li>{@code TMWT}: Witness slot. update count (8); then, unless cleared, boot ID (8; zero after
 *       a clean stop), durable term (8) and sequence number (8), <em>vote</em>, and if present a
 *       committed term (8) and sequence number (8); then for up to ten other voters the boot (8),
 *       the last commit that it has held (8), and a reading of its clock (8) and of this machine's
 *       (8).
 *   <li>{@code TMLB}: Logbook. The term (8) and sequence number (8) of a commit. If the node has
 *       one, the rest of its head follows: history (16), first term of the epoch (8), running hash
 *       (8), start of the term (8) and hash of the term (8). The envelope stands twice, at offsets
 *       0 and 4,096.
 * </ul>
 *
 * <ul>
 *   <li>A <em>vote</em> is the term (8), the length of a member's name (4; -1 for none) and the
 *       name, with {@code #} and its generation unless that is 0.
 *   <li>A <em>position</em> is a sequence number (8), the running hash (8), a count (4), and that
 *       many pairs of a term (8) and its first sequence number (8). If the count has its top bit
 *       set, each pair ends with how many terms before it a recovery left in doubt (4). If the
 *       sequence number has its top bit set, a count (4) follows, and that many pairs of a sequence
 *       number (8) and <em>members</em>.
 *   <li>From protocol 8 on, bit 29 of a position's count of terms is set, and each term ends with
 *       the running hash after its first entry (8).
 *   <li>A <em>floor</em> is an ID (16), a history (16), its epoch's first term (8), the running
 *       hash (8), the term's first sequence number (8) and hash (8), the holder's name and the
 *       signer's serial number, each with its length (1), and whether it shows a fork (1).
 *   <li><em>Members</em> are a count (1), and for each in name order its name's length (1), name,
 *       generation (4) and suffrage (1): 0 voter, 1 staging, 2 non-voter, 3 joining, 4 leaving. The
 *       cluster's protocol version (1) follows.
 * </ul>
 *
 * <p>The <em>witness</em> is the file {@code CLUSTER.NODE.witness}: two slots of 512 bytes, written
 * in turn, of which the intact one with the higher count holds. Unless its folder is on {@code
 * tmpfs} or {@code ramfs}, the node warns and keeps none.
 *
 * <h2>Log segments</h2>
 *
 * <p>A segment is its header and then records. It is closed at about 64 MiB, or a sixteenth of
 * {@code budget.log_disk} if that is less. A record is these 61 bytes and the <em>packed</em>
 * payload: a negated length (4) of at most 64 MiB and one Zstandard frame, or a zero length and the
 * payload itself. Release 0.1.0 wrote a positive length and one LZ4 block.
 *
 * <p>The header's fields follow, each after its bytes:
 *
 * <ul>
 *   <li>8: The segment's random salt, which tells its records from a reused file's old ones.
 *   <li>8, 8, 4: Term, first sequence number, count of transactions.
 *   <li>1: Kind: 0 data, 1 a leader's first entry, 2 a boot entry, 3 <em>members</em>, 4 the first
 *       entry after {@code recover}, with the term of the last known commit (8).
 *   <li>4, 4: The packed length, and the checksum of the unpacked payload.
 *   <li>8: The running hash of all entries so far, which detects accidents and is not
 *       cryptographic.
 *   <li>8: A sequence number known to be committed.
 *   <li>4: How much of this file had been synced.
 *   <li>4: Checksum of the 57 bytes before it.
 * </ul>
 *
 * <p>Writes use direct I/O where they can, and pad their last block of 4 KiB with zeros. Records
 * are never overwritten. <b>A segment ends where the next one starts,</b> so a truncation starts a
 * segment at the agreed point. One with {@code reset} set follows a checkpoint, and voids all
 * earlier ones.
 *
 * <p>The oldest segments are trimmed once the log exceeds {@code budget.log_disk}. A node keeps
 * what an advancing member needs, but never takes more disk for that than it leaves free. It always
 * keeps what its engine has not flushed, or the archive lacks.
 *
 * <p>A start, or a later read, treats faults like this:
 *
 * <ul>
 *   <li>A bad record in the newest segment, which no later record calls synced: A torn tail: the
 *       log ends there. If it had been synced, the witness no longer matches, and the node catches
 *       up before it votes.
 *   <li>Any other bad record after the engine's position, a bad header, a missing segment, or a bad
 *       vote: Damage: the log ends there, and the node catches up before it votes.
 *   <li>A bad record before the engine's position: It is never returned, and is trimmed with all
 *       before it.
 *   <li>A sector that cannot be read in three tries: As a bad record, but never a torn tail. A cut
 *       is provisional until the node takes an entry or is confirmed. Before the engine's position
 *       it is read again each second, and trimmed after 10 failures, or 300 if the archive lacks
 *       it.
 *   <li>The newest segment is gone, after a sync or at the look each second: The sync does not
 *       count, and the node opens its storage again.
 *   <li>A full disk or quota: The write is repeated until there is space.
 *   <li>Any other failure of a write or sync: The node stops.
 * </ul>
 */
@NullMarked
package io.tidemark.log;

import org.jspecify.annotations.NullMarked;
