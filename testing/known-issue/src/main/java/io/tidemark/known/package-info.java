/** The mark for a test of an open bug. docs/known-issues.md lists each such test. */
@NullMarked
package io.tidemark.known;

import org.jspecify.annotations.NullMarked;
