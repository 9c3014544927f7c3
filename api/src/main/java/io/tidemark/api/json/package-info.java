/**
 * The fast path behind {@code Json}, and the marks that it heeds. But for those annotations it is
 * internal to Tidemark, and may change in any release.
 *
 * <p>Jackson defines what JSON means here. This package handles only the ordinary cases, with the
 * same result: valid documents, and records of common types without Jackson's annotations. For
 * anything else, and for every error, it gives up without a word, and the caller asks Jackson.
 *
 * <p>Start at {@link io.tidemark.api.json.JsonDocument}, the result of one pass over the bytes, and
 * {@link io.tidemark.api.json.JsonCodecs}, which binds and writes. Both are thread-safe.
 */
@NullMarked
package io.tidemark.api.json;

import org.jspecify.annotations.NullMarked;
