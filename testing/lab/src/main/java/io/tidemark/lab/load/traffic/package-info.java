/**
 * What the banks ask for: the reference traffic as a seeded stream of {@link Order}s.
 *
 * <p>Nothing here knows the network, the clock or the system under test, so Tidemark and its peers
 * get the same stream. {@link Traffic} holds the options, {@link Population} the banks and their
 * accounts. Start reading at {@link Generator}; each generator belongs to one thread.
 */
@NullMarked
package io.tidemark.lab.load.traffic;

import org.jspecify.annotations.NullMarked;
