package io.tidemark.store.engine.rocks.table;

import io.tidemark.api.Bytes;
import java.nio.file.Path;

/**
 * What RocksDB's list of files says of a table.
 *
 * @param rowBytes where its blocks of rows end
 * @param checksum the CRC-32C of all its bytes, as they were in memory
 * @param firstKey this and {@code lastKey} end with their rows' tags
 */
public record TableSummary(
    Path path,
    long bytes,
    long rowBytes,
    int checksum,
    long rows,
    Bytes firstKey,
    Bytes lastKey,
    long leastSequence,
    long greatestSequence) {}
