/** Who the members are, when each was last heard, and how healthy each one is. */
@NullMarked
package io.tidemark.consensus.contact;

import org.jspecify.annotations.NullMarked;
