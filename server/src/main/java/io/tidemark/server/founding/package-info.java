/**
 * The files and signatures of a founding: a data folder's label, the signed order, and the history
 * that a cluster's folder pins. The rules are in {@code io.tidemark.server.replica.founding}.
 */
@NullMarked
package io.tidemark.server.founding;

import org.jspecify.annotations.NullMarked;
