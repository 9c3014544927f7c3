/**
 * Drills: real processes under load, a script of faults, and a verdict from the record of what
 * clients saw.
 *
 * <p>A {@link io.tidemark.lab.drill.Trial} is the load, the probes and the verdict, and works on
 * any cluster. A {@link io.tidemark.lab.drill.Stage} adds the faults that only a local one allows.
 * Each script is one class, run by one thread. Start with {@link io.tidemark.lab.drill.Drill}.
 */
@NullMarked
package io.tidemark.lab.drill;

import org.jspecify.annotations.NullMarked;
