/** The mark for a test of an open bug. The README lists each such test under "Known issues". */
@NullMarked
package io.tidemark.known;

import org.jspecify.annotations.NullMarked;
