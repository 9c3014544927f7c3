/**
 * The Java client. Start at {@link io.tidemark.client.TidemarkClient}.
 *
 * <p>Other threads hand each call, an {@code Operation}, to the {@code Dispatcher}, and wait on its
 * future. All else runs on one event loop, and has its clock and network from an {@link
 * io.tidemark.client.Environment}, so a simulator can run it:
 *
 * <ul>
 *   <li>{@code Scheduler} sees each operation through to its end;
 *   <li>{@code Nodes} knows the cluster's members and its leader, and has a {@code Link} to each;
 *   <li>{@code Balancer} chooses among them;
 *   <li>{@code Lateness} says when an answer is overdue.
 * </ul>
 *
 * <p>On a real network, each link's {@code Session} is a gRPC call on a {@code DirectChannel}.
 *
 * <p>An unfinished operation is in exactly one place: on a link, in the {@code Backlog}, or among
 * the {@code Retries}. Earlier attempts may still be open on other links, and the first to succeed
 * ends it. A write keeps its request ID wherever it goes, and is reported as refused, or given a
 * handle that can turn Invalid, only if no other attempt can still take effect.
 */
@NullMarked
package io.tidemark.client;

import org.jspecify.annotations.NullMarked;
