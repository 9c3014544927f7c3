/** The verbs that run a disposable cluster on this machine and break it on purpose. */
@NullMarked
package io.tidemark.lab.command;

import org.jspecify.annotations.NullMarked;
