/**
 * The read-only web page of a cluster. It shows what {@code ClusterWatch} sees, and decides
 * nothing.
 */
@NullMarked
package io.tidemark.cli.console;

import org.jspecify.annotations.NullMarked;
