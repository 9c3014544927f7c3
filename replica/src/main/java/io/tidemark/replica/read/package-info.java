/** Which version a read may see, and the leader's proof for a linearizable one. */
@NullMarked
package io.tidemark.replica.read;

import org.jspecify.annotations.NullMarked;
