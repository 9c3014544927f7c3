package io.tidemark.store.engine;

/**
 * One file of a checkpoint.
 *
 * @param name within the checkpoint's folder
 * @param crc32c of all its bytes, as {@link java.util.zip.CRC32C} computes it
 */
public record StateFile(String name, long bytes, int crc32c) {}
