/** Takes work from many identities in turn. It has no thread, lock or clock. */
@NullMarked
package io.tidemark.server.fair;

import org.jspecify.annotations.NullMarked;
