/** The verbs {@code receipt} and {@code notary}. */
@NullMarked
package io.tidemark.cli.receipt;

import org.jspecify.annotations.NullMarked;
