package io.tidemark.replica.feed;

import com.google.protobuf.Message;
import io.tidemark.api.TidemarkException;
import io.tidemark.replica.answer.ReadRights;
import io.tidemark.replica.tail.DecodedSpan;
import io.tidemark.replica.tail.FeedPosition;
import io.tidemark.replica.tail.Selection;
import io.tidemark.replica.tail.Viewer;
import io.tidemark.store.engine.EngineException;

/**
 * What a {@link Feed} makes of the log: changes to rows, or an application's events. It gathers one
 * page at a time.
 *
 * @param <P> a page
 */
interface FeedPages<P extends Message> {
  /** A page ends with the transaction or the event that takes it past this size, at the latest. */
  int PAGE_BYTES = 1 << 20;

  /** Refuses a feed that names something which does not exist. It is called at the start. */
  void requireKnown(ReadRights access);

  /** What the pages need of the log after a place, which may change with the catalog. */
  Selection selection(ReadRights access, FeedPosition after);

  /**
   * Adds what the span has after a place, until the page has {@code pageBytes}. Returns where it
   * stopped. Before what is {@link LeftOut} it stops too, and throws if the page is empty, so that
   * the reader has all that comes first.
   */
  FeedPosition add(
      DecodedSpan span, FeedPosition after, Viewer.Sight sight, ReadRights access, long pageBytes);

  /** The size of what has been added to the present page. */
  long bytes();

  /** Ends the page, and begins the next. */
  P finish(FeedPosition through);

  /** A page that only repeats a place. Any thread, also while another gathers a page. */
  P empty(FeedPosition at);

  /** Whether an application's function has only passed on that this node cannot read just now. */
  static boolean isPassing(Throwable thrown) {
    return thrown instanceof EngineException
        || (thrown instanceof TidemarkException error && error.code().retryable());
  }
}
