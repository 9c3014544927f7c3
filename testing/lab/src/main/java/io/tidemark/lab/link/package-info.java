/**
 * Wide-area links on one machine, without root: TCP proxies that delay, throttle, lose and cut.
 *
 * <p>A {@link io.tidemark.lab.link.Link} is one direction between two places, and {@link
 * io.tidemark.lab.link.Conditions} states the model. Bytes are never dropped, changed or reordered
 * within a connection, because TCP would not let an application see that; they only come late, or
 * never. Both halves of a proxied connection belong to one event loop; conditions may be changed
 * from any other thread. Start with {@link io.tidemark.lab.link.LinkEmulator}.
 */
@NullMarked
package io.tidemark.lab.link;

import org.jspecify.annotations.NullMarked;
