/**
 * A caller's feed of changes or events. {@link io.tidemark.replica.feed.Feeds} opens one. A {@link
 * io.tidemark.replica.feed.Feed} then decides what each page holds and when it is due, and gets its
 * threads, clock and archive from a {@link io.tidemark.replica.feed.FeedHost}.
 */
@NullMarked
package io.tidemark.replica.feed;

import org.jspecify.annotations.NullMarked;
