/**
 * Ties backups, exports and the archive's objects to signed heads.
 *
 * <p>A node signs its head with one more line, the <em>statement</em>, which holds the content's
 * hash. {@link io.tidemark.server.provenance.Attestor} makes such notes, and {@link
 * io.tidemark.server.provenance.Signers} judges them with no cluster. Whoever edits a file can
 * strip its signature too, so that class also decides when one may be absent.
 */
@NullMarked
package io.tidemark.server.provenance;

import org.jspecify.annotations.NullMarked;
