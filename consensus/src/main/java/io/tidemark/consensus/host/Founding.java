package io.tidemark.consensus.host;

import io.tidemark.api.TxId;
import io.tidemark.api.history.HistoryId;

/**
 * The history that an administrator has ordered this member's disk to help begin. Without one, a
 * member never writes a history's first entry.
 *
 * @param after the ID that the first entry follows: a restore's mark, or 0.0
 * @param protocol the version of the peer protocol in that entry
 */
public record Founding(HistoryId history, TxId after, int protocol) {}
