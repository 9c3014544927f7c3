/**
 * Small clients, each tied to one node, whose every request and answer is recorded.
 *
 * <p>They speak plain unary gRPC rather than use the Java client, which would hide exactly what
 * matters here: a refusal, a timeout, or the answer of a node that is cut off. They act as one new
 * member on keys of its own, so they can join any cluster under any load. Each probe has its own
 * thread. Start with {@link io.tidemark.lab.history.probe.Probes}.
 */
@NullMarked
package io.tidemark.lab.history.probe;

import org.jspecify.annotations.NullMarked;
