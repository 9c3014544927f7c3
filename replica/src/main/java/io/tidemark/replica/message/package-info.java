/** What replicas tell each other about writes and reads, beside the messages of consensus. */
@NullMarked
package io.tidemark.replica.message;

import org.jspecify.annotations.NullMarked;
