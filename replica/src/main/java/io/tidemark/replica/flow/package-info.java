/**
 * Decides how much work may go on at once, and whose turn it is. It has no thread, lock or clock.
 */
@NullMarked
package io.tidemark.replica.flow;

import org.jspecify.annotations.NullMarked;
