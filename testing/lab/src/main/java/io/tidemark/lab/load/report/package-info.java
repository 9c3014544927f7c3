/**
 * Turns tallies into what people and scripts read: the fields of a {@link Report}, and {@link
 * Plots} of saved reports.
 */
@NullMarked
package io.tidemark.lab.load.report;

import org.jspecify.annotations.NullMarked;
