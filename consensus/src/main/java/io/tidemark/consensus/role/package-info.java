/**
 * One class for each thing that a member can be doing, such as following or leading. {@code
 * RaftRoles} lists the transitions between them.
 */
@NullMarked
package io.tidemark.consensus.role;

import org.jspecify.annotations.NullMarked;
