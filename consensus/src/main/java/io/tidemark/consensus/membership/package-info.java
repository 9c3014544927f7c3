/** How a leader adds, removes and replaces members, one at a time. */
@NullMarked
package io.tidemark.consensus.membership;

import org.jspecify.annotations.NullMarked;
