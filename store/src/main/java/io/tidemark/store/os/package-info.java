/** What the store and the server need from the operating system, and Java does not offer. */
@NullMarked
package io.tidemark.store.os;

import org.jspecify.annotations.NullMarked;
