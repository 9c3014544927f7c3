/**
 * What a member must not forget: its term and vote, its log, and the floors, which are the proved
 * commits that its log must come to contain.
 */
@NullMarked
package io.tidemark.consensus.state;

import org.jspecify.annotations.NullMarked;
