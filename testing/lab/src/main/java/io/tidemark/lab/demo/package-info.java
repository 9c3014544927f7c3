/**
 * The demonstration: a local cluster with traffic and a live view, and the line over which {@code
 * tidemark fault} reaches it from another process.
 */
@NullMarked
package io.tidemark.lab.demo;

import org.jspecify.annotations.NullMarked;
