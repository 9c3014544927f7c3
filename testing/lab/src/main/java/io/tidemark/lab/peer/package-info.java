/**
 * Runs the load's transfers on PostgreSQL, the fastest peer measured, with the same generator,
 * clock and checks. None of this is part of the server.
 *
 * <p>{@code testing/lab/peer/postgres.sh} starts the primary and its standbys, and {@code
 * postgres.sql} holds the tables and the transfer. Start reading at {@link PostgresBanks}.
 */
@NullMarked
package io.tidemark.lab.peer;

import org.jspecify.annotations.NullMarked;
