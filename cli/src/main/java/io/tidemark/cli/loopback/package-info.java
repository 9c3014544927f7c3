/** What the servers on a user's own machine share, to keep other users and web pages out. */
@NullMarked
package io.tidemark.cli.loopback;

import org.jspecify.annotations.NullMarked;
