/**
 * The links between nodes: mutual TLS, in {@link io.tidemark.server.peer.Lane}s that cannot hold
 * each other up. Start at {@link io.tidemark.server.peer.Peers}.
 *
 * <p>It only moves frames: routes, lateness and repeats are the business of those who send. Only a
 * member of this cluster with a node's certificate gets past the handshake.
 *
 * <p>One set-up thread owns dialling, handshakes and the watch for dead links. A finished
 * connection moves to its lane's thread, where handlers are called and must not block. For the
 * lanes of the write path that is the core thread, in {@link io.tidemark.server.peer.PeerLoop}. Any
 * thread may send, and writes to the socket itself. Sending never waits for the network, and is
 * refused when the link is down or its bounded queue is full.
 *
 * <h2>The protocol</h2>
 *
 * <p>Nodes talk over mutual TLS 1.3, and check every second that the other's certificate is neither
 * revoked nor expired. A frame is a length (4) and that many bytes. The first in each direction is
 * a {@code Greeting} ({@code peer.proto}), which names a lane and a stream, or says why the
 * connection is refused.
 *
 * <p>A release speaks its own version and the one before, and two nodes use the newest that both
 * speak. Once every member speaks a newer one, the leader records it in the log. Only then is it
 * used for entries, and an earlier release refuses to run. A leader on an older log than it speaks
 * records its oldest version before any data, and no node serves until that is Committed. While a
 * member answers at its address, any other process with its certificate is refused.
 *
 * <p>Every later frame begins with the number of its topic (1):
 *
 * <ul>
 *   <li>{@code CONTROL} has 4 streams, frames of up to 64 KiB, and a queue of 1 MiB for each
 *       stream. Its topics are 0 {@code Consensus}; 1 {@code ReadIndex}; 2 {@code Clock}; 8 {@code
 *       Applications}; 9 the {@code Id} of the oldest pin; 11 the address book; 12 {@code
 *       Countersigned}; 13 questions about old heads, and their answers; 14 {@code Vitals}.
 *   <li>{@code BULK} has 12 streams, frames of up to 64 MiB, and a queue of 6 MiB for each stream.
 *       Its topics are 3 {@code Routed}: packed entries and their route.
 *   <li>{@code FORWARD} has 8 streams, frames of up to 32 MiB, and a queue of 8 MiB for each
 *       stream. Its topics are 4 {@code PeerProposal}; 5 {@code PeerSequenced}. Each is a number
 *       (8), "send twice" (1), and the packed message.
 *   <li>{@code CALLS} has 4 streams, frames of up to 16 MiB, and a queue of 32 MiB for each stream.
 *       Its topics are 6 {@code ForwardedRequest}; 7 {@code TransferRequest}; 10 the UUID of a
 *       token in the archive, which the reply repeats if it is found. Each is a call's number (8),
 *       a kind (1: request, reply, failure, not served) and the body.
 * </ul>
 *
 * <p>A message that meets a full queue is dropped. An idle connection carries an empty frame every
 * second, and is closed after 5 s of silence. The first {@code CONTROL} stream stands for the whole
 * link, and its times are 200 ms and 1.5 s.
 */
@NullMarked
package io.tidemark.server.peer;

import org.jspecify.annotations.NullMarked;
