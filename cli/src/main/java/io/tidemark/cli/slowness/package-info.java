/**
 * Why writes are slow, judged from the nodes' vitals. Everything here is a pure function of what
 * the nodes said, so {@code status}, {@code top} and {@code explain} agree, about now or an earlier
 * moment. Start with {@link io.tidemark.cli.slowness.Diagnosis}.
 */
@NullMarked
package io.tidemark.cli.slowness;

import org.jspecify.annotations.NullMarked;
