/**
 * Periods: how the record, which grows with time, comes to leave the store.
 *
 * <p>The leader seals a period about once an hour, by a transaction. The same transaction moves the
 * {@link io.tidemark.store.data.Horizon}: it lets old dated request IDs go, and retires old periods
 * that the archive holds and that have a {@link io.tidemark.store.period.Summary}. Engines act only
 * on the committed horizon and read no clock, so every replica shows the same rows at each version,
 * and a rollback undoes a seal like any other write. Start at {@link
 * io.tidemark.store.period.PeriodKeeper}.
 */
@NullMarked
package io.tidemark.store.period;

import org.jspecify.annotations.NullMarked;
