package io.tidemark.api.history;

import io.tidemark.api.TxId;

/**
 * The claim that a history is Committed through one ID.
 *
 * @param id the last ID of a log entry
 * @param logHash the log's running hash at the end of that entry. A cluster that has gone back can
 *     issue the same ID again, so only this tells the two apart
 */
public record Head(Epoch epoch, TxId id, long logHash) {}
