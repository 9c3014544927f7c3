/**
 * Small durable records. Start at {@link io.tidemark.log.meta.MetaFile}, whose reads tell a damaged
 * file from one that was never written.
 */
@NullMarked
package io.tidemark.log.meta;

import org.jspecify.annotations.NullMarked;
