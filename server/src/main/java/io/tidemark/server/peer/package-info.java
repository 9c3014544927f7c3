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
 */
@NullMarked
package io.tidemark.server.peer;

import org.jspecify.annotations.NullMarked;
