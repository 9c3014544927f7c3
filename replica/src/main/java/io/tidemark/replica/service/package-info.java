/**
 * A running replica as request handlers see it. Any thread may call it. Start at {@code
 * ReplicaService}.
 */
@NullMarked
package io.tidemark.replica.service;

import org.jspecify.annotations.NullMarked;
