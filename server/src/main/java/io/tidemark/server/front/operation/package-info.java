/**
 * What each request does, written once for every interface: checks, admission and threads. What a
 * read may show and what a write is told are decided in {@code io.tidemark.replica.answer}.
 *
 * <p>Requests arrive on event loops, which never wait. Whatever reads the disk runs on a pool of
 * {@code admission}, and writes go to the proposer. Start with {@link
 * io.tidemark.server.front.operation.Operations}.
 */
@NullMarked
package io.tidemark.server.front.operation;

import org.jspecify.annotations.NullMarked;
