/**
 * The bytes in which a log entry carries its transactions. The leader writes them with {@code
 * BatchWriter}, and every replica walks them with {@code BatchReader}. Neither allocates for each
 * write, and each belongs to one thread.
 *
 * <h2>The format</h2>
 *
 * <p>Numbers take seven bits to a byte, and <em>sized</em> means preceded by the length.
 *
 * <p>A batch is the payload of a log entry. Its values are absolute, so applying it runs no
 * procedure. It derives appended rows' stamps and requests' rows. {@code BatchFormat} gives the
 * tags' bits. Its <em>time</em> is twice its transactions' date in milliseconds, plus one if it
 * also derives the row {@code latest} of {@code sys.time}, which holds that date (8). The row
 * {@code start} there has the first dated transaction's sequence number (8) and date (8). The empty
 * row {@code no-old-ids} is written with it if no request ID is older, so that a new ID is looked
 * up in one spelling only. Version 2 has plain wall-clock milliseconds, and is written until every
 * node has been upgraded. An envelope's time is when its run began.
 *
 * <pre>
 * payload     = version, time, transaction*
 * transaction = [envelope], write*, 0
 * envelope    = tag, signed milliseconds after the payload's, role, caller's name, procedure's name,
 *               [sized packed request ID, fingerprint (8)], [sized result or reason]
 * write       = tag, [sized key prefix], key, [value], [prior]
 * key         = (2 × name + 1)*, 2 × length, bytes; each name stands for itself and a slash
 * name        = index among this payload's names; the next unused index adds a sized name
 * value       = sized bytes, or a signed number that stands for eight bytes
 * prior       = terms back, sequence numbers back, then the signed amount added, or else the bytes
 *               shared with the value's start, those shared with its end, and the sized middle
 * </pre>
 */
@NullMarked
package io.tidemark.store.data.batch;

import org.jspecify.annotations.NullMarked;
