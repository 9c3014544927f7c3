/**
 * The reference traffic on a Tidemark cluster: for benchmarks, and as the background of drills and
 * the demo. Start reading at {@link Load}.
 *
 * <p>This package joins the parts that know no particular system ({@code traffic}, {@code drive},
 * {@code measure} and {@code check}) to the shipped client and the ledger.
 */
@NullMarked
package io.tidemark.lab.load;

import org.jspecify.annotations.NullMarked;
