/**
 * Shares a node between identities, so that one who floods it harms only itself.
 *
 * <p>Threads and memory follow one rule: an identity may hold no more than is still free. One alone
 * gets half, and something is always left for a newcomer. Work over the bound is refused before it
 * costs anything.
 *
 * <p>A request is charged its {@link io.tidemark.server.front.admission.Footprint} once, a large
 * one before it is parsed, and then never waits for memory. Only the untaken replies of its own
 * connection may pause it.
 *
 * <p>Every type is thread-safe. Start with {@link io.tidemark.server.front.admission.Admission}.
 */
@NullMarked
package io.tidemark.server.front.admission;

import org.jspecify.annotations.NullMarked;
