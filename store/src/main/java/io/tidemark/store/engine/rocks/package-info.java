/**
 * The engine on RocksDB. {@code docs/internals/storage.md} describes what it stores.
 *
 * <p>Start at {@link io.tidemark.store.engine.rocks.RocksEngine}, which is the engine for as long
 * as its owner runs. It replaces its {@code OpenState} when a checkpoint is installed. That in turn
 * joins the packages below, of which each uses only those before it:
 *
 * <ol>
 *   <li>{@code db}: RocksDB itself;
 *   <li>{@code owner}, {@code recordformat} and {@code recordfile}: the record's own files;
 *   <li>{@code table}: writing its table files;
 *   <li>{@code buffer}: writes that are not flushed yet, which {@code Drain} makes of batches;
 *   <li>{@code cache}, {@code undated}, {@code requests}, {@code record} and {@code undo}: small
 *       values, request IDs, appended rows and history;
 *   <li>{@code read}: views of the present and the past;
 *   <li>{@code flush}: making buffers durable;
 *   <li>{@code upkeep}: compactions that RocksDB would not make by itself.
 * </ol>
 */
@NullMarked
package io.tidemark.store.engine.rocks;

import org.jspecify.annotations.NullMarked;
