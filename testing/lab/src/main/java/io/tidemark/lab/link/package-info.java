/**
 * Wide-area links on one machine, without root: TCP proxies that delay, throttle, lose and cut.
 *
 * <p>A {@link io.tidemark.lab.link.Link} is one direction between two places, and {@link
 * io.tidemark.lab.link.Conditions} states the model. Bytes are never dropped, changed or reordered
 * within a connection, because TCP would not let an application see that; they only come late, or
 * never. Both halves of a proxied connection belong to one event loop; conditions may be changed
 * from any other thread. Start with {@link io.tidemark.lab.link.LinkEmulator}.
 *
 * <ul>
 *   <li>Delay: Half the round trip each way. By default east–central 20 ms, east–west 64 ms,
 *       central–west 48 ms.
 *   <li>Jitter: Uniform; never reorders a connection. By default up to 1 ms on the round trip.
 *   <li>Loss: A lost 1,460-byte segment arrives one round trip late, and holds up all behind it. By
 *       default 0.01%.
 *   <li>Bandwidth: Shared equally by a link's busy connections. By default unlimited, with 4 MiB in
 *       flight each way.
 *   <li>Cut: Silent, in one direction or both. What was sent arrives after healing.
 * </ul>
 *
 * <p>It is kinder than a real network in that loss never shrinks a congestion window or costs a
 * retransmission timeout. It is harsher in that a one-way cut lets the other direction run on.
 */
@NullMarked
package io.tidemark.lab.link;

import org.jspecify.annotations.NullMarked;
