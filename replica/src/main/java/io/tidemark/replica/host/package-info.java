/** What a replica is given from outside. A node and the simulator each implement it. */
@NullMarked
package io.tidemark.replica.host;

import org.jspecify.annotations.NullMarked;
