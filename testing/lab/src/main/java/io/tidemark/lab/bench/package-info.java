/**
 * The {@code bench} command: scenarios that put the reference load on a cluster, check every answer
 * and report the figures.
 *
 * <p>A {@link Scenario} says what to play and which extra figures to take. {@link Session} does all
 * that they share: it reaches the cluster, loads it, keeps several drivers in step, and checks.
 */
@NullMarked
package io.tidemark.lab.bench;

import org.jspecify.annotations.NullMarked;
