/**
 * A node's side of running applications. {@code JarLibrary} keeps the jars that the node was
 * started with, and {@code Deployer} has the leader take the steps of an upgrade. What those steps
 * are is decided in {@link io.tidemark.store.app}. No code travels between nodes.
 */
@NullMarked
package io.tidemark.server.app;

import org.jspecify.annotations.NullMarked;
