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
 *
 * <h2>The objects</h2>
 *
 * <p>Each name is under {@code CLUSTER/}.
 *
 * <ul>
 *   <li>{@code INCARNATION/log/BILLIONS/MILLIONS/LAST-FIRST}: A chunk: format, running hash (8),
 *       latest time, sized term history, and each entry's term, first sequence number, count, kind
 *       (1) and sized packed payload. Chunks may overlap.
 *   <li>{@code INCARNATION/appends/BILLIONS/MILLIONS/LAST-FIRST}: The same, in place of log that is
 *       lacking: one entry with only the appended rows, and no hash or time.
 *   <li>{@code INCARNATION/kept/SEQNO}: Empty. The rows after this were stored under {@code
 *       appends}, so no earlier retention has given them up.
 *   <li>{@code INCARNATION/announced/BILLIONS/MILLIONS/LAST-FIRST}: Format, the sized log position
 *       at that chunk's end, and a first sequence number and offset for about every 8 KiB of its
 *       entries and for its end. It is stored before the chunk.
 *   <li>{@code INCARNATION/index/APPLICATION/THROUGH-AFTER-TERM-VERSION-BYTES-UUID}: Nothing. It
 *       says that a file of the record's index is whole, and names its transactions, the last one's
 *       term and the indexer's version.
 *   <li>{@code INCARNATION/index-pieces/APPLICATION/THROUGH-AFTER-TERM-VERSION-BYTES-UUID/NUMBER}:
 *       Up to 8 MiB of that file.
 *   <li>{@code INCARNATION/tokens/UUID}: Nothing. Other nodes look for it, and it is then deleted
 *       if the store allows that.
 *   <li>{@code INCARNATION/checked/BILLIONS/MILLIONS/N-TERM-wrote-NODE}, or {@code -read-NODE}: A
 *       head at a chunk's end: format, the sequence number after which that node has read every
 *       chunk, their latest time, the sized signed note, which 0.2.0 left empty, and the log
 *       position. N is 999,999,999,999,999,999 less the sequence number, so the newest sorts first.
 *   <li>{@code INCARNATION/checked/last}: JSON: the one head that 0.2.0 kept. It is read, and no
 *       longer written.
 *   <li>{@code INCARNATION/state/SEQNO-TERM-NODE}: JSON: a checkpoint's files, each as a list of
 *       pieces. Format 2 has the record's finished files apart, with only their names and sizes.
 *   <li>{@code INCARNATION/record/FILE/NUMBER}: Up to 8 MiB of a file of the record whose log the
 *       archive lacks.
 *   <li>{@code INCARNATION/pieces/NODE/HASH}: Up to 8 MiB of a file, named by its HMAC-SHA-256.
 *   <li>{@code key/HASH}: Nothing. Its name is derived from the key, and keeps nodes with another
 *       out.
 *   <li>{@code identity/INCARNATION-history-ID}: The history that writes as that incarnation. JSON:
 *       where the other incarnations ended at the time.
 *   <li>{@code identity/INCARNATION-takeover-TERM-TXID}: That incarnation succeeds all earlier
 *       ones; it began in that term, after that ID. JSON: the time of the take-over, which 0.3.0
 *       did not store.
 *   <li>{@code identity/INCARNATION-declared-TERM}: Nothing. An operator ordered that take-over, so
 *       the new nodes tell the old ones.
 *   <li>{@code identity/INCARNATION-recovery-TERM-TXID-SEQNO}: Nothing. A recovery began that term
 *       after that ID. Its log after that sequence number is in a folder that has the term in place
 *       of {@code INCARNATION}.
 *   <li>{@code identity/INCARNATION-proof-HASH}: Nothing. The HMAC of a record's name, which shows
 *       that a holder of the key made that record.
 *   <li>{@code INCARNATION/seen/SEQNO-MILLIS-NODE}: Nothing. That node first saw the copy of the
 *       state at that time.
 *   <li>{@code identity/INCARNATION-left-VALUE}, {@code -arriving-VALUE}: A move: in the old place
 *       the new URL, and in the new place nothing. Both have the same random value, and a {@code
 *       left} beside its {@code arriving} is void. A take-over and 0.3.0 use the URL's hash
 *       instead.
 *   <li>{@code identity/INCARNATION-forked-TERM}: Nothing. Releases before 0.5.0 noted a fork so,
 *       and it is passed over.
 *   <li>{@code identity/INCARNATION-lost-SEQNO}: Nothing. The log through there was given up, by
 *       the retention or {@code move --lost}. The latter puts a zero before the number.
 *   <li>{@code spare/NAME/UUID}: Stands in for the damaged object {@code NAME}, where the store
 *       refuses to overwrite it.
 *   <li>{@code INCARNATION/KIND_twin/...}, {@code KIND_twin/...}: The same bytes as the object
 *       under {@code KIND/}, for {@code log}, {@code appends}, {@code kept}, {@code state}, {@code
 *       record}, {@code pieces}, {@code identity} and {@code revoked}. Releases before 0.4.0
 *       neither write nor read them.
 *   <li>{@code revoked/HASH}: A row of {@code sys.revoked}: its sized key, and its value.
 * </ul>
 *
 * <p>Each object is a <em>label</em> and Tink's AES-GCM-HKDF stream, with 256-bit keys, segments of
 * 64 KiB, and its name and label as the associated data. The label is {@code K}, the key's ID (8),
 * an HMAC of that under the first key (8), and a signed head with its length (2). Revocations and
 * the objects under {@code INCARNATION/} are signed, but for empty ones and pieces. An unsigned
 * object under the first key has no label.
 *
 * <p>{@code certs/signatures} has lines {@code revoked KEY}, {@code checked SERIAL name/NODE HASH}
 * and {@code seen HASH}, with the SHA-256 of a backup's or an export's signed statement. A checked
 * file is seen once its signer is known not to have been revoked by then.
 *
 * <p>A keyring has a line for each key, oldest first: 64 hexadecimal digits, or after a first line
 * {@code command PROGRAM}, the key's fingerprint and its wrapped bytes in Base64.
 *
 * <p>A period's hash is the SHA-256 of its appended rows' hashes, in commit order. Each of those
 * covers the table's name, a zero byte, the term (8), the key's length (4), the key and the value.
 *
 * <p>An object's head vouches for its plain content with a last line {@code archived NAME HASH}.
 */
@NullMarked
package io.tidemark.server.archive;

import org.jspecify.annotations.NullMarked;
