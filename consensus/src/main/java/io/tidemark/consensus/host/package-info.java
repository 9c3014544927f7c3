/**
 * What consensus is given from outside: the member's settings, the times that follow from them, and
 * the {@code Host} that carries its messages and hears of its changes.
 */
@NullMarked
package io.tidemark.consensus.host;

import org.jspecify.annotations.NullMarked;
